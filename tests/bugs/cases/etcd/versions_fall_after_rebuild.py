"""A cluster has a few failovers, and is then built anew with empty etcd and segments. A key's next
version is lower than its last. --control: the old cluster has no failover.
"""

# marks: open

from tests.bugs import rig

old = rig.Cluster(3, 32)
for node in [] if rig.CONTROL else old.nodes:
    node.kill()
    node.start()
keys = [f"k{i}" for i in range(200)]
before = old.c.put_many(dict.fromkeys(keys, b"old"))
for node in old.nodes:
    node.lose()
old.etcd.process.kill()
after = rig.Cluster(3, 32).c.put_many(dict.fromkeys(keys, b"new"))
fell = sum(new <= last for new, last in zip(after, before, strict=False))
rig.verdict(fell > 0, f"{fell} of {len(keys)} keys got a version no higher than their last")
