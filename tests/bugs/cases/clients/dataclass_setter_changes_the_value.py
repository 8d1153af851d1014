"""A dataclass whose field has a converting setter comes back with another value.

The field is a descriptor that scales a raw reward, and keeps the result in `__dict__` under its own
name. `tensors.put` accepts the value, so it must come back equal.
--control keeps the result under another name.
"""

import dataclasses

from leasehold import tensors
from tests.bugs import rig


class Scaled:
    def __set_name__(self, owner, name):
        self.name = f"_{name}" if rig.CONTROL else name

    def __get__(self, instance, owner):
        return 0.0 if instance is None else instance.__dict__[self.name]

    def __set__(self, instance, raw):
        instance.__dict__[self.name] = raw / 100


@dataclasses.dataclass
class Step:
    reward: Scaled = Scaled()


client, step = rig.Node(32).client(), Step(50)
try:
    tensors.put(client, "step", step)
except TypeError as error:
    rig.verdict(False, f"it was refused: {error}")
back = tensors.get(client, "step")
rig.verdict(back != step, f"{step} came back as {back}")
