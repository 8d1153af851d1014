"""The median machine's counters, and the nodes taken out, for each 10 s.

timeline.py FOLDER START, where the folder has each machine's results in one of its own.
"""

import gzip
import json
import re
import statistics
import sys
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

RATES = {"ActiveOpens": "dials/s", "OutSegs": "segments/s", "RetransSegs": "resent/s"}


def read_counters(folder: Path, start: float) -> dict[int, list[list[float]]]:
    """Gives a row for each machine in each period."""
    periods = defaultdict(list)
    for path in folder.glob("*/watch.jsonl"):
        lines = map(json.loads, path.read_text().splitlines())
        last = {int(row["time"] - start) // 10: row for row in lines}
        for period in last.keys() & {each + 1 for each in last}:
            grown = {name: count - last[period - 1][name] for name, count in last[period].items()}
            rates = [grown[name] / grown["time"] for name in RATES]
            idle = 100 * grown["idle"] / grown["ticks"]
            periods[period].append([*rates, idle, last[period]["files"]])
    return periods


def count_taken_out(folder: Path, start: float) -> Counter[int]:
    taken_out: Counter[int] = Counter()
    with gzip.open(min(folder.glob("*/node.log.gz")), "rt") as lines:
        for line in lines:
            if re.search(r"epoch \d+.* is down", line) and "no chain" not in line:
                at = datetime.fromisoformat(line.split()[0]).timestamp()
                taken_out[int(at - start) // 10] += 1
    return taken_out


def main() -> None:
    folder, start = Path(sys.argv[1]), float(sys.argv[2])
    taken_out = count_taken_out(folder, start)
    print("second", *RATES.values(), "idle %", "files", "most files", "taken out", sep="\t")
    for period, rows in sorted(read_counters(folder, start).items()):
        medians = [round(statistics.median(column)) for column in zip(*rows, strict=True)]
        print(10 * period, *medians, max(row[-1] for row in rows), taken_out[period], sep="\t")


if __name__ == "__main__":
    main()
