"""On TransferQueue 0.1.11, a put with a changed dtype returns, and lacks its next field.

--control keeps the dtype.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from tensordict import TensorDict

from tests.bugs import rig


def check(first, later):
    with _tq.job(rig.Node(32).address):
        tq.kv_put("a", "train", {"x": first})
        batch = TensorDict({"x": later, "reward": torch.tensor([0.5, 1.0])}, [2])
        try:
            tq.kv_batch_put(["b", "c"], "train", batch)
            outcome, wanted = "returned", ["reward", "x"]
        except Exception:
            outcome, wanted = "raised", []
        try:
            fields = sorted(tq.kv_batch_get(["b", "c"], "train").keys())
        except Exception:
            fields = []
    return fields == wanted, f"the put of x and reward {outcome}, and its samples have {fields}"


dtype = torch.float32 if rig.CONTROL else torch.bfloat16
rig.run(lambda: check(torch.ones(3), torch.ones(2, 3, dtype=dtype)))
