"""A queue has readers and a `limit`. Samplers put one of an item's two parts at step 1, and give
up. Every reader then takes with `min_step=5`, which should drop such items. Looks for unfinished
items that stay, so that no new item can be put. --control: the queue has no readers.
"""

# marks: open

import contextlib

import leasehold
from tests.bugs import rig

READERS = [None] if rig.CONTROL else ["reward", "train"]
PART = bytes(100_000)

client = rig.Node(64, **rig.LEAN).client()
queue = client.queue("q", limit=2 * rig.MiB, readers=None if rig.CONTROL else READERS)
with contextlib.suppress(leasehold.Full):
    for number in range(100):
        queue.put(PART, item=f"old-{number}", part="0", parts=2, step=1)
before = queue.stats()["unfinished"]
for reader in READERS * 2:
    queue.take(reader=reader, min_step=5, wait=1.5)
try:
    queue.put_many([PART, PART], item="new", part=["0", "1"], parts=2, step=5, wait=10)
    outcome = "is stored"
except leasehold.Full:
    outcome = "is Full after 10 s"
left = queue.stats()["unfinished"]
rig.verdict(left > 0, f"{left} of {before} unfinished items stay, and a new item {outcome}")
