"""A vision model's position ids, of shape (4, length), are put as verl 0.10 leaves them. Its
tensordict forgets the ragged dimension in a pickle, and verl then sets `_ragged_idx` by hand.
`unbind` gives the right rows. Looks for a put that succeeds, and a get that does not give them.
--control gives the tensor its ragged dimension from the start.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq
from tensordict import TensorDict

from tests.bugs import rig


def main():
    rows = [torch.arange(4 * length).reshape(4, length) for length in (37, 52, 18)]
    offsets, ragged = torch.tensor([0, 37, 89, 107]), 2 if rig.CONTROL else 1
    ids = torch.nested.nested_tensor_from_jagged(torch.cat(rows, 1), offsets, jagged_dim=ragged)
    ids._ragged_idx = 2
    if not all(map(torch.equal, ids.unbind(), rows)):
        rig.setup_failed("this PyTorch does not give the rows")
    with _tq.job(rig.Node(16).address):
        keys = ["a", "b", "c"]
        tq.kv_batch_put(keys, "train", TensorDict({"position_ids": ids}, [3]))
        try:
            got = tq.kv_batch_get(keys, "train")["position_ids"].unbind()
        except (RuntimeError, ValueError) as error:
            return False, f"the put succeeded, and the get raised: {error}"
    return all(map(torch.equal, got, rows)), f"rows of {[[*row.shape] for row in got]}"


rig.run(main)
