"""Rank 0 dies in `publish`; rank 1 does not raise within 20 s, and its shard joins the next run's
set.

Run A (weights 1.0) has three ranks. Ranks 0 and 1 are in `publish` for step 7, waiting for rank
2, when the machine of ranks 0 and 2 dies. 25 s later run B (weights 2.0) has restarted from the
checkpoint and publishes step 7, its rank 1 a second after the others. --control kills A's rank 1
as well.
"""

import sys
import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def trainer(addresses, value, rank):
    c, rank = leasehold.Client(addresses), int(rank)
    state = {"w": weights.Shard(np.full(1000, float(value)), (3000,), (1000 * rank,))}
    rig.say("ready")
    sys.stdin.readline()
    try:
        rig.say(
            "published",
            weights.publish(c, "policy", state, step=7, rank=rank, world_size=3, run=value),
        )
    except leasehold.Error as error:
        rig.say(f"{type(error).__name__}: {error}")


def main():
    addresses = rig.up(3, 64)
    old, new = (
        [rig.role("trainer", addresses, value, rank) for rank in range(3)] for value in (1, 2)
    )
    [rig.ready(each) for each in old + new]
    rig.tell(old[0]), rig.tell(old[1])
    time.sleep(1)
    for each in old if rig.CONTROL else (old[0], old[2]):
        each.kill()
    answer = rig.hear(old[1], 25)
    rig.say(
        "A's rank 1, 25 s after the deaths:",
        "still waiting" if answer is None else answer or "killed",
    )
    rig.tell(new[0]), rig.tell(new[2])
    time.sleep(1)
    rig.tell(new[1])
    rig.say("B's ranks:", [rig.hear(each, 10) or "still waiting" for each in new])
    got = weights.fetch(leasehold.Client(addresses), "policy").state["w"]
    foreign = int((got != 2.0).sum())
    return answer is not None and foreign == 0, (
        f"the survivor {'still waited' if answer is None else 'had ended'} after 25 s; "
        f"{foreign} of 3000 elements of the new run's set are the dead run's"
    )


rig.run(main, {"trainer": trainer})
