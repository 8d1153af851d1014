"""Two of four nodes are killed in turn. Items are put on the others, and the two return. Looks for
first deliveries that say `redelivered`. --control kills only one.
"""

# marks: open, racing

from tests.bugs import rig

ITEMS = 200
cluster = rig.Cluster(4, 32, lease_ttl="3s", **rig.LEAN)
away = cluster.nodes[: 1 if rig.CONTROL else 2]
for down, node in enumerate(away, 1):
    node.kill()
    cluster.until(lambda view, down=down: sum(not m["up"] for m in view["members"]) == down)
writer = cluster.client().queue("q")
for number in range(ITEMS):
    writer.put(b"new", item=str(number), part="only", parts=1)
for node in away:
    node.start(wait=False)
cluster.settle()
batch = cluster.client().queue("q").take(ITEMS, at_least=ITEMS, wait=60)
wrong = sum(batch.redelivered)
rig.verdict(wrong > 0, f"{wrong} of {len(batch)} first deliveries said that they were redelivered")
