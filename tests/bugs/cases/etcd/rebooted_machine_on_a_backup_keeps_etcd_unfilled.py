"""Three machines run two nodes each. All stop, one is rebooted, and etcd is restored from a backup.
The rebooted machine starts 8 s before the others. Its new nodes vote with the backup's map, so
it no longer counts once, and the map is never put back. --control: it starts last.
"""

import time

from tests.bugs import rig

k = rig.Cluster(6, 32, hosts="aabbcc", **rig.LEAN)
expected = rig.keep_all(k.c, [f"k{i}" for i in range(500)], 200)
restore = k.etcd.back_up()
k.nodes[-1].stop()
k.nodes[-1].start()
k.settle()
k.etcd.kill()
for node in k.nodes:
    node.kill()
for node in k.nodes[:2]:
    node.lose()
restore()
first, rest = (k.nodes[2:], k.nodes[:2]) if rig.CONTROL else (k.nodes[:2], k.nodes[2:])
for node in first:
    node.start(wait=False)
time.sleep(2 if rig.CONTROL else 8)
for node in rest:
    node.start(wait=False)
rig.until(lambda: all(node.is_ready(0) for node in k.nodes), 20)
for node in k.nodes[::2]:
    rig.say(node.process.poll(), node.tail(6))
rig.say(k.brief())
reads, lost = rig.tally(k.client(timeout=2), expected), k.view()["lost_partitions"]
rig.verdict(lost or reads["right"] < len(expected), f"{dict(reads)}; lost_partitions {lost}")
