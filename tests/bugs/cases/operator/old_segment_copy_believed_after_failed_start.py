"""A segment copy from before the node's last start is believed if one start on it has failed.

Two nodes, two copies. Their segments are copied while they are stopped. They start again, every
key is overwritten, and they stop. The copies are put back. The first start fails (a mistyped
--copies), and the second is right. The documents say that such a copy counts as empty. --control
leaves the failed start out. With two copies the keys miss with no loss counted; with
--one-copy they read their overwritten values.
"""

import subprocess
import sys

from tests.bugs import rig

cluster = rig.Cluster(2, 32, copies=1 if "--one-copy" in sys.argv else 2, **rig.LEAN)
nodes = cluster.nodes
keys = [f"k{i}" for i in range(2000)]
cluster.client().put_many(dict.fromkeys(keys, b"old"), keep=True)


def stop_all():
    for node in nodes:
        node.process.terminate()
    for node in nodes:
        node.process.wait()


def start_all():
    for node in nodes:
        node.start(wait=False)
    for node in nodes:
        node.await_ready()
    cluster.settle()


def copy(source, target):
    subprocess.run(["cp", "--sparse=always", source, target], check=True)


stop_all()
for node in nodes:
    copy(node.segment, node.segment + ".backup")
start_all()
cluster.client().put_many(dict.fromkeys(keys, b"new"), keep=True)
stop_all()
for node in nodes:
    copy(node.segment + ".backup", node.segment)
    if not rig.CONTROL and node.start(wait=False, copies=3).process.wait(20) != 2:
        rig.setup_failed("the mistyped start was not refused")
start_all()
counts, v = rig.tally(cluster.client(), dict.fromkeys(keys, b"new")), cluster.view()
silent = counts["missing"] if v["lost_partitions"] == 0 else 0
rig.verdict(
    counts["wrong"] + silent > 0,
    f"{counts['wrong']} of {len(keys)} keys read their overwritten value, and {silent} miss "
    f"with no loss counted: {dict(counts)}, lost_partitions {v['lost_partitions']}",
)
