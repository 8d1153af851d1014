"""Both nodes of some items are killed in turn, others stand in, and the two return. Looks for first
deliveries that say `redelivered`, and for declined items that do not. --control kills only one.
"""

from collections import Counter

from tests.bugs import rig

ITEMS = 100
cluster = rig.Cluster(4, 32, lease_ttl="3s", **rig.LEAN)
writer = cluster.client_on(0).queue("q")
for _ in range(ITEMS):
    writer.put(b"declined")
with cluster.c.queue("q").take(2 * ITEMS, at_least=2 * ITEMS) as batch:
    if len(batch) != ITEMS:
        rig.setup_failed("the first take missed some items")
for _ in range(ITEMS):
    writer.put(b"new")
away = cluster.nodes[: 1 if rig.CONTROL else 2]
for down, node in enumerate(away, 1):
    node.kill()
    cluster.until(lambda view, down=down: sum(not m["up"] for m in view["members"]) == down)
cluster.c.put_many([(f"key/{n}", b"") for n in range(200)])  # So others have stood in.
for node in away:
    node.start(wait=False)
cluster.settle()
batch = cluster.client().queue("q").take(2 * ITEMS, at_least=2 * ITEMS, wait=60)
flags = Counter(zip(batch.values, batch.redelivered, strict=True))
if flags[b"declined", True] != ITEMS:
    raise AssertionError(f"some declined items did not say that they were redelivered: {flags}")
wrong = ITEMS - flags[b"new", False]
rig.verdict(wrong > 0, f"{wrong} of {ITEMS} first deliveries said that they were redelivered")
