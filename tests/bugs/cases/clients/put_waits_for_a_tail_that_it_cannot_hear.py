"""A put is answered by its last copy. A client that is cut off from that node alone hears nothing,
and its puts fail though they are stored. --control: there is no cut.
"""

import os
import subprocess

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(2, 32, **rig.LEAN)
head, tail = cluster.chains()[0]
tag = cluster.tags()(cluster.nodes.index(head), cluster.nodes.index(tail))
client = cluster.client(transport="tcp", timeout=30)
if not rig.until(lambda: all(node["transport"] for node in client.transports()), 60):
    rig.setup_failed("the client did not connect to both nodes")
sockets = subprocess.check_output(["ss", "-Htnp", f"dport = :{tail.port}"], text=True).splitlines()
own = [line.split()[3].rpartition(":")[2] for line in sockets if f"pid={os.getpid()}," in line]
if not own:
    rig.setup_failed("the client's connection to the tail was not found")
if not rig.CONTROL:
    rig.nft(
        "table inet cut { chain in { type filter hook input priority 0; "
        f"tcp sport {tail.port} tcp dport {{ {', '.join(own)} }} drop; }}; }}"
    )
failed = sum(rig.fill(client, [f"{tag}{i}"], b"value") for i in range(5))
rig.verdict(failed, f"{failed} of 5 puts failed")
