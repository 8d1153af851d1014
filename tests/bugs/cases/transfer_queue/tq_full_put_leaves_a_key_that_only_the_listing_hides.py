"""A `kv_put` of a new key is refused with Full, which should mean that nothing has changed. The key
is only hidden from `kv_list`. The partition's production is no longer complete, and a batch get
that worked before now raises. From 0.1.12 on, `kv_exists` names the key too. --control makes no
such put.
"""

from . import _tq

# isort: split
import torch
import transfer_queue as tq

import leasehold
from tests.bugs import rig


def answers():
    try:
        rows = len(tq.kv_batch_get(["first", "second"], "train"))
    except ValueError as error:
        rows = str(error)[:25]
    complete = tq.get_client().check_production_status(["x"], "train")
    return {"listed": [*tq.kv_list("train")["train"]], "complete": complete, "rows": rows}


with _tq.job(rig.Node(16, **rig.FEW_THREADS).address, wait=0.2):
    tq.kv_put("first", "train", {"x": torch.rand(2_500_000)})
    before = answers()
    if not rig.CONTROL:
        try:
            tq.kv_put("second", "train", {"x": torch.rand(2_500_000)})
            rig.setup_failed("the second put found room")
        except leasehold.Full:
            pass
    after = answers()
rig.verdict(before != after, f"before: {before}; after: {after}")
