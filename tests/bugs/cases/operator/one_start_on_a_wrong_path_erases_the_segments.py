"""After `leasehold stop`, the nodes start once without their `--segment`, and so on default ones.
The operator sees the misses, stops them, and starts them as before. Each recovers all of its
objects from its untouched segment, and erases them unasked. A node that refuses to start, or a
partition that awaits `recover`, passes. --control makes both starts on the right segments.
"""

# marks: open

import subprocess
import time

from tests.bugs import rig
from tests.bugs.rig.nodes import _flags


def start_without_the_flag(node):
    flags = _flags(node.settings | {"segment": node.segment if rig.CONTROL else None})
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.DEVNULL}
    node.process = rig.spawn(rig.BINARY, "serve", *flags, **pipes)


def stop_all():
    cluster.cli("stop")
    for node in cluster.nodes:
        node.stop()


cluster = rig.Cluster(3, 16, **rig.LEAN)
stored = rig.keep_all(cluster.c, [f"key/{i}" for i in range(600)], 500)
stop_all()
for node in cluster.nodes:
    start_without_the_flag(node)
for node in cluster.nodes:
    rig.hear(node.process, 10)
stop_all()
for node in cluster.nodes:
    node.start(wait=False)
started = [node for node in cluster.nodes if node.is_ready(10)]
time.sleep(2)
figures = [node.stats() for node in started]
recovered, left = (sum(each[name] for each in figures) for name in ("recovered_objects", "objects"))
counts = rig.tally(cluster.client(timeout=2), stored)
rig.verdict(left < recovered, f"{recovered} copies recovered, {left} left; {dict(counts)}")
