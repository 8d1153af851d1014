"""A trainer takes a batch, and reads it in minibatches, `batch[indices].values`, for three epochs.
Its step scales the arrays in place, as it may, since they are writable. Each share decodes the
batch's own buffers, so later epochs get numbers that nobody put, in the large unpacked arrays only.
--control takes with fetch=False.
"""

import numpy as np

from tests.bugs import rig


def rollout(i):
    return {"tokens": np.arange(2000) + i, "advantages": np.full(2000, 8.0 + i, np.float32)}


q = rig.Node(64, **rig.FEW_THREADS).client().queue("job/rollouts")
for i in range(8):
    q.put(rollout(i), step=i)
wrong, reads = [], 0
with q.take(8, at_least=8, wait=5, fetch=not rig.CONTROL) as batch:
    for _ in range(3):
        for start in (0, 4):
            share = batch[start : start + 4]
            for step, value in zip(share.steps, share.values, strict=True):
                reads += 1
                for name, array in value.items():
                    if not np.array_equal(array, rollout(step)[name]):
                        wrong.append(f"{name} {array[0]} for {rollout(step)[name][0]}")
                    if array.flags.writeable:
                        array[...] //= 2
    batch.done()
rig.verdict(wrong, f"{len(wrong)} arrays in {reads} reads were not as put {wrong[-1:]}")
