"""If rank 0 takes `timeout` + 20 s longer to write than rank 1, both wait for ever.

Rank 0's put waits for room (`wait=60`), which comes after 25 s; `timeout=2`. Rank 1's receipt
has run out by then, and as both ranks are alive neither ever gives up. With the default
`timeout` it takes 140 s.
--control frees the room after 10 s.
"""

import sys
import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def trainer(addresses, rank):
    c, rank = leasehold.Client(addresses), int(rank)
    state = {f"stage{rank}": np.ones(1000 if rank else 24 * rig.MiB, np.uint8)}
    rig.say("ready")
    sys.stdin.readline()
    try:
        version = weights.publish(
            c, "policy", state, step=1, rank=rank, world_size=2, run="run", timeout=2, wait=60
        )
        rig.say("published", version)
    except leasehold.Error as error:
        rig.say(f"{type(error).__name__}: {error}")


def main():
    addresses = rig.Node(64, segment=None).address
    c = leasehold.Client(addresses)
    c.put_many({f"rollout/{i}": bytes(rig.MiB) for i in range(48)}, keep=True)
    ranks = [rig.role("trainer", addresses, rank) for rank in (0, 1)]
    [rig.ready(each) for each in ranks]
    [rig.tell(each) for each in ranks]
    time.sleep(10 if rig.CONTROL else 25)
    c.remove_prefix("rollout/")
    end = time.monotonic() + 45
    answers = [rig.hear(each, end - time.monotonic()) for each in ranks]
    rig.say("ranks:", answers)
    rig.say(
        f"{sum(each.size for each in c.scan('policy/.sets/')) >> 20} MiB of the 24 MiB "
        f"set are stored"
    )
    hung = answers.count(None)
    return hung == 0, f"{hung} of 2 ranks still in publish 45 s after there was room"


rig.run(main, {"trainer": trainer})
