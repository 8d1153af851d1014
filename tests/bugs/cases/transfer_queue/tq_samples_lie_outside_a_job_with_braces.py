"""TransferQueue has the cluster's secret, and the prefix of a job that has a brace. Looks for a
sample that the job does not count. --control has a prefix without one.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

from tests.bugs import rig

from . import _secret


def main():
    settings = _secret.job("job7" if rig.CONTROL else "job{7}")
    settings["secret_file"] = _secret.node.settings["secret_file"]
    with _tq.job(_secret.node.address, **settings):
        tq.kv_put("a", "train", {"x": torch.zeros(rig.MiB, dtype=torch.uint8)})
        [job] = _secret.operator.stats()[0]["jobs"]
    return job["kept_bytes"] >= rig.MiB, f"the job counts {job['kept_bytes']} bytes of 1 MiB"


rig.run(main)
