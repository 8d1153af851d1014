"""Of five nodes one crashes, and then three more. The first is restarted, and the two that run take
writes. They are stopped, and etcd is emptied. The nodes are started on their segments, the three
8 s before the two. No machine is lost. --control: all start together.
--added: three nodes, of which two crash, and a new one is added.
"""

import sys
import time

from tests.bugs import rig

added = "--added" in sys.argv
k = rig.Cluster(3 if added else 5, 32, **rig.LEAN)
keys = [f"k{i}" for i in range(1000)]
k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
first = k.nodes[: 2 if added else 3]
if not added:
    k.nodes[4].kill()
    time.sleep(3)
for node in first:
    node.kill()
time.sleep(3)
k.add(wait=False) if added else k.nodes[4].start()
last = k.nodes[len(first) :]
# They are too few for fresh copies, so they take only the keys of chains that have not stopped.
done = k.client(timeout=5).put_many(dict.fromkeys(keys, b"new"), keep=True, return_exceptions=True)
expected = {
    key: b"old" if isinstance(each, Exception) else b"new"
    for key, each in zip(keys, done, strict=True)
}
if not added and rig.tally_results(done)["ok"] < len(keys) // 4:
    rig.setup_failed("the two took too few writes")
for node in last:
    node.stop()
k.etcd.empty()
for node in first:
    node.start(wait=False)
if not rig.CONTROL:
    time.sleep(8)
    rig.say("before the last two:", dict(rig.tally(k.client(timeout=1), expected)), k.brief())
for node in last:
    node.start(wait=False)
time.sleep(2)
k.settle()
reads = rig.tally(k.client(timeout=2), expected)
lost = k.view()["lost_partitions"]
rig.verdict(
    reads["right"] < len(keys), f"with every node back: {dict(reads)}; lost_partitions {lost}"
)
