"""A stopped cluster of six starts again while etcd's link carries 0.3 Mbit/s for each node. Their
reads time out and are repeated, and they do not become ready. --control: 20 Mbit/s for each.
"""

# marks: open

import subprocess

from tests.bugs import rig

cluster = rig.Cluster(6, 16, **rig.LEAN)
cluster.stop()
kbits = len(cluster.nodes) * (20_000 if rig.CONTROL else 300)
port = cluster.etcd.url.rsplit(":", 1)[1]
for command in (
    "ip link set lo mtu 1500",
    "tc qdisc add dev lo root handle 1: htb",
    f"tc class add dev lo parent 1: classid 1:1 htb rate {kbits}kbit quantum 1500",
    f"tc filter add dev lo parent 1: protocol ip u32 match ip sport {port} 0xffff flowid 1:1",
):
    subprocess.run(command.split(), check=True)
for node in cluster.nodes:
    node.start(wait=False)
rig.until(lambda: all(node.is_ready(0) for node in cluster.nodes), 30)
ready = sum(node.is_ready(0) for node in cluster.nodes)
rig.say(subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True))
rig.verdict(ready < len(cluster.nodes), f"{ready} are ready: {cluster.nodes[0].tail(1)}")
