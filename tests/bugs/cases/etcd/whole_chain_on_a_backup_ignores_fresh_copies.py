"""Etcd is backed up, and two of four nodes crash. The other two overwrite every key, some on fresh
copies, and crash too. Etcd is restored, and the first two start alone. They are a whole chain, and
serve the old values. --control: etcd keeps its data.
"""

from tests.bugs import rig

k = rig.Cluster(4, 32, **rig.LEAN)
keys = [f"k{i}" for i in range(300)]
old, new = (dict.fromkeys(keys, value) for value in (b"old", b"new"))
k.c.put_many(old, keep=True)
restore = k.etcd.back_up()
first, second = k.nodes[:2], k.nodes[2:]
for node in first:
    node.kill()
k.c.put_many(new, keep=True)
for node in second:
    node.kill()
if not rig.CONTROL:
    restore()
for node in first:
    node.start(wait=False)
stale = rig.until(lambda: rig.tally(k.client(timeout=1), old)["right"], 15) or 0
for node in second:
    node.start(wait=False)
k.settle()
reads = rig.tally(k.client(), new)
rig.verdict(
    stale or reads["right"] < len(keys), f"{stale} keys went back in time; then {dict(reads)}"
)
