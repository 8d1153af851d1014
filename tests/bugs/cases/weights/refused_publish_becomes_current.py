"""With the object table all but full, `publish` raises Full ("nothing was stored"), yet samplers
get its set.

A node with --max-objects 4096 holds a set of step 1 and is filled with kept rollouts. With each
of 120 numbers of free slots, step 2 is published, and then fetched. After Full, a fetch must
give step 1. --control fills the node's memory instead of its table.
"""

import itertools

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def main():
    refused, shown = 0, []
    for free in range(40, 160):
        c = leasehold.Client(
            rig.Node(1, segment=None).address
            if rig.CONTROL
            else rig.Node(16, max_objects="4096", segment=None).address
        )
        weights.publish(c, "policy", np.full(100, 1), step=1)
        c.remove_prefix("policy/.after/")  # It would run out by itself in 2.5 s.
        stored = []
        for first in itertools.count(0, 500):
            keys = [f"rollout/{first + i}" for i in range(500)]
            results = c.put_many(dict.fromkeys(keys, bytes(64)), keep=True, return_exceptions=True)
            stored += (
                new := [
                    key
                    for key, result in zip(keys, results, strict=False)
                    if not isinstance(result, leasehold.Error)
                ]
            )
            if not new:
                break
        c.remove_many(stored[: free // 16 if rig.CONTROL else free])
        try:
            weights.publish(c, "policy", np.full(100, 2), step=2)
        except leasehold.Unavailable:
            pass  # In doubt, so its set may become current.
        except leasehold.Full as error:
            refused += 1
            if weights.fetch(c, "policy").step != 1:
                shown.append(free)
                rig.say(f"{free} free: Full: {error}")
    if not refused:
        raise RuntimeError("no publish was refused")
    return (
        not shown,
        f"{len(shown)} of {refused} publishes that raised Full were then fetched as the "
        f"current set",
    )


rig.run(main)
