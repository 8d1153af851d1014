"""A reader gets a reads=1 object of 8 MiB from another host. Looks for a mirror of it on the
reader's own node, which outlives the object. --control reads by TCP alone.
"""

from tests.bugs import rig

from ._hosts import cluster_with_one_near_node

cluster = cluster_with_one_near_node(3, 128, **rig.FEW_THREADS)
key = cluster.tags()(0, 1) + "rollout"
cluster.c.put(key, bytes(8 * rig.MiB), reads=1)
reader = cluster.client(transport="tcp") if rig.CONTROL else cluster.client_on(2)
if reader.get(key) is None:
    rig.setup_failed("the get missed")
mirrored = sum(node["mirror_bytes"] for node in cluster.stats())
rig.verdict(mirrored, f"{mirrored} bytes are mirrored")
