"""A machine reboots, so its values with one copy are lost. Looks for `remove` to return false for
them, as it does for a key that never had a value. --control: the node keeps its segment.
"""

# marks: open

from tests.bugs import rig

from . import _held, _values

cluster = rig.Cluster(3, 32, **rig.LEAN)
c, node = cluster.c, cluster.nodes[0]
values = _held.put_on(cluster, 0, 20)
node.kill() if rig.CONTROL else node.lose()
node.start()
cluster.settle()

results = c.remove_many([*values], return_exceptions=True)
if (reads := _values.fates(c, values)) != {"missed": len(values)}:
    rig.setup_failed(f"the removed keys do not miss: {reads}")
rig.verdict(False in results, f"{results.count(False)} removes gave false")
