"""A TransferQueue job that its samples fill can neither save nor take them over.

The job saves without storage, goes on until a put is `Full`, and restarts. Its load would remove
the later samples, but needs room first, and the new job cannot clear what it has not loaded.
--control stops short of the limit.
"""

import contextlib

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

import leasehold
from tests.bugs import rig

from . import _secret


def main():
    folder, settings, refused = rig.folder(), _secret.job("job7", 32 << 10), []
    with _tq.job(_secret.node.address, **settings):
        tq.kv_put("first", "train", {"x": torch.tensor(1)})
        tq.save_checkpoint(f"{folder}/note", include_storage=False)
        with contextlib.suppress(leasehold.Full):
            for number in range(100 if rig.CONTROL else 1000):
                tq.kv_put(f"k{number}", "train", {"x": torch.tensor(1)})
        try:
            tq.save_checkpoint(f"{folder}/copy")
        except leasehold.Full:
            refused.append("save")
        _tq.restart(_secret.node.address, **settings)
        try:
            tq.load_checkpoint(f"{folder}/note")
        except leasehold.Full:
            refused.append("load")
    return not refused, f"these were Full: {refused}"


rig.run(main)
