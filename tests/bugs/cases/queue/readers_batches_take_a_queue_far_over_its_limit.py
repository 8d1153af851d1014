"""Two readers each take 64 tiny items, and add 100 KB to each. Looks for a queue that holds over
three times its limit of 1 MiB. --control takes batches of two.
"""

# marks: open, cores=1

from tests.bugs import rig

LIMIT, COUNT = 1 << 20, 2 if rig.CONTROL else 64

node = rig.Node(64, **rig.LEAN)
queue = node.client().queue("job/rollouts", readers=["a", "b", "train"], limit=LIMIT)
queue.put_many([b"prompt"] * 200)
for reader in "abab":
    while batch := queue.take(COUNT, reader=reader):
        batch.done(add={reader: [bytes(100_000)] * len(batch)})
held = queue.stats()["bytes"] / LIMIT
rig.verdict(held > 3, f"the queue holds {held:.1f} times its limit")
