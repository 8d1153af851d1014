"""Values and queue items with one copy are saved, and loaded into a cluster that has never had any
and into a lone node. They must keep their keys, their reads and their one copy.
"""

from tests.bugs import rig

from . import _values

first = rig.Cluster(3, 32, **rig.LEAN)
writer, folder = first.client_on(0), rig.folder()
values = _values.put(writer, 50)
counted = writer.put_under("job/", b"once", reads=1, copies=1)
items = [b"item %d" % number for number in range(20)]
writer.queue("job/q", copies=1).put_many(items)
seen = {"before": _values.has_objects(first, 71)}
first.client().save("job/", folder)

second, lone = rig.Cluster(3, 32, copies=3, **rig.LEAN), rig.Node(32)
for name, client, nodes in [("cluster", second.c, second.nodes), ("lone", lone.client(), [lone])]:
    client.load(folder)
    stored = sum(node.stats()["objects"] for node in nodes)
    if name == "lone":
        lone.kill()
        lone.start()
    batch = client.queue("job/q").take(100, at_least=20, wait=10)
    seen[name] = (
        stored == 71
        and _values.fates(client, values) == {"whole": 50}
        and [client.get(counted), client.get(counted)] == [b"once", None]
        and sorted(batch.values) == sorted(items)
    )
    rig.say(name, stored)
rig.verdict(not all(seen.values()), str(seen))
