"""With TransferQueue 0.1.12, which verl 0.10 pins, or 0.2.0, importing `leasehold.transfer_queue`
makes every `tq.kv_clear` raise TypeError. It replaces `async_kv_clear` by a function that lacks
their `fields`. verl imports that module by itself, so this job, which has the built-in backend and
does not use Leasehold at all, fails at its first step. --control leaves the import out.
"""

# marks: open

from . import _newer_tq

# isort: split
import torch
import transfer_queue as tq

from bench.python import offline
from tests.bugs import rig

if not rig.CONTROL:
    import leasehold.transfer_queue  # noqa: F401

with offline.ray_instance():
    tq.init()
    tq.kv_put("sample", "train", {"tokens": torch.arange(9)})
    try:
        tq.kv_clear(keys=["sample"], partition_id="train")
        outcome = "returned"
    except TypeError as error:
        outcome = f"raised {error!r}"
    left = len(tq.kv_list("train").get("train", {}))
    tq.close()
rig.verdict(left, f"on {_newer_tq.VERSION}, {left} samples are left, and kv_clear {outcome}")
