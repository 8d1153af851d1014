"""A node's port is cut, and it still reaches etcd. The map has it down after 4 s, and lets it back
2 s later. A client that misses those 2 s waits for the next time, so its puts stall for 10 s.
About one run in six shows it. --control: no cut.
"""

import time

import leasehold as lh
from tests.bugs import rig

k = rig.Cluster(3, 32)
keys = [f"k{i}" for i in range(300)]
k.c.put_many(dict.fromkeys(keys, b"old"))
victim = next(node for node in k.nodes if not node.stats()["cluster"]["editor"])
client = lh.Client(
    ",".join(n.address for n in k.nodes if n is not victim), transport="tcp", timeout=3
)
client.get("k0")
if not rig.CONTROL:
    rig.nft(
        "table inet t {\nchain c {\ntype filter hook input priority 0;\n"
        f"tcp dport {victim.port} drop\ntcp sport {victim.port} drop\n}}\n}}\n"
    )
began = time.time()
rig.until(lambda: client.put_many(dict.fromkeys(keys, b"new")), 50)
took = time.time() - began
rig.verdict(took > 8, f"puts went on {took:.1f} s after the cut")
