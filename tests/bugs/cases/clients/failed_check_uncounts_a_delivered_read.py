"""A `reads=1` value that lease.read() has returned, verified, goes to a second reader too, because
a check of its view timed out during a node's stall. A later check passes, and the `with`
ends normally. --control has no stall.
"""

import contextlib

import leasehold
from tests.bugs import rig


def main():
    node = rig.Node(64)
    client = node.client(transport="tcp", timeout=0.5)
    client.put("rollout", b"x" * 1000, reads=1)
    with client.lease("rollout") as lease:
        first, view = lease.read(), lease.view()
        if not rig.CONTROL:
            node.pause()
        with contextlib.suppress(leasehold.LeaseInvalid):
            view.check()
        node.resume()
        lease.read_into(bytearray(4))
        view.check()
    second = node.client().get("rollout")
    return (
        second is None,
        f"the first got {len(first)} bytes, and the second {second and len(second)}",
    )


rig.run(main)
