"""One bit flips in a kept object's record on its chain's last copy, and the node with the intact
copy is drained. If the bit is in the key, the key then misses, with nothing logged or counted.
--checksum: it is in the stored checksum. Repair then refuses the intact bytes, and logs that no
node has them. --control: no flip.
"""

import ctypes
import mmap
import os
import struct
import sys

from tests.bugs import rig


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return struct.pack("<I", crc ^ 0xFFFFFFFF)


def flip(node):
    flipped = end = 0
    with open(node.segment, "r+b") as file:
        memory = mmap.mmap(file.fileno(), 0)
        try:
            while True:  # Only the parts that have pages.
                start = os.lseek(file.fileno(), end, os.SEEK_DATA)
                end = os.lseek(file.fileno(), start, os.SEEK_HOLE)
                for key, value in stored.items():
                    if (at := memory.find(key.encode(), start, end)) < 0:
                        continue
                    if (checksum := memory.find(crc32c(value), at - 40, at + 60)) >= 0:
                        byte = checksum if "--checksum" in sys.argv else at + len(key) - 6
                        memory[byte] ^= 0 if rig.CONTROL else 1
                        flipped += 1
        except OSError:
            return flipped


k = rig.Cluster(3, 32, **rig.LEAN)
xxh3 = ctypes.CDLL("libxxhash.so.0").XXH3_64bits
xxh3.restype, xxh3.argtypes = ctypes.c_uint64, [ctypes.c_char_p, ctypes.c_size_t]
head, tail = k.chains()[xxh3(b"t", 1) % 4096]
stored = {f"{{t}}key{i:04}": f"<value {i}>".encode() * 20 for i in range(20)}
k.c.put_many(stored, keep=True)
if flip(tail) != len(stored):
    rig.setup_failed("the records were not found")
rig.say("before:", rig.tally(k.client(timeout=3), stored))
k.cli("drain", head.address).check_returncode()
counts = rig.tally(k.client(timeout=3), stored)
logged = sum("LOST" in line for n in k.nodes for line in n.logged().splitlines())
rig.verdict(
    counts["right"] < len(stored), f"after the drain: {dict(counts)}; {logged} losses logged"
)
