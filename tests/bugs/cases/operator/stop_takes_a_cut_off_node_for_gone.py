"""A node with no segment has the only copies of kept objects, and is cut off by a router that
answers "host unreachable". `leasehold stop` takes that for a node that has exited, and goes ahead
without `--force`. The node hears of it from etcd. --control drops the packets silently.
"""

# marks: open

from tests.bugs import rig

cluster = rig.Cluster(3, 16, copies=1, each=lambda i: {} if i else {"segment": None}, **rig.LEAN)
kept = rig.keep_all(cluster.c, [f"key/{i}" for i in range(300)], 100)
fate = "drop" if rig.CONTROL else "reject with icmp type host-unreachable"
rig.nft(
    "table ip cut { chain in { type filter hook input priority 0; "
    f"tcp dport {cluster.nodes[0].port} {fate}; }}; }}"
)
stop = cluster.cli("stop")
rig.nft("delete table ip cut")
if stop.returncode == 0:
    for node in cluster.nodes:
        node.process.wait(30)
        node.start(wait=False)
cluster.settle()
counts = rig.tally(cluster.client(), kept)
rig.verdict(counts["right"] != len(kept), f"stop exited with {stop.returncode}; {dict(counts)}")
