"""A queue has the readers eval, reward and train. An item of step 1 is reserved, and its reward
worker holds it. The trainer takes with `stale="wait"`, and so waits for it. The evaluator then
takes with a `min_step`, which drops the item for itself alone. Looks for a trainer that now passes
over the item. --control: the evaluator has no `min_step`.
"""

# marks: open

from tests.bugs import rig

queue = rig.Node(64, **rig.LEAN).client().queue("q", readers=["eval", "reward", "train"])


def train():
    with queue.take(reader="train", after=["reward"], stale="wait", min_step=1, wait=1) as batch:
        return batch.steps


queue.reserve("long", step=1)
queue.put(b"tokens", item="long", part="tokens")
scoring = queue.take(reader="reward", wait=1)
queue.put(b"tokens", item="short", part="tokens", step=3)
queue.take(reader="reward", wait=1).done(add={"reward": [b"1"]})
if scoring.names != ["long"] or train():
    rig.setup_failed("the trainer does not wait for the item at first")

queue.take(2, reader="eval", min_step=0 if rig.CONTROL else 3, wait=1).done()
early = train()
scoring.done(add={"reward": [b"1"]})
rig.verdict(bool(early), f"the trainer got steps {early} before the reward, and {train()} after it")
