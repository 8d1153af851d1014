"""Nodes join, and partitions move to them. Looks for first deliveries that say `redelivered`, and
for items of a declined batch that do not. --control adds no node.
"""

from tests.bugs import rig

ITEMS = 300
k = rig.Cluster(3, 32, suspect_after="1m", **rig.FEW_THREADS)
writers = [k.client_on(i).queue("job/rollouts") for i in range(3)] * (ITEMS // 3)
for q in writers:
    q.put(b"declined")
with k.c.queue("job/rollouts").take(2 * ITEMS, at_least=2 * ITEMS) as batch:
    if len(batch) != ITEMS:
        rig.setup_failed("the first take missed some items")
for q in writers:
    q.put(b"new")
for _ in range(0 if rig.CONTROL else 2):
    k.add()
k.settle(quiet=2)
batch = k.client().queue("job/rollouts").take(2 * ITEMS, at_least=2 * ITEMS, wait=60)
flags = [*zip(batch.values, batch.redelivered, strict=True)]
if flags.count((b"declined", True)) != ITEMS:
    raise AssertionError("some declined items did not say that they were redelivered")
wrong = ITEMS - flags.count((b"new", False))
rig.verdict(wrong > 0, f"{wrong} of {ITEMS} first deliveries said that they were redelivered")
