"""After a power cut of all nodes, etcd is restored from a backup, and the nodes start empty. The
cluster becomes whole, and a new client works. Looks for a running client that fails every call for
30 s more, and for versions that fall. --control keeps etcd's own data.
"""

from tests.bugs import rig

cluster = rig.Cluster(3, 16, **rig.LEAN)
restore = cluster.etcd.back_up()
for node in cluster.nodes * 2:  # The map moves on.
    node.stop()
    node.start()
epoch = cluster.settle()["epoch"]
running, items = cluster.client(timeout=2), {f"k/{i}": b"v" for i in range(200)}
before = running.put_many(items)
for node in cluster.nodes:
    node.lose()
rig.CONTROL or restore()
for node in cluster.nodes:
    node.start(wait=False)
rig.say(f"epoch {epoch}, and now {cluster.settle()['epoch']}")
fell = sum(new <= old for old, new in zip(before, cluster.client().put_many(items), strict=True))
works = bool(rig.until(lambda: running.put_many(items), 30))
rig.verdict(not works, f"the running client works: {works}; {fell} of 200 versions fell")
