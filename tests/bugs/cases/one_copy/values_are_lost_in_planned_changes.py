"""Values with one copy must be on one node, mostly the writer's, and outlive its crash, a pause, a
join, its drain and a stop of the whole cluster. A key that is derived from theirs has both copies.
"""

from tests.bugs import rig

from . import _values

cluster = rig.Cluster(3, 32, **rig.LEAN)
node, writer = cluster.nodes[0], cluster.client_on(0)
values = _values.put_on(cluster, 0, 200)
key = next(iter(values))
derived = [key + "/reward", key.replace("job/", "other/")]
seen = {"objects": _values.has_objects(cluster, 200)}
seen["near"] = bool(rig.until(lambda: node.stats()["objects"] == 200, 20))
writer.put_many(dict.fromkeys(derived, b"x"))
seen["derived"] = _values.has_objects(cluster, 204)


def check(event):
    cluster.settle()
    rig.say(event, fates := _values.fates(cluster.c, values))
    listed = {each.key for each in cluster.client().scan("job/")}
    seen[event] = fates == {"whole": 200} and listed == {*values, derived[0]}


node.kill()
node.start()
check("crash")
node.pause()
cluster.nodes[1].client().contains("anything")
rig.until(lambda: cluster.nodes[1].stats()["cluster"]["single_partitions_unavailable"], 40, "it")
node.resume()
check("pause")
cluster.add()
check("join")
cluster.cli("drain", node.address).check_returncode()
seen["emptied"] = bool(rig.until(lambda: node.stats()["objects"] == 0, 20))
check("drain")
cluster.stop()
for each in cluster.nodes:
    each.start(wait=False)
check("stop")
seen["counted"] = cluster.view()["lost_single_partitions"] == 0
rig.verdict(not all(seen.values()), str(seen))
