"""TransferQueue cannot put with the secret of a job whose prefix has a brace.

--control has a prefix without one.
"""

from . import _tq  # isort: skip

import torch
import transfer_queue as tq

import leasehold
from tests.bugs import rig

from . import _secret


def main():
    with _tq.job(_secret.node.address, **_secret.job("job7" if rig.CONTROL else "job{7}")):
        try:
            tq.kv_put("a", "train", {"x": torch.tensor(1)})
        except leasehold.Unauthorized as error:
            return False, f"a put under the job's own prefix is Unauthorized: {error}"
    return True, "the put succeeded"


rig.run(main)
