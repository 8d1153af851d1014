"""Prints a row for each step: python -m bench.scale [STEP...]

The cluster is first formed and filled. CPU seconds are those of the nodes and of commands and
crowds. It runs in namespaces of its own, so it needs root or user namespaces.
"""

import argparse
import os
import resource
import sys
import tempfile
import time
from pathlib import Path

from .fleet import Fleet
from .steps import STEPS

_USUAL = "stat idle kill stop start check terminate start check crowd"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("steps", nargs="*", metavar="STEP", help=", ".join(STEPS))
    parser.add_argument("--leasehold", default="build/leasehold")
    parser.add_argument("--nodes", type=int, default=256)
    parser.add_argument("--flags", default="--memory=8MiB --threads=1 --fetch-threads=1")
    parser.add_argument("--clients", type=int, default=12_800, help="each has a thread")
    parser.add_argument("--at-once", type=int, default=1024, help="clients in their first calls")
    parser.add_argument("--etcd-mbit", type=int, default=100, help="its link in slow_start")
    parser.add_argument("--storm-mbit", type=int, default=40, help="the link in storm")
    parser.add_argument("--limit", type=float, default=60, help="seconds for a start or a stop")
    parser.add_argument("--logs", type=Path, default=Path("build/scale"))
    args = parser.parse_args()
    if unknown := set(args.steps) - set(STEPS):
        parser.error(f"there is no step {unknown.pop()}")
    if os.getpid() != 1:
        os.environ["PATH"] += os.pathsep + "/usr/sbin"
        unshare = "unshare --map-root-user --net --pid --kill-child --mount-proc"
        script = 'ip link set lo up && mount -t tmpfs none /dev/shm && exec "$0" "$@"'
        os.execvp("unshare", [*unshare.split(), "sh", "-c", script, *sys.orig_argv])
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    args.logs.mkdir(parents=True, exist_ok=True)
    fleet = Fleet(args.leasehold, Path(tempfile.mkdtemp(dir="/dev/shm")), args.logs)
    print("| Step | Seconds |", " | ".join(fleet.counters()), "| Seen |")
    print("|---|--:|" + "--:|" * len(fleet.counters()) + "---|")
    for name in ["form", "fill", *(args.steps or _USUAL.split())]:
        before, began = fleet.counters(), time.monotonic()
        seen = STEPS[name](fleet, args)
        took = time.monotonic() - began
        costs = [took, *(value - before[figure] for figure, value in fleet.counters().items())]
        cells = (f"{cost:,}" if isinstance(cost, int) else f"{cost:,.1f}" for cost in costs)
        print(f"| {name} | {' | '.join(cells)} | {seen} |", flush=True)


if __name__ == "__main__":
    main()
