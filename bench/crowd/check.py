"""Judges the records of client.py, and prints the calls of each 10 s.

check.py FOLDER PROCESSES START. It fails if a promise was broken.
"""

import bisect
import gzip
import json
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path
from typing import Any

SKEW = 0.3  # Seconds by which the machines' clocks may differ.

Rows = dict[str, list[tuple[Any, ...]]]  # By kind. Each begins with the number of its client.


def read_rows(folder: Path) -> Rows:
    rows: Rows = defaultdict(list)
    for path in folder.rglob("[0-9]*.gz"):
        with gzip.open(path, "rt") as lines:
            for kind, *rest in map(json.loads, lines):
                rows[kind].append((int(path.stem), *rest))
    return rows


def check_registers(rows: Rows, wrong: Counter[str]) -> None:
    acknowledged, begun = defaultdict(list), {}
    for who, number, began, ended, ok in rows["put"]:
        begun[who, number] = began
        if ok:
            acknowledged[who].append((ended, number))
    for who, owner, seen, began, ended in rows["get"]:
        at = bisect.bisect(acknowledged[owner], (began - (0 if who == owner else SKEW),))
        wrong["stale read"] += bool(at and acknowledged[owner][at - 1][1] > seen)
        wrong["read of the future"] += bool(seen and begun.get((owner, seen), 0) > ended + SKEW)


def check_items(rows: Rows, wrong: Counter[str]) -> None:
    done = defaultdict(list)
    for _, owner, number, result in rows["done"]:
        done[owner, number].append(result)
    wrong["item done twice"] = sum(results.count(1) > 1 for results in done.values())
    stored = {(who, number) for who, number, ok in rows["item"] if ok}
    wrong["item never delivered"] = len(stored - done.keys())
    wrong["value had twice"] = sum(n > 1 for n in Counter(row[1:] for row in rows["had"]).values())


def check_listings(rows: Rows, processes: int, wrong: Counter[str]) -> None:
    holds: dict[int, set[str]] = defaultdict(set)
    doubts: dict[int, set[str]] = defaultdict(set)
    for who, kept, doubtful in rows["holds"]:
        holds[who // processes] |= set(kept)
        doubts[who // processes] |= set(doubtful)
    for who, keys in rows["listed"]:
        machine = who // processes
        wrong["kept key not listed"] += len(holds[machine] - set(keys))
        wrong["key given to no one"] += len(set(keys) - holds[machine] - doubts[machine])


def spread(seconds: Iterable[float]) -> str:
    ordered = sorted(seconds)
    shares = (0.5, 0.9, 0.99, 1) if ordered else ()
    return " ".join(f"{ordered[int(share * (len(ordered) - 1))]:.3f}" for share in shares) or "-"


def print_calls(rows: Rows, start: float) -> None:
    def by_start(kind: str) -> Counter[int]:
        return Counter(int(row[2] - start) // 10 * 10 for row in rows[kind])

    print("Seconds are those of half, 90%, 99% and the last.")
    print("first answer:", spread(row[1][1] - start for row in rows["started"]))
    waits, failed, slow = defaultdict(list), by_start("error"), by_start("slow")
    for _, _, began, ended, _ in rows["put"]:
        waits[int(began - start) // 10 * 10].append(ended - began)
    for second in sorted(waits.keys() | failed.keys()):
        puts = f"{len(waits[second]):6} puts {spread(waits[second])}"
        print(f"{second:4} s: {puts}; over 1 s {slow[second]}; failed {failed[second]}")
    causes = [(row[1], row[4], row[5]) for row in rows["error"]]
    examples = dict(zip(causes, (row[6] for row in rows["error"]), strict=True))
    for cause, count in Counter(causes).most_common(20):
        print(count, cause, examples[cause])


def main() -> int:
    rows = read_rows(Path(sys.argv[1]))
    print({kind: len(each) for kind, each in rows.items()}, *rows["WRONG"][:20], sep="\n")
    wrong = Counter(row[1] for row in rows["WRONG"])
    check_registers(rows, wrong)
    check_items(rows, wrong)
    check_listings(rows, int(sys.argv[2]), wrong)
    print("broken promises:", dict(wrong))
    print_calls(rows, float(sys.argv[3]))
    return int(wrong.total() > 0 or not rows["put"])


if __name__ == "__main__":
    sys.exit(main())
