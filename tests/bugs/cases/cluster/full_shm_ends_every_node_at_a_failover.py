"""Each machine's /dev/shm has filled up since its node started, which a node is meant to survive.
One rack of three reboots. The map then outgrows the room that the segments took for it, and the
nodes of the two sound racks exit.
--control: the file systems do not fill up.
"""

import random
import subprocess
import time

from tests.bugs import rig

folders = [rig.folder() for _ in range(6)]
for folder in folders:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=128M", "tmpfs", folder], check=True)
cluster = rig.Cluster(
    6,
    32,
    copies=3,
    hosts=[f"ip-10-120-31-{100 + i}.us-west-2.compute.internal" for i in range(6)],
    each=lambda i: {"rack": f"us-west-2{'abc'[i % 3]}", "segment": f"{folders[i]}/segment"},
    **rig.LEAN,
)
stored = rig.keep_all(cluster.c, [f"k{i}" for i in range(900)], 100)
rack = cluster.nodes[::3]
sound = [node for node in cluster.nodes if node not in rack]
if not rig.CONTROL:
    for node in sound:
        subprocess.run(
            f"cat /dev/zero > {node.segment}.other", shell=True, check=False, capture_output=True
        )


def ended():
    return [node for node in sound if not node.running]


# The size depends on which edits are saved as changes.
for reboots in range(1, 15):  # noqa: B007
    for node in rack:
        node.lose()
        time.sleep(random.choice((0, 0.3)))
    time.sleep(2)
    for node in rack:
        node.start(wait=False)
        time.sleep(random.choice((0, 0, 0.3)))
    rig.until(lambda: ended() or all(node.is_ready(0) for node in rack), 20)
    if rig.until(ended, 1):
        break
time.sleep(1)
gets = rig.tally(cluster.client(timeout=3), stored)
why = ended()[0].tail(1).rpartition(": ")[2] if ended() else ""
rig.verdict(
    ended(), f"{len(ended())} of 4 sound nodes exited by reboot {reboots}; {dict(gets)}. {why}"
)
