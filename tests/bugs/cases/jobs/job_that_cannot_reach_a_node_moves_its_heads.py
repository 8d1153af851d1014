"""One job's client cannot reach a node that every other client can. Looks for that node giving up
its heads, which all jobs share. --control: there is no cut.
"""

# marks: open

import os

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(3, 32, **rig.LEAN)
secret, node = cluster.c.create_job("job/", limit=8 * rig.MiB), cluster.nodes[0]


def heads():
    return sum(chain[0] is node for chain in cluster.chains())


before = heads()
os.setgid(4242)  # So that nft can tell the sockets that are opened from now on.
if not rig.CONTROL:
    rig.nft(
        "table inet cut { chain out { type filter hook output priority 0; "
        f"meta skgid 4242 tcp dport {node.port} drop; }}; }}"
    )
client = cluster.client(secret=secret, transport="tcp", timeout=2)


def moved():
    rig.fill(client, [f"job/{i}" for i in range(20)], b"value")
    return heads() < before // 2


rig.verdict(rig.until(moved, 30), f"the node headed {before} partitions, and now {heads()}")
