"""The manual: "After `Full` it never does [become current]", and all ranks get one
outcome.

No fault. Four ranks publish into a node whose object table is nearly full of kept objects, with 120
numbers of free slots. No step at which a rank raised Full may then be fetched.
--control leaves plenty of room.
"""

import sys

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

RANKS = 4


def rank_main(rank):
    rank = int(rank)
    rig.say("ready")
    for line in sys.stdin:
        address, step = line.split()
        state = {"w": weights.Shard(np.full(8, int(step)), (8 * RANKS,), (8 * rank,))}
        seat = {"step": int(step), "rank": rank, "world_size": RANKS, "run": "r"}
        seat["timeout"] = 30 if step == "1" else 0.5  # Step 1 is the set-up.
        try:
            weights.publish(leasehold.Client(address), "policy", state, **seat)
            rig.say("ok")
        except leasehold.Error as error:
            rig.say(type(error).__name__)


def main():
    ranks, wrong, refused = [rig.role("rank", rank) for rank in range(RANKS)], [], 0
    for rank in ranks:
        rig.ready(rank)

    def publish(address, step):
        for rank in ranks:
            rig.tell(rank, f"{address} {step}")
        return [rig.hear(rank, 60) for rank in ranks]

    for free in range(40, 160):
        node = rig.Node(16, segment=None, max_objects=4096)
        client, stored = node.client(), []
        if {*publish(node.address, 1)} != {"ok"}:
            rig.setup_failed("step 1 was not published")
        for first in range(0, 500 if rig.CONTROL else 200000, 500):
            keys = [f"rollout/{first + i}" for i in range(500)]
            results = client.put_many(dict.fromkeys(keys, b"x"), keep=True, return_exceptions=True)
            stored += [key for key, r in zip(keys, results, strict=True) if isinstance(r, int)]
            if not any(isinstance(each, int) for each in results):
                break
        client.remove_many(stored[:free])
        outcomes = publish(node.address, 2)
        refused += "Full" in outcomes
        if "Full" in outcomes and weights.fetch(client, "policy").step == 2:
            wrong.append(free)
            rig.say(f"{free} free slots: the ranks got {outcomes}, and samplers get their set")
        node.lose()
        if len(wrong) == 3:
            break
    return not wrong, f"{len(wrong)} of {refused} publishes that raised Full were then fetched"


rig.run(main, {"rank": rank_main})
