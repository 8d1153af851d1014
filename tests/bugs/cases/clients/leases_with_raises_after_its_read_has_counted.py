"""A view is checked and closed, and the lease is released by its token, which counts the read.
Leaving the lease's `with` then raises LeaseInvalid, and the retry finds nothing.
--control leaves the release to the `with`.
"""

import leasehold
from tests.bugs import rig


def main():
    client = rig.Node(64).client()
    client.put("rollout", b"x" * 1000, reads=1)
    try:
        with client.lease("rollout") as lease:
            view = lease.view()
            bytes(view)
            view.check()
            view.close()
            if not rig.CONTROL:
                client.release(lease.token)
    except leasehold.LeaseInvalid as error:
        return False, f"the with raised {error!r}, and the retry got {client.get('rollout')}"
    return True, "the with ended normally"


rig.run(main)
