"""Two trainers of two ranks publish one name at the same step, and a sampler gets half of each.

Trainer A's weights are all 1.0 and B's all 2.0. Both publish "policy" at steps 1, 2, ..., as an
old and a restarted job would, each rank after a little work of random length. A sampler fetches
all along.
--control runs the same trainers one after the other.
"""

import random
import sys
import threading
import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

STEPS = 10


def trainer(addresses, value, rank):
    c, rank = leasehold.Client(addresses), int(rank)
    state = {"w": weights.Shard(np.full(1000, float(value)), (2000,), (1000 * rank,))}
    rig.say("ready")
    for line in sys.stdin:
        time.sleep(random.uniform(0, 0.3))
        try:
            weights.publish(
                c, "policy", state, step=int(line), rank=rank, world_size=2, run=value, timeout=2
            )
            rig.say("ok")
        except leasehold.Error as error:
            rig.say(type(error).__name__)


def main():
    addresses = rig.up(3, 64)
    c = leasehold.Client(addresses)
    jobs = [[rig.role("trainer", addresses, value, rank) for rank in (0, 1)] for value in (1, 2)]
    [rig.ready(each) for job in jobs for each in job]
    seen, stop = {}, threading.Event()

    def sample():
        version = 0
        while not stop.is_set():
            if new := weights.fetch(c, "policy", newer_than=version, wait=0.2):
                version = new.version
                seen[version] = np.unique(new.state["w"]).tolist()

    sampler = threading.Thread(target=sample)
    sampler.start()
    try:
        for step in range(1, STEPS + 1):
            ends = []
            for together in jobs if rig.CONTROL else [jobs[0] + jobs[1]]:
                [rig.tell(each, step) for each in together]
                ends += [rig.hear(each, 30) for each in together]
            time.sleep(0.1)
            rig.say(
                f"step {step}: A0, A1, B0, B1 = {ends}; the last set holds {[*seen.values()][-1:]}"
            )
    finally:
        stop.set()
        sampler.join()
    mixed = sum(len(values) > 1 for values in seen.values())
    return mixed == 0, f"{mixed} of {len(seen)} fetched sets mix the two trainers' shards"


rig.run(main, {"trainer": trainer})
