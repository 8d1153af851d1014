"""Both holders of a group of small kept keys crash and return. Its old and new keys do not fit the
smaller tables, but two members have room for them. Looks for the merge staying stuck.
--control gives every node the larger table.
"""

# marks: open, racing

from tests.bugs import rig

tables = [16] * 5 if rig.CONTROL else [2, 2, 2, 16, 16]
cluster = rig.Cluster(len(tables), 32, each=lambda i: {"max_objects": tables[i] << 16}, **rig.LEAN)
pair = min(tuple(map(cluster.nodes.index, chain)) for chain in cluster.chains())
tag, holders = cluster.tags()(*pair), [cluster.nodes[i] for i in pair]


def keep(lot, count):
    rig.keep_all(cluster.client(timeout=40), [f"group/{tag}{lot}/{i}" for i in range(count)], 8)


keep("old", 1500)
for node in holders:
    node.kill()
keep("new", 3500)
for node in holders:
    node.start(wait=False)
ended = cluster.settles(20)
rig.verdict(not ended, f"the nodes hold {[node.stats()['objects'] for node in cluster.nodes]}")
