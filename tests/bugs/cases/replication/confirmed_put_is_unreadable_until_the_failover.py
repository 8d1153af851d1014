"""The network loses the last copy's acknowledgements. A put that has returned must be readable at
once, but the last copy had answered it, and the head could not serve it before the failover.
--control: the head hears.
"""

from tests.bugs import rig

rig.needs_root()
cluster = rig.Cluster(3, 32, **rig.LEAN)
head, tail = cluster.chains()[0]
key = cluster.tags()(cluster.nodes.index(head), cluster.nodes.index(tail))
writer = cluster.client(transport="tcp", timeout=40)
rig.until(lambda: all(node["transport"] for node in writer.transports()), 60, "connecting")
writer.put(f"{key}first", b"value")
if not rig.CONTROL:
    rig.drop_replies(tail, head.process.pid)
writer.put(key, b"value", reads=1)
counts = rig.tally(cluster.client(timeout=3), {key: b"value"})
rig.verdict(counts["right"] < 1, f"the confirmed put: {dict(counts)}")
