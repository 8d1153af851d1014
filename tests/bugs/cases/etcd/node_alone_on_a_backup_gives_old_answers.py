"""Etcd is backed up, and one of three nodes crashes. The other two overwrite every key, and crash
too. Etcd is restored, and the first node starts alone. It serves the old values. --control: etcd
keeps its data.
"""

from tests.bugs import rig

k = rig.Cluster(3, 32, **rig.LEAN)
keys = [f"k{i}" for i in range(300)]
k.c.put_many(dict.fromkeys(keys, b"old"), keep=True)
restore = k.etcd.back_up()
k.nodes[0].kill()
k.c.put_many(dict.fromkeys(keys, b"new"), keep=True)
for node in k.nodes[1:]:
    node.kill()
if not rig.CONTROL:
    restore()
alone = k.nodes[0].start(wait=False)
old = rig.until(
    lambda: rig.tally(alone.client(timeout=1), dict.fromkeys(keys, b"old"))["right"], 15
)
rig.verdict(old, f"{old or 0} of {len(keys)} keys went back in time")
