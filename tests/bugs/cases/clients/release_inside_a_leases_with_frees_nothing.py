"""Inside a lease's `with`, release() does nothing once a view has been made, though that view was
checked and closed and nothing points into it. The memory stays held, and the read does not count.
--control makes the same calls outside any `with`.
"""

import contextlib

import leasehold
from tests.bugs import rig


def main():
    client = rig.Node(64).client()
    client.put("input", bytes(40 * rig.MiB), reads=1)
    lease = client.lease("input")
    with contextlib.nullcontext() if rig.CONTROL else lease:
        view = lease.view()
        data = bytes(view)
        view.check()
        view.close()
        lease.release()
        there = client.contains("input")
        try:
            client.put("output", data, keep=True, wait=2)
            put = "fitted"
        except leasehold.Full:
            put = "was Full after 2 s"
    return (
        put == "fitted" and not there,
        f"after release(): still there {there}; the next put {put}",
    )


rig.run(main)
