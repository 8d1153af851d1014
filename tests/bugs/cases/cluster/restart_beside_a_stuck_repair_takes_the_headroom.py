"""Four nodes are about 80% full of kept objects. One is lost, and repair stops at 90%, so puts go
on. The rest are restarted in turn, on their segments. Each is then filled to 100% by the stuck
repair, and every put is `Full`. --control: none is restarted.
"""

import time

from tests.bugs import rig

cluster = rig.Cluster(4, 32, rejoin_wait="5s", max_objects=100_000, **rig.LEAN)
data = bytes(2 * rig.KiB - 128)
rig.fill(cluster.c, [f"base/{i}" for i in range(28000)], data, keep=True, batch=500)


def look():
    kept = [round(each["kept_bytes"] / each["memory_bytes"], 2) for each in cluster.stats()]
    refused = rig.fill(cluster.c, [f"new/{i}" for i in range(100)], data, reads=1)
    cluster.c.remove_prefix("new/")
    return refused, f"kept: {kept}; {refused} of 100 puts were refused"


cluster.nodes[0].lose()
cluster.until(lambda view: view["partitions_no_room"] == view["copies_missing"] > 0)
rig.say("before,", look()[1])
for node in cluster.nodes[1:]:
    if not rig.CONTROL:
        node.stop()
        node.start()
    time.sleep(3)
    rig.say(look()[1])
time.sleep(3)
rig.verdict(*look())
