"""In a healthy cluster a sampler gets no weights at all if the trainer publishes faster than the
sampler plans.

A trainer of eight ranks publishes 100 small tensors (400 KB) after each step of 50 ms. The
sampler fetches them in a background thread while its main thread runs Python, as an environment
does. `fetch` leases nothing until Python has planned the read; by then the set has been freed,
so it plans again, 100 times, and raises Unavailable. A fetch of over 8 s also counts. --control
has steps of 5 s.
"""

import itertools
import threading
import time

import torch

import leasehold
from leasehold import weights
from tests.bugs import rig

RANKS = 8


def model():
    return {f"layers.{i}.weight": torch.ones(32, 32) for i in range(100)}


def trainer(addresses, rank):
    c, rank, rows = leasehold.Client(addresses), int(rank), 32 // RANKS
    state = {
        name: weights.Shard(whole[:rows], whole.shape, (rows * rank, 0))
        for name, whole in model().items()
    }
    for step in itertools.count():
        weights.publish(c, "policy", state, step=step, rank=rank, world_size=RANKS, run="run")
        if step == 0:
            rig.say("ready")
        time.sleep(5 if rig.CONTROL else 0.05)


def main():
    addresses = rig.up(3, 64)
    c, into, outcomes = leasehold.Client(addresses), model(), []
    [rig.ready(each) for each in [rig.role("trainer", addresses, rank) for rank in range(RANKS)]]
    end = time.monotonic() + 30

    def refresh():
        while time.monotonic() < end and not any(isinstance(each, str) for each, _ in outcomes):
            began = time.monotonic()
            try:
                outcome = weights.fetch(c, "policy", into=into).step
            except leasehold.Unavailable as error:
                outcome = str(error)
            outcomes.append((outcome, round(time.monotonic() - began, 1)))
            time.sleep(0.5)

    thread = threading.Thread(target=refresh)
    thread.start()
    while thread.is_alive():
        sum(i * i for i in range(1000))  # The environment.
    rig.say(outcomes[:8])
    failed = sum(isinstance(outcome, str) for outcome, _ in outcomes)
    longest = max(seconds for _, seconds in outcomes)
    return (
        failed == 0 and longest < 8,
        f"{failed} of {len(outcomes)} fetches raised Unavailable; the longest took {longest} s",
    )


rig.run(main, {"trainer": trainer})
