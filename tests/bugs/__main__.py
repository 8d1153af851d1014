"""Runs the cases side by side, packed by their declared cores, each in namespaces of its own."""

import argparse
import os
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from bench.python import offline

from .exits import Exit
from .marks import all_cases

ROOT = Path(__file__).resolve().parents[2]
POOL_CORES, SECONDS_EACH = 4, 400
# Cases whose name begins with one of these run under that interpreter.
PYTHONS = {
    "py310": "build/python-3.10/bin/python",
    "py313": "build/python-3.14/bin/python",
    "py314": "build/python-3.14/bin/python",
}
PREPARE = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"'


@dataclass
class Result:
    case: str
    outcome: str
    output: str


class Pools:
    """The caller's cores, in fours. A case reserves its share of a pool, and runs on all of it."""

    def __init__(self):
        cores = sorted(os.sched_getaffinity(0))
        firsts = range(0, max(len(cores) - POOL_CORES, 0) + 1, POOL_CORES)
        pools = [tuple(cores[first : first + POOL_CORES]) for first in firsts]
        self.free = {pool: len(pool) for pool in pools}
        self.changed = threading.Condition()

    @contextmanager
    def reserve(self, cores):
        if cores > POOL_CORES:
            yield os.sched_getaffinity(0)
            return
        share = min(cores, *map(len, self.free))
        with self.changed:
            self.changed.wait_for(lambda: max(self.free.values()) >= share)
            pool = max(self.free, key=self.free.get)
            self.free[pool] -= share
        try:
            yield pool
        finally:
            with self.changed:
                self.free[pool] += share
                self.changed.notify_all()


def command_for(case, flags, cores):
    python = PYTHONS.get(case.split("/")[1].split("_")[0], sys.executable)
    command = [python, "-m", f"tests.bugs.cases.{case.replace('/', '.')}", *flags]
    if case.startswith("transfer_queue/"):
        command = offline.isolated(command)
    namespaces = ["--net", "--pid", "--mount-proc", "--kill-child"]
    namespaces += ["--map-root-user"] if os.geteuid() else []
    limit = ["timeout", "--signal=KILL", str(SECONDS_EACH)]
    prepared = ["sh", "-c", PREPARE, "sh", *limit, *command]
    return ["taskset", "-c", ",".join(map(str, cores)), "unshare", *namespaces, *prepared]


def environment():
    kept = {k: v for k, v in os.environ.items() if not k.startswith(("LEASEHOLD_", "ETCD"))}
    return kept | {"LEASEHOLD_AGENT": "", "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}


def judge(case, code, has_marks):
    is_open = has_marks and case.open
    if code == Exit.PASSED:
        return "STALE MARK" if is_open and not case.racing else "passed"
    if code == Exit.BUG:
        return "open" if is_open else "FAILED"
    return "skipped" if code == Exit.NEEDS_ROOT else "ERROR"


def attempt(case, flags, cores):
    for _ in range(case.attempts):
        done = subprocess.run(
            command_for(case.name, flags, cores),
            cwd=ROOT,
            env=environment(),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            encoding="utf-8",
            errors="replace",
            check=False,
        )
        if done.returncode != Exit.MISSED_MOMENT:
            break
        print(f"missed  {case.name}: {done.stdout.strip().splitlines()[-1][:160]}", flush=True)
    return done


def run(case, flags, pools):
    with pools.reserve(case.cores) as cores:
        began = time.monotonic()
        done = attempt(case, flags, cores)
    outcome = judge(case, done.returncode, has_marks=not flags)
    last = (done.stdout.strip() or "it printed nothing").splitlines()[-1]
    print(f"{outcome:7} {case.name} ({time.monotonic() - began:.0f} s): {last[:160]}", flush=True)
    return Result(case.name, outcome, done.stdout)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other flags, such as --control, go to the cases."
    )
    parser.add_argument("words", nargs="*", help="run only the cases whose name has one of these")
    parser.add_argument("--verbose", action="store_true", help="show the output of every case")
    options, flags = parser.parse_known_args()
    cases = [c for c in all_cases() if any(word in c.name for word in options.words or [""])]
    pools = Pools()
    with ThreadPoolExecutor(sum(pools.free.values())) as threads:
        shared = [case for case in cases if case.cores <= POOL_CORES]
        shared.sort(key=lambda case: -case.cores)
        results = list(threads.map(lambda case: run(case, flags, pools), shared))
    results += [run(case, flags, pools) for case in cases if case not in shared]

    failed = [result for result in results if result.outcome.isupper()]
    for result in results if options.verbose else failed:
        print(f"\n== {result.outcome}: {result.case}", *result.output.splitlines()[-25:], sep="\n")
    counts = Counter(result.outcome for result in results)
    print(f"{counts['open']} cases showed an open bug, as expected")
    print(f"{counts['passed']} passed, {len(failed)} failed, {counts['skipped']} skipped")
    return 1 if failed or not results else 0


if __name__ == "__main__":
    sys.exit(main())
