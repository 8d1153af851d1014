"""One bit of one copy of a kept value flips (in the segment file), and a node is drained. The
repair takes the damage for an eviction, the intact copy retires, and the key is a plain miss,
with no loss counted. --control: no flip.
"""

import mmap
import os

from tests.bugs import rig

k = rig.Cluster(3, 32)
expected = {f"k{i}": (f"<value {i:04}>".encode() * 100) for i in range(300)}
k.c.put_many(expected, keep=True)


def places(node):
    with open(node.segment, "r+b") as file:
        memory = mmap.mmap(file.fileno(), 0)
    found, at, data_end = {}, 0, 0
    with open(node.segment, "rb") as file:  # Only the parts that have pages.
        try:
            while True:
                at = os.lseek(file.fileno(), data_end, os.SEEK_DATA)
                data_end = os.lseek(file.fileno(), at, os.SEEK_HOLE)
                while (at := memory.find(b"<value ", at, data_end)) >= 0:
                    key = f"k{int(memory[at + 7 : at + 11])}"
                    if memory[at : at + 1200] == expected[key]:
                        found[key] = at
                    at += 12
        except OSError:
            return memory, found


leaving, (memory, on_other) = k.nodes[0], places(k.nodes[1])
flipped = sorted(set(places(leaving)[1]) & set(on_other))
if not flipped:
    rig.setup_failed("the two nodes share no key")
for key in [] if rig.CONTROL else flipped:
    memory[on_other[key] + 500] ^= 1
rig.say(
    f"{len(flipped)} keys have their intact copy on the node to drain; before:",
    rig.tally(k.client(timeout=3), expected),
)
drain = k.cli("drain", leaving.address)
rig.say("drain exits with", drain.returncode, drain.stdout.strip(), k.brief())
after = rig.tally(k.client(timeout=3), expected)
rig.say(
    "after:",
    after,
    "| warnings:",
    [
        line
        for n in k.nodes
        for line in n.logged().splitlines()
        if "damag" in line or "LOST" in line
    ][:3],
)
rig.verdict(
    after.get("missing"),
    f"{after.get('missing', 0)} of {len(flipped)} kept keys with an intact copy are misses; "
    f"lost_partitions is {k.view()['lost_partitions']}",
)
