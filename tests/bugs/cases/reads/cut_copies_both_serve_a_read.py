"""A node is cut from its peers, and clients still reach it. It goes on serving reads=1 objects, and
its other copies cannot hear of that. A second consumer gets the same objects 0.3 s after the first
has released them. --control leaves out the cut.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, each=lambda i: {"group": 7000 + i}, **rig.LEAN)
nodes = cluster.nodes
rollouts = {f"rollout/{i}": rig.padded(f"r{i}", 200) for i in range(400)}
cluster.c.put_many(rollouts, reads=1)
first, second = cluster.client_on(0, transport="tcp"), cluster.client_on(1, transport="tcp")
if not rig.CONTROL:
    others = ", ".join(node.port for node in nodes[1:])
    rig.nft(
        f"""table ip cut {{ chain out {{ type filter hook output priority 0;
        meta skgid 7000 tcp dport {{ {others} }} drop
        meta skgid {{ 7001, 7002, 7003 }} tcp dport {nodes[0].port} drop
        }}; }}"""
    )
once = rig.tally(first, rollouts)["right"]
time.sleep(0.3)
again = rig.tally(second, dict.fromkeys(rollouts))["came back"]
rig.verdict(again, f"{again} of {once} consumed objects were delivered again")
