"""Prints the counters of base/trial.h, clears every cell, and sets the switches NAME=VALUE..."""

import os
import struct
import sys


def place(name: str) -> int:
    number = 0
    for each in name.encode():
        number = (number * 31 + each) % 2**32
    return number % 1021 * 128


file = os.open(os.environ["LH_TRIALS"], os.O_RDWR | os.O_CREAT)
cells = bytearray(1021 * 128)
old = os.pread(file, len(cells), 0) or cells
names = "puts full_home empty_home full_away empty_away wants offers notices".split()
puts, *counts = (struct.unpack_from("q", old, place(name))[0] for name in names)
if puts:
    print("   ", *(f"{name} {count / puts:.2f}" for name, count in zip(names[1:], counts, strict=True)))
for name, _, value in (each.partition("=") for each in sys.argv[1:]):
    struct.pack_into("q", cells, place(name), int(value or 1) + 1)
os.pwrite(file, cells, 0)
