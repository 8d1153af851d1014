"""A rollback by `load(replace=True)` succeeds, and the weights that it restored have lost shards.

One trainer publishes with `deltas`, saves its job, and goes on. A later publish returns, and leaves
a thread to store a new base over a link of 200 Mbit/s. The trainer publishes no more, and loads its
save. The thread then frees the old base's shards by their keys, which are those just restored.
--control waits until that thread is done before it loads.
"""

# marks: open

import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

BYTES_A_SECOND = 25e6


def trial(node, link, prefix):
    c, folder, name = (
        leasehold.Client(link.address, transport="tcp"),
        rig.folder(),
        f"{prefix}policy",
    )
    state = {"w": np.random.default_rng(0).integers(0, 1 << 16, 16 << 20, np.uint16)}
    saved = state["w"].copy()
    weights.publish(c, name, state, step=0, deltas=2)
    c.save(prefix, folder)
    for step in 1, 2, 3:  # A new base is due after the third.
        state["w"][step::50] += 1
        weights.publish(c, name, state, step=step, deltas=2)
    time.sleep(5 if rig.CONTROL else 0.8)
    c.load(folder, replace=True)
    time.sleep(1)
    try:
        new = weights.fetch(node.client(), name)
    except leasehold.Unavailable as error:
        return str(error)
    return "ok" if new and np.array_equal(new.state["w"], saved) else "other weights"


def main():
    address = rig.free_address()
    link = rig.Proxy(address)
    node, free_at = rig.Node(512, listen=address, advertise=link.address, segment=None), [0.0]

    def pace(data):
        free_at[0] = max(free_at[0], time.monotonic()) + len(data) / BYTES_A_SECOND
        time.sleep(max(free_at[0] - time.monotonic(), 0))

    link.on_request = pace
    outcomes = [trial(node, link, f"job{i}/") for i in range(4)]
    lost = [each for each in outcomes if each != "ok"]
    return not lost, f"{len(lost)} of 4 loads that succeeded left no weights to fetch: {lost[:1]}"


rig.run(main)
