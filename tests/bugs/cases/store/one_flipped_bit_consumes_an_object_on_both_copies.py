"""One bit flips in the terms of `reads=2` objects, on one node. It logs that each is mended, but
has acted on the damaged value first, and the objects are gone.

The bit is in the count of reads, so an object goes at its first read, from the intact copy too.
--deadline: it is in the (empty) end of the ttl, and the first read misses. --extent: it is in an
extent's offset, and the read crashes the node, which then refuses its segment. --control: no flip.
"""

import mmap
import struct
import sys
import time

from tests.bugs import rig


def terms_of_live_objects(memory):
    def huge(size):
        return -(-size // (2 * rig.MiB)) * 2 * rig.MiB

    arena, slots, heap, log = struct.unpack_from("<4Q", memory, 16)
    tables = huge(huge(128 * rig.KiB + 32 * log * 16) + arena)
    for shard in range(32):
        at = tables + shard * slots * 64
        while memory[at + 61] & 0x80:
            record, key_size = struct.unpack_from("<4xI48xH", memory, at)
            if memory[at + 61] & 0x3F == 2:
                start = tables + 32 * slots * 64 + shard * heap + 4 * record
                yield start + ((key_size & 0x7FF) + 3) // 4 * 4
            at += 64


k = rig.Cluster(3, 32, **rig.LEAN)
node, stored = k.nodes[0], {f"key/{i}": rig.value(f"key/{i}") for i in range(60)}
k.c.put_many(stored, reads=2)
byte, mask = (12, 1) if "--deadline" in sys.argv else (39, 8) if "--extent" in sys.argv else (4, 1)
with open(node.segment, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
    for terms in terms_of_live_objects(memory):
        memory[terms + byte] ^= 0 if rig.CONTROL else mask
first = rig.tally(k.client(timeout=3, transport="tcp"), stored)
time.sleep(0.5)
mended, code = node.logged().count("is mended"), node.process.poll()
if code is None:
    node.stop()  # What follows is the other copy's answer.
else:
    node.start(wait=False).is_ready(3)
    rig.say(node.tail(1))
second = rig.tally(k.client(timeout=3, transport="tcp"), stored)
rig.verdict(
    code or first["right"] + second["right"] < 2 * len(stored),
    f"first reads {dict(first)}, second {dict(second)}; {mended} mended; exit code {code}",
)
