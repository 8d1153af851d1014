"""One huge value holds up the small ones of its get_each, although no key should hold up another.

A consumer on the node's host asks for a value of 1 GiB and 2,000 of 100 bytes. The thread that gets
them all clears and fills the large buffer in one go, so most of the small values come only with
it. --control leaves the huge key out.
"""

# marks: open

import statistics
import time

from tests.bugs import rig

SMALL = [f"rollout/{number}" for number in range(2000)]


def times_of(client, keys):
    began = time.monotonic()
    return {keys[index]: time.monotonic() - began for index, _ in client.get_each(keys)}


def main():
    client = rig.Node(1400, threads=2).client()
    client.put_many(dict.fromkeys(SMALL, bytes(100)), keep=True)
    client.put("shard", bytes(1024 * rig.MiB), keep=True)
    alone = min(times_of(client, ["shard"])["shard"] for _ in range(2))
    rounds = [times_of(client, ["shard"] * (not rig.CONTROL) + SMALL) for _ in range(3)]
    small = min(statistics.median(each[key] for key in SMALL) for each in rounds)
    figure = f"the median small value took {small:.3f} s at best, and the huge alone {alone:.3f} s"
    return small < alone / 5, figure


rig.run(main)
