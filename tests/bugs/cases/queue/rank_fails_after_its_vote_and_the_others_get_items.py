"""Ranks take together, with a `count` above `at_least`. One raises as it takes the rest, after the
vote, and the other is given a batch all the same, so it goes on to its step alone.

One node, two ranks, no fault. One item is too large for the first rank's memory.
--control: `at_least` is the `count`, so that the failure comes before the vote.
"""

# marks: open

import resource
import sys

import leasehold
from tests.bugs import rig
from tests.bugs.rig import MiB

AT_LEAST = 2 if rig.CONTROL else 1


def rank(address, spare_mib):
    def gather(vote):
        rig.say(vote)
        return [word == "True" for word in sys.stdin.readline().split()]

    q = leasehold.Client(address, transport="tcp").queue("job/rollouts")
    q.client.queue("warm-up").take()
    with open("/proc/self/statm") as file:
        used = int(file.read().split()[0]) * resource.getpagesize()
    resource.setrlimit(resource.RLIMIT_AS, (used + int(spare_mib) * MiB, -1))
    try:
        rig.say(len(q.take(2, at_least=AT_LEAST, wait=5, group=gather)))
    except MemoryError:
        rig.say("raised")


def main():
    node = rig.Node(600)
    q = node.client().queue("job/rollouts")
    for size in [1] * (3 - AT_LEAST) + [500 * MiB, 1, 1]:
        q.put(bytes(size))
    ranks, votes, got = [], [], []
    for spare_mib in 250, 4000:
        ranks.append(rig.role("rank", node.address, spare_mib))
        votes.append(rig.hear(ranks[-1], 30))
    for each in ranks:
        rig.tell(each, " ".join(votes))
        got.append(rig.hear(each, 30))
    agree = len({each in ("raised", "0") for each in got}) == 1
    return agree, f"the ranks voted {votes}, and their takes gave {got}"


rig.run(main, {"rank": rank})
