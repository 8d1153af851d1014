"""A cluster has a few failovers, and is then founded anew with no segments and an empty etcd. Looks
for keys whose versions fall. --control starts the old cluster again.
"""

# marks: open, racing

from tests.bugs import rig

cluster, items = rig.Cluster(3, 32, **rig.LEAN), dict.fromkeys(map(str, range(200)), b"x")
for node in cluster.nodes:
    node.kill()
    node.start()
cluster.settle()
before = cluster.c.put_many(items)
cluster.stop()
if rig.CONTROL:
    for node in cluster.nodes:
        node.start(wait=False)
    cluster.settle()
else:
    addresses = cluster.addresses.split(",")
    cluster = rig.Cluster(3, 32, each=lambda i: {"listen": addresses[i]}, **rig.LEAN)
after = cluster.client().put_many(items)
fell = sum(new <= old for new, old in zip(after, before, strict=True))
rig.verdict(fell, f"{fell} of {len(items)} versions did not rise")
