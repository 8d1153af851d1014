"""Sets the switches of base/trial.h to NAME=VALUE..., and the others to their usual values."""

import os
import struct
import sys

cells = bytearray(1021 * 128)
for name, _, value in (each.partition("=") for each in sys.argv[1:]):
    number = 0
    for each in name.encode():
        number = (number * 31 + each) % 2**32
    struct.pack_into("q", cells, number % 1021 * 128, int(value or 1) + 1)
os.pwrite(os.open(os.environ["LH_TRIALS"], os.O_RDWR | os.O_CREAT), cells, 0)
