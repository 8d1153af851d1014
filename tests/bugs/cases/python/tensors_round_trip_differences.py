"""Values that `tensors.put` accepts, and that come back different. The control leaves the odd part
out of each.
"""

import torch
from tensordict import LazyStackedTensorDict, NonTensorData, TensorDict, lazy_stack

import leasehold as lh
from leasehold import tensors
from tests.bugs import rig

odd = not rig.CONTROL
node = rig.Node(64, segment=None)
c = lh.Client(node.address)


def steps():
    stack = lazy_stack([TensorDict({"reward": torch.ones(3)}, [3]) for _ in range(2)])
    if odd:
        stack.names = ["time", "env"]
    return stack


cases = {
    "the names of a lazy stack": (steps(), lambda value: value.names),
    "the batch size of an empty lazy stack": (
        LazyStackedTensorDict(batch_size=[3], stack_dim=0) if odd else steps(),
        lambda value: value.batch_size,
    ),
    "the names of NonTensorData": (
        NonTensorData("text", batch_size=[2], names=["env"] if odd else None),
        lambda value: value.names,
    ),
    "the values of a dict with two NaN keys": (
        {float("nan"): "a", float("nan" if odd else "inf"): "b"},
        lambda value: [*value.values()],
    ),
}
differ = 0
for name, (value, aspect) in cases.items():
    try:
        tensors.put(c, "value", value)
    except TypeError:
        continue
    before, after = aspect(value), aspect(tensors.get(c, "value"))
    print(f"{name}: {before} -> {after}")
    differ += before != after
rig.verdict(differ, f"{differ} of {len(cases)} accepted values came back different")
