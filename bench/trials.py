"""Alternates settings of base/trial.h within one run of `relay`, and compares them in pairs.

Usage: trials.py BASE VARIANT... -- BENCH_OPTIONS. Each setting is "-" or "a=1,b=2".
"""

import json
import mmap
import os
import random
import statistics
import struct
import subprocess
import sys
import tempfile
import time

CELLS = 1021
COUNTERS = ("puts", "reads", "wait", "late", "rwait")
PHASE = float(os.environ.get("PHASE", "0.1"))
EACH = float(os.environ.get("EACH", "5"))


def place(name: str) -> int:
    value = 0
    for letter in name:
        value = (value * 31 + ord(letter)) % 2**32
    return value % CELLS * 128


def sample(table: mmap.mmap) -> list[float]:
    with open("/proc/stat") as stat:
        ticks = [int(word) for word in stat.readline().split()[1:]]
    busy = sum(ticks[:3] + ticks[5:7]) * 1e4
    return [*(struct.unpack_from("q", table, place(name))[0] for name in COUNTERS), busy]


def rates(table: mmap.mmap, names: set[str], setting: str) -> list[float]:
    values = dict(each.split("=") for each in setting.split(",") if each != "-")
    for name in names:
        struct.pack_into("q", table, place(name), int(values.get(name, -1)) + 1)
    time.sleep(PHASE * 0.15)
    began, before = time.time(), sample(table)
    time.sleep(PHASE * 0.85)
    return [(b - a) / (time.time() - began) for a, b in zip(before, sample(table), strict=True)]


def main() -> None:
    split = sys.argv.index("--")
    base, variants = sys.argv[1], ["-", *sys.argv[2:split]]
    names = {each.split("=")[0] for each in ",".join([base, *variants]).split(",")} - {"-"}
    seconds = EACH * len(variants)
    with tempfile.NamedTemporaryFile() as file:
        file.truncate(CELLS * 128)
        table = mmap.mmap(file.fileno(), 0)
        command = ["build/leasehold", "bench", "relay", "--json", "--warmup", "1s", "--duration"]
        command += [f"{seconds + 2:.0f}s", *sys.argv[split + 1 :]]
        env = {**os.environ, "LH_TRIALS": file.name}
        bench = subprocess.Popen(command, env=env, stdout=subprocess.PIPE)
        while rates(table, names, base)[1] == 0 and bench.poll() is None:
            pass
        time.sleep(2)
        rows: dict[str, list[list[float]]] = {variant: [] for variant in variants}
        for _ in range(int(seconds / PHASE / len(variants)) - 1):
            for variant in random.sample(variants, len(variants)):
                rows[variant].append(rates(table, names, f"{base},{variant}"))
        figures = json.loads(bench.communicate()[0])["rows"][-1]["figures"]
    print("lost, wrong, failed:", [figures[name] for name in ("lost", "wrong", "failed")])
    for variant, own in rows.items():
        puts, reads, wait, late, read_wait, busy = map(statistics.mean, zip(*own, strict=True))
        gains = [sum(a[:2]) / (sum(b[:2]) + 1) - 1 for a, b in zip(own, rows["-"], strict=True)]
        error = statistics.stdev(gains) / len(gains) ** 0.5
        print(
            f"{variant[:32]} {puts / 1e3:.0f}k {statistics.median(gains):+.1%}~{error:.1%}",
            f"cpu {2.5 * busy / (puts + reads):.1f} wait {wait / puts / 1e3:.2f}",
            f"late {late / puts:.2%} read {read_wait / reads / 1e3:.1f}",
        )


main()
