"""A put of new keys through a BatchMeta is Full, which is to mean that nothing has changed. Room is
made, and the same put is repeated. It must succeed. --control makes the room before the first put.
"""

from . import _tq  # isort: skip

import contextlib

import torch
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

KEYS = [f"sample{number}" for number in range(8)]


def main():
    node = rig.Node(16, **rig.LEAN)
    other = node.client()
    batch = TensorDict({"log_probs": torch.ones(len(KEYS), 100_000)}, [len(KEYS)])
    with _tq.job(node.address, wait=1) as client:
        meta = client.kv_retrieve_meta(KEYS, "train", create=True)
        if not rig.CONTROL:
            rig.fill(other, (f"other/{number}" for number in range(64)), bytes(rig.MiB), keep=True)
            with contextlib.suppress(leasehold.Full):
                client.put(batch, meta)
                rig.setup_failed("the put found room")
            other.remove_prefix("other/")
        try:
            client.put(batch, meta)
        except Exception as error:
            return False, f"with room, the put raised {error!r}"
        return True, "the put was stored"


rig.run(main)
