"""Two ranks publish a set that their job's limit has no room for, and only rank 0 has much to
write. Looks for a rank whose `Full` lacks the `reason` that the manual tells programs to test.
--control publishes from one rank.
"""

from concurrent.futures import ThreadPoolExecutor

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

node, ranks = rig.Node(128, **rig.LEAN), 1 if rig.CONTROL else 2
node.client().create_job("job/", limit=8 * rig.MiB)


def publish(rank):
    state = {f"stage{rank}": np.ones(rig.KiB if rank else 16 * rig.MiB, np.uint8)}
    options = {"step": 1, "rank": rank, "world_size": ranks, "run": "first"}
    try:
        weights.publish(node.client(), "job/policy", state, **options)
    except leasehold.Full as error:
        return error.reason
    return rig.setup_failed("the set was published")


with ThreadPoolExecutor(ranks) as pool:
    reasons = list(pool.map(publish, range(ranks)))
rig.verdict(set(reasons) != {"job_limit"}, f"the ranks' reasons were {reasons}")
