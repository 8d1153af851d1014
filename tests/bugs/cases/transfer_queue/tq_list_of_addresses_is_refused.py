"""`addresses` is a YAML list, as Hydra advises when it is given `addresses=a:1,b:2`, and the times
have units or are null. Looks for a job that fails. --control gives one string, and numbers.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

from tests.bugs import rig


def main():
    addresses = [rig.Node(16).address, rig.free_address()]
    times = {"timeout": "30s", "wait": None, "ttl": "1h"}
    if rig.CONTROL:
        addresses, times = ",".join(addresses), {"timeout": 30, "ttl": 3600}
    try:
        with _tq.job(addresses, **times):
            tq.kv_put("sample", "train", {"tokens": torch.arange(3)})
    except TypeError as error:
        return False, f"TypeError: {str(error).splitlines()[0]}"
    return True, "the job ran"


rig.run(main)
