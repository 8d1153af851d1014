"""Plain values with long keys take most of the tables' room for keys. A node is away for longer
than --rejoin-wait, and about 10 keys of each of its partitions are removed, where the record is to
hold 1,024. The node returns on its segment. Looks for kept values that are lost.
--control: the plain values have short keys.
"""

# marks: cores=2

from tests.bugs import rig

from . import _values

cluster = rig.Cluster(3, 32, rejoin_wait="2s", max_objects=250_000, **rig.LEAN)
c, node, writer = cluster.c, cluster.nodes[0], cluster.client_on(0)
keys = [
    k for _ in range(20) for k in writer.put_many_under("job/", [b"v"] * 200, keep=True, copies=1)
]
keys = [*_values.held_by(node, cluster, dict.fromkeys(keys))]
size = 20 if rig.CONTROL else 1000
for batch in range(300):
    c.put_many({f"cache/{batch}/{i}".ljust(size, "k"): b"x" for i in range(1000)})

node.kill()
if not cluster.until(lambda view: view["lost_single_partitions"]):
    rig.setup_failed("the wait did not end")
cluster.settle()
c.remove_many(keys[::2])
cluster.settle()
node.start()
cluster.settle()
fates = _values.fates(c, dict.fromkeys(keys[1::2], b"v"))
partitions = len({key[-4:-2] for key in keys})
rig.verdict([*fates] != ["whole"], f"{len(keys) // 2} removals in {partitions} partitions: {fates}")
