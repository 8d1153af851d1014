"""With `deltas`, the next publish does not first free a dead publisher's shards, and is Full.

A node has room for two sets and a half. A second publisher is killed as it writes. 5 s later the
trainer publishes a step in which all has changed. It uses its whole `wait`, and fails.
--control publishes without deltas.
"""

# marks: open

import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig

SIZE = 40 * rig.MiB


def rival(address):
    def pairs():
        yield "w", np.zeros(SIZE, np.uint8)
        rig.say("ready")
        input()

    weights.publish(leasehold.Client(address), "policy", pairs())


def main():
    node = rig.Node(100, segment=None)
    c, options = node.client(), {"deltas": 0 if rig.CONTROL else 8, "wait": 10}
    weights.publish(c, "policy", {"w": np.full(SIZE, 1, np.uint8)}, **options)
    rig.ready(other := rig.role("rival", node.address))
    other.kill()
    time.sleep(5)
    began = time.monotonic()
    try:
        weights.publish(c, "policy", {"w": np.full(SIZE, 2, np.uint8)}, **options)
    except leasehold.Full as error:
        return False, f"Full after {time.monotonic() - began:.0f} s: {error}"
    return True, "it was published"


rig.run(main, {"rival": rival})
