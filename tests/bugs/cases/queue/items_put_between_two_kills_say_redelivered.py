"""Two of four nodes are killed in turn, and return in turn. Between the kills, items are declined
and others put. Looks for first deliveries that say `redelivered`.
--control kills only one.
"""

# marks: open, racing

import time
from collections import Counter

from tests.bugs import rig

ITEMS = 200
cluster = rig.Cluster(4, 32, lease_ttl="3s", **rig.LEAN)
writers = [cluster.client_on(number).queue("q") for number in (0, 1)] * (ITEMS // 2)
away = cluster.nodes[: 1 if rig.CONTROL else 2]


def await_down(count):
    cluster.until(lambda view: sum(not member["up"] for member in view["members"]) == count)


for writer in writers:
    writer.put(b"declined")
away[0].kill()
await_down(1)
with cluster.c.queue("q").take(2 * ITEMS, at_least=2 * ITEMS, wait=5) as batch:
    declined = len(batch)
for writer in writers:
    writer.put(b"new")
away[-1].kill()
await_down(len(away))
cluster.c.put_many([(f"key/{n}", b"") for n in range(200)])  # So others have stood in.
for back, node in enumerate(away, 1):
    node.start(wait=False)
    await_down(len(away) - back)
    time.sleep(1.5)
cluster.settle()
batch = cluster.client().queue("q").take(2 * ITEMS, at_least=2 * ITEMS, wait=60)
flags = Counter(zip(batch.values, batch.redelivered, strict=True))
if flags[b"declined", True] < declined:
    raise AssertionError(f"some of {declined} declined items lack the flag: {flags}")
rig.verdict(flags[b"new", True], f"of {declined} declined items and {ITEMS} new: {dict(flags)}")
