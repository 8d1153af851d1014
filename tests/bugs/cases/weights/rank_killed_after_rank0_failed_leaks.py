"""Rank 0 fails, the launcher then kills rank 1, and rank 1's shards stay for ever. Nobody is
frozen.

Rank 0 gets Ctrl-C (any exception does) while rank 1 is writing. As torchrun would, the script
ends rank 1 with SIGTERM once rank 0 has raised and some more has been written. Neither the next
publish nor `weights.remove` frees those shards.
--control ends both ranks with SIGTERM at the same point.
"""

import signal
import sys
import time

import numpy as np

import leasehold
from leasehold import weights
from tests.bugs import rig


def trainer(addresses, rank):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    c, rank = leasehold.Client(addresses, transport="tcp"), int(rank)
    state = {f"stage{rank}": np.zeros(1536 * rig.MiB if rank else 1000, np.uint8)}
    rig.say("ready")
    sys.stdin.readline()
    try:
        rig.say(
            "published",
            weights.publish(c, "policy", state, step=1, rank=rank, world_size=2, run="run"),
        )
    except BaseException as error:
        rig.say(type(error).__name__)


def main():
    addresses = rig.Node(2048, segment=None).address
    c = leasehold.Client(addresses)

    def kept():
        return c.stats()[0]["kept_bytes"] >> 20

    ranks = [rig.role("trainer", addresses, rank) for rank in (0, 1)]
    [rig.ready(each) for each in ranks]
    [rig.tell(each) for each in ranks]
    end = time.monotonic() + 30
    while kept() < 32 and time.monotonic() < end:
        time.sleep(0.002)
    if not rig.CONTROL:
        ranks[0].send_signal(signal.SIGINT)
        answer = rig.hear(ranks[0], 30)
        if answer and answer.startswith("published"):
            rig.missed_moment("rank 0 had published")
        if answer != "KeyboardInterrupt":
            raise RuntimeError(f"rank 0: {answer}")
    time.sleep(0.1)
    if rig.hear(ranks[1], 0):
        rig.say("rank 1 had already ended")
    [each.terminate() for each in ranks]
    [each.wait() for each in ranks]
    time.sleep(4)
    for _ in range(2):
        weights.publish(c, "policy", {"w": np.ones(10)})
    weights.remove(c, "policy")
    left = [each for each in c.scan("policy/.sets/") if each.keep]
    return (
        not left,
        f"{len(left)} kept shards, {kept()} MiB, "
        f"are left after two more publishes and weights.remove",
    )


rig.run(main, {"trainer": trainer})
