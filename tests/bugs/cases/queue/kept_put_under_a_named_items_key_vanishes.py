"""A trainer notes each item that it has trained on, with a kept put of `"job/trained/" + key`,
where the key is from `batch.keys`. The items have names, and nothing fails. An acknowledged, kept
put must stay. Looks for notes that miss a second later. --control puts the items with no names.
"""

# marks: open

import time

from tests.bugs import rig

ITEMS = 50

c = rig.Node(16).client()
queue = c.queue("job/rollouts")
for number in range(ITEMS):
    queue.put(b"rollout", item=None if rig.CONTROL else f"prompt-{number}")
with queue.take(ITEMS) as batch:
    notes = {"job/trained/" + key: b"step 7" for key in batch.keys}
    results = c.put_many(notes, keep=True, return_exceptions=True)
    batch.done()

stored = {key: notes[key] for key, each in zip(notes, results, strict=True) if type(each) is int}
time.sleep(1)
read = rig.tally(c, stored)
rig.verdict(read["right"] < len(stored), f"{len(stored)} puts were acknowledged: {dict(read)}")
