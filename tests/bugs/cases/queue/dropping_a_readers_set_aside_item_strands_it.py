"""One of two readers sets 20 items aside, and the other is done with them. The first then clears
them with `take(set_aside=True, min_step=)`. Looks for items that are reported as dropped, and yet
keep their memory and their places under `max_items`, though no take can get them. --control takes
them with no `min_step`, and calls `done`.
"""

# marks: open

import leasehold
from tests.bugs import rig

COUNT = 20

client = rig.Node(64, **rig.LEAN).client()
queue = client.queue("q", readers=["reward", "train"], max_deliveries=1, max_items=COUNT)
names = [f"item-{number}" for number in range(COUNT)]
queue.put_many([bytes(100_000)] * COUNT, item=names, part="tokens", step=1)
queue.take(COUNT, reader="train").done()
queue.take(COUNT, reader="reward").hand_back(failed=True)
rig.until(lambda: queue.stats("reward")["set_aside"] == COUNT, 5, "setting the items aside")

batch = queue.take(COUNT, reader="reward", set_aside=True, min_step=0 if rig.CONTROL else 5)
batch.done()
rig.until(lambda: queue.stats()["bytes"] == 0, 10)
for set_aside in False, True:  # Whatever can still be had is finished.
    queue.take(COUNT, reader="reward", set_aside=set_aside).done()
rig.until(lambda: queue.stats()["bytes"] == 0, 2)
left = queue.stats()
try:
    queue.put(b"tokens", item="new", part="tokens", step=5, wait=3)
    outcome = "is stored"
except leasehold.Full:
    outcome = "is Full"
rig.verdict(
    left["bytes"] > 0,
    f"{len(batch.dropped)} were reported as dropped, {len({*batch.dropped} & {*names})} by name;"
    f" {left['ready']} stay with {left['bytes']} bytes, and a new item {outcome}",
)
