"""Prints this machine's counters every 2 s, for timeline.py: watch.py END PID_FILE."""

import contextlib
import json
import os
import sys
import time
from pathlib import Path


def counters(pid_file: Path) -> dict[str, float]:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    tcp = dict(zip(*(line.split() for line in lines if line.startswith("Tcp:")), strict=True))
    ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
    found = {"time": round(time.time(), 1), "idle": ticks[3], "ticks": sum(ticks), "files": 0}
    found |= {name: int(tcp[name]) for name in ("ActiveOpens", "OutSegs", "RetransSegs")}
    with contextlib.suppress(OSError):  # The node may be down.
        found["files"] = len(os.listdir(f"/proc/{pid_file.read_text().strip()}/fd"))
    return found


if __name__ == "__main__":
    while time.time() < float(sys.argv[1]):
        print(json.dumps(counters(Path(sys.argv[2]))), flush=True)
        time.sleep(2)
