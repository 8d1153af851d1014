"""Changes the switches of base/trial.h in random order, beside a closed loop that is running.

Usage: trials.py SECONDS VARIANT...   Each is compared with no switch, in the same round.
"""

import mmap
import os
import random
import statistics
import struct
import sys
import time


def place(name: str) -> int:
    number = 0
    for each in name.encode():
        number = (number * 31 + each) % 2**32
    return number % 1021 * 128


cells = mmap.mmap(os.open(os.environ["LH_TRIALS"], os.O_RDWR), 0)


def rate(variant: str) -> float:
    settings = [each.partition("=") for each in variant.split(",")]
    for name, _, value in settings:
        struct.pack_into("q", cells, place(name), int(value or 1) + 1)
    time.sleep(0.02)
    before, began = struct.unpack_from("q", cells, place("done"))[0], time.monotonic()
    time.sleep(0.06)
    done = struct.unpack_from("q", cells, place("done"))[0] - before
    for name, _, _ in settings:
        struct.pack_into("q", cells, place(name), 0)
    return float(done / (time.monotonic() - began))


variants, rounds = ["none", *sys.argv[2:]], []
end = time.monotonic() + float(sys.argv[1])
while time.monotonic() < end:
    rounds.append({each: rate(each) for each in random.sample(variants, len(variants))})
print("none", round(statistics.median(each["none"] for each in rounds)))
for variant in variants[1:]:
    gains = [100 * (each[variant] / each["none"] - 1) for each in rounds]
    error = statistics.stdev(gains) / len(gains) ** 0.5
    print(f"{variant} {statistics.median(gains):+.1f}% ±{error:.1f}")
