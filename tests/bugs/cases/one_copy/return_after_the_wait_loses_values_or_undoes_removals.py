"""A node is away for longer than --rejoin-wait, and the job goes on without its values with one
copy. It removes some of them, by key and by prefix, and puts others. The nodes that have recorded
that are restarted, and one is drained. The first node then returns on its segment. Looks for a
value that is not back, and for one that is back though it was removed.
"""

from tests.bugs import rig

from . import _held, _values

cluster = rig.Cluster(4, 32, rejoin_wait="2s", **rig.LEAN)
c, node = cluster.c, cluster.nodes[0]
kept, by_key = _held.put_on(cluster, 0, 100), _held.put_on(cluster, 0, 100)
by_prefix = _held.put_on(cluster, 0, 100, "job/old/")
replaced = dict.fromkeys(_held.put_on(cluster, 0, 20), b"newer")

node.kill()
if not cluster.until(lambda view: view["lost_single_partitions"]):
    rig.setup_failed("the wait did not end")
cluster.settle()
meanwhile = _values.fates(c, kept)
c.remove_many([*by_key])
c.remove_prefix("job/old/")
c.put_many(replaced, keep=True)
later = _values.put(cluster.client_on(1), 100, "job/old/")

cluster.nodes[1].kill()
cluster.nodes[1].start()
cluster.settle()
cluster.cli("drain", cluster.nodes[2].address).check_returncode()
node.start()
view = cluster.settle()

staying = kept | replaced | later
seen = {
    "meanwhile": meanwhile == {"lost": 100},
    "back": _values.fates(c, staying) == {"whole": len(staying)},
    "removed": _values.fates(c, by_key | by_prefix) == {"missed": 200},
    "listed": {each.key for each in c.scan("job/")} == set(staying),
    "none absent": view.get("single_partitions_absent") == 0,
}
rig.verdict(not all(seen.values()), f"{seen}; {_values.fates(c, staying | by_key | by_prefix)}")
