"""A node is cut off for 7 s. Meanwhile a consumer gets reads=1 objects from their other copy and
closes, and that copy crashes. Its segment has the reads, and its --rejoin-wait is not over. The
first node has not restarted, so it asks nobody, and delivers them again.
--control: the first node crashes too, and comes back on its segment.
"""

import subprocess
import time

from tests.bugs import rig

cluster = rig.Cluster(4, 64, each=lambda i: {"group": 7000 + i}, **rig.LEAN)
nodes = cluster.nodes
tag = cluster.tags()(0, 1)
rollouts = {f"rollout/{tag}/{i}": rig.padded(f"r{i}", 200) for i in range(200)}
cluster.c.put_many(rollouts, reads=1)

with cluster.client_on(0, transport="tcp") as consumer:
    consumer.contains_many([*rollouts])
    if rig.CONTROL:
        nodes[1].kill()
    rig.nft(
        f"""table ip cut {{ chain out {{ type filter hook output priority 0;
        meta skgid 7001 drop
        tcp dport {nodes[1].port} drop
        }}; }}"""
    )
    if consumer.get_many([*rollouts]) != [*rollouts.values()]:
        rig.setup_failed("the first reads failed")
nodes[0].kill()
time.sleep(7)
subprocess.run(["nft", "delete", "table", "ip", "cut"], check=True)
if rig.CONTROL:
    nodes[1].start(wait=False)
again = 0
for part in range(4):
    time.sleep(1)
    got = rig.tally(cluster.client(timeout=0.5), dict.fromkeys([*rollouts][part * 50 :][:50]))
    rig.say(got)
    again += got["came back"]
rig.verdict(again, f"{again} of 200 consumed objects were delivered again")
