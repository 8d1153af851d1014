"""A sampler has reserved an item at step 1, put its prompt, and is still writing its answer. A
monitor, which adds nothing, drops the item as too old for itself. The trainer, at min_step=1, must
still wait for it. --control leaves out the monitor's take.
"""

from tests.bugs import rig

node = rig.Node(16, **rig.LEAN)
queue = node.client().queue("job/rollouts", readers=["monitor", "train"])
queue.reserve("slow", step=1)
queue.put(b"prompt", item="slow", part="prompt")
queue.put_many([b"prompt", b"answer"], item="quick", part=["prompt", "answer"], step=9)
if not rig.CONTROL:
    queue.take(reader="monitor", min_step=5, wait=5).done()
batch = queue.take(reader="train", after=["answer"], min_step=1, stale="wait", wait=1)
rig.verdict(bool(batch), f"while step 1 was reserved, the trainer got the steps {batch.steps}")
