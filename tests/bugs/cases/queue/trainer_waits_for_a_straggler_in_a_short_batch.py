"""A reader has a straggler in its hands, and waits for a second item. That has no place until the
trainer takes, and the trainer waits for the straggler. Looks for a trainer that gets nothing while
the reader waits. --control has no `max_items`.
"""

# marks: open, cores=1

import threading

from tests.bugs import rig

node = rig.Node(64, **rig.LEAN)
bound = {} if rig.CONTROL else {"max_items": 4}
queue = node.client().queue("job/rollouts", readers=["score", "train"], **bound)


def score(count):
    with queue.take(count, at_least=count, wait=120, reader="score") as batch:
        batch.done(add={"score": [b"score"] * len(batch)})


queue.put_many([b"tokens"] * 3, step=2)
score(3)
queue.put(b"tokens", step=1)
threading.Thread(target=score, args=[2], daemon=True).start()
threading.Thread(target=lambda: queue.put(b"tokens", step=2, wait=120), daemon=True).start()
batch = queue.take(reader="train", after=["score"], min_step=1, stale="wait", wait=5)
rig.verdict(not batch, f"the trainer got the steps {batch.steps}")
