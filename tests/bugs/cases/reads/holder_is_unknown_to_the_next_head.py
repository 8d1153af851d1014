"""A reader has read a reads=1 object under a lease, and still holds that as the head stops, or as a
lone node restarts. A second reader gets the object from the next head. Looks for the first one's
`with` ending as if its read had counted. --control stops nothing.
"""

import contextlib

import leasehold
from tests.bugs import rig

SETTINGS = {"lease_ttl": "120s", **rig.LEAN}


def is_delivered_twice(nodes, replace_head):
    first, second = nodes.client(transport="tcp"), nodes.client(timeout=3)
    first.put("key", b"rollout", reads=1)
    with contextlib.suppress(leasehold.LeaseInvalid):
        with first.lease("key") as lease:
            assert lease.read() == b"rollout"
            if not rig.CONTROL:
                replace_head(lease.node)
            assert second.get("key") == b"rollout"
        return True
    assert not first.contains("key")
    return False


def stop(address):
    next(node for node in cluster.nodes if node.address == address).stop()


def restart(address):
    lone.stop()
    lone.start()


cluster, lone = rig.Cluster(3, 16, **SETTINGS), rig.Node(16, **SETTINGS)
twice = is_delivered_twice(cluster, stop), is_delivered_twice(lone, restart)
rig.verdict(any(twice), f"delivered twice in a cluster, and by a lone node: {twice}")
