"""A straggler has a live reservation with room for its answer. Other items grow past the limit.
Looks for a take with stale="wait" that passes over the straggler. --control has no limit.
"""

from tests.bugs import rig

LIMIT = None if rig.CONTROL else 1 << 20

node = rig.Node(64, **rig.LEAN)
queue = node.client().queue("job/rollouts", readers=["score", "train"], limit=LIMIT)
queue.take(reader="train", after=["score"])
queue.reserve("long-episode", step=1, size=150_000)
queue.put_many([b"tokens"] * 10, step=9)
while batch := queue.take(reader="score"):
    batch.done(add={"score": [bytes(100_000)]})
queue.put(b"tokens", item="long-episode", part="tokens")
batch = queue.take(reader="train", after=["score"], min_step=1, stale="wait", wait=1)
rig.verdict(bool(batch), f"the trainer got the steps {batch.steps}")
