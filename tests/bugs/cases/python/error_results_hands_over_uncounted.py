"""`error.results` counts its values by a second get whose failure is ignored. If the node is paused
for longer than `timeout` just then, the property blocks, gives the values with no error, and
they are delivered again.
--control does not pause the node.
"""

import time

import numpy as np

import leasehold
from leasehold import tensors
from tests.bugs import rig

KEYS = [f"rollout/{i}" for i in range(50)]
node = rig.Node(256, segment=None)
with leasehold.Client(node.address, timeout=1) as c:
    tensors.put_many(c, {key: np.arange(100) for key in KEYS}, reads=1)
    c.put("other", b"not a tensor")
    try:
        tensors.get_many(c, [*KEYS, "other"])
        rig.setup_failed("the batch did not raise")
    except leasehold.InvalidArgument as error:
        if not rig.CONTROL:
            node.pause()
            time.sleep(0.1)
        start = time.monotonic()
        try:
            handed = [
                key
                for key, value in zip(KEYS, error.results, strict=False)
                if isinstance(value, np.ndarray)
            ]
        except leasehold.Unavailable:
            handed = []
        print(f"error.results took {time.monotonic() - start:.2f} s and gave {len(handed)} values")
        node.resume()
    time.sleep(1.5)
    c.contains("other")
    time.sleep(0.5)
    with leasehold.Client(node.address) as other:
        again = sum(value is not None for value in other.get_many(handed))
rig.verdict(
    again, f"{again} of {len(handed)} reads=1 values that were handed over were delivered again"
)
