"""A stream takes far more than 256 MiB beyond the tensor in hand, if only part of a model trains.

A model of 1.25 GiB has 20 tensors of 64 MiB. One is trained: an eighth of its elements change
in each of 60 steps, published with `deltas=64`. A sampler then streams the set.
--control spreads as many changes over all 20 tensors.
"""

# marks: open

import threading
import time
from pathlib import Path

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

TENSOR = 64


def private_mib():
    return int(Path("/proc/self/status").read_text().split("RssAnon:")[1].split()[0]) >> 10


def sampler(address):
    c, peak = leasehold.Client(address), [0]

    def watch():
        while True:
            peak[0] = max(peak[0], private_mib())
            time.sleep(0.002)

    c.contains("policy")
    before = private_mib()
    threading.Thread(target=watch, daemon=True).start()
    with weights.stream(c, "policy") as new:
        for pair in new:
            del pair
    rig.say(peak[0] - before - TENSOR)


def main():
    node, random = rig.Node(2800, segment=None), np.random.default_rng(0)
    state = {f"layer{i}": np.full(TENSOR << 19, i, np.uint16) for i in range(20)}
    c = node.client()
    trained, every = ([*state], 160) if rig.CONTROL else ([*state][-1:], 8)
    for step in range(61):
        for name in trained:
            some = state[name][step % every :: every]
            some += random.integers(1, 1 << 10, len(some), np.uint16)
        weights.publish(c, "policy", state, step=step, deltas=64)
    extra = int(rig.hear(rig.role("sampler", node.address), 60))
    return extra <= 256, f"the stream took {extra} MiB beyond its tensor of {TENSOR} MiB"


rig.run(main, {"sampler": sampler})
