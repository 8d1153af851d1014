"""After a load that a job's secret refused, `tq.close()` leaves that job's keys for ever.

Jobs try another job's checkpoint without storage, are `Unauthorized`, and start afresh. A record
always stays. The samples stay too in about half of the jobs, by the order of a set.
--control makes no such load.
"""

import contextlib

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

import leasehold
from tests.bugs import rig

from . import _secret

JOBS = 6


def main():
    checkpoint, address = f"{rig.folder()}/note", _secret.node.address
    with _tq.job(address, **_secret.job("old")):
        tq.kv_put("a", "train", {"x": torch.tensor(1)})
        tq.save_checkpoint(checkpoint, include_storage=False)
        for number in range(JOBS):
            _tq.restart(address, **_secret.job(f"new{number}"))
            if not rig.CONTROL:
                with contextlib.suppress(leasehold.Error):
                    tq.load_checkpoint(checkpoint)
            tq.kv_put("a", "train", {"x": torch.tensor(2)})
    left = [each.key for each in _secret.operator.scan("new")]
    samples = sum(key.endswith("/x") for key in left)
    return not left, f"{JOBS} closed jobs left {len(left)} keys, and {samples} left their samples"


rig.run(main)
