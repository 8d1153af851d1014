"""A rank dies in `publish`, and the others take far over 20 s to raise, if one of them is slow.

Three ranks publish iterators. Rank 2 is killed in its own. Rank 1's takes 50 s, a tensor a second.
Rank 0 has finished, but looks only at rank 1 until that is done, and rank 1 writes on to its end.
--control makes rank 1 quick.
"""

# marks: open

import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def rank_main(address, rank):
    def pairs():
        rig.say("ready")
        for i in range(50):
            yield f"{rank}.{i}", np.zeros(8)
            time.sleep(rank == "2" or (rank == "1" and not rig.CONTROL))

    c = leasehold.Client(address)
    try:
        rig.say(
            weights.publish(c, "policy", pairs(), step=1, rank=int(rank), world_size=3, run="1")
        )
    except leasehold.Unavailable:
        rig.say("Unavailable")


def main():
    address = rig.Node(64, segment=None).address
    ranks = [rig.role("rank", address, rank) for rank in range(3)]
    for each in ranks:
        rig.ready(each)
    ranks[2].kill()
    began = time.monotonic()
    said = rig.hear(ranks[0], 80)
    taken = time.monotonic() - began
    return said == "Unavailable" and taken < 25, f"rank 0 said {said} {taken:.0f} s after the kill"


rig.run(main, {"rank": rank_main})
