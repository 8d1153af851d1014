"""Runs the cases side by side, packed by their declared cores, each in namespaces of its own."""

import argparse
import os
import subprocess
import sys
import tempfile
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from bench.python import offline

from ..ci.pools import POOL_CORES, pools_of
from .exits import Exit
from .marks import all_cases

ROOT = Path(__file__).resolve().parents[2]
SECONDS_EACH = 400
# The namespace's first process. At the end it lists, in the file $0, those that will end with it.
INIT = """
ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"
code=$?
cat /proc/[0-9]*/stat 2>/dev/null >>"$0"
exit $code
"""


@dataclass
class Result:
    case: str
    outcome: str
    output: str
    cpu_seconds: float


class Pools:
    """How many cores of each pool no case has reserved."""

    def __init__(self):
        self.free = {pool: len(pool) for pool in pools_of()}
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


def command_for(case, flags, cores, listing):
    python = f"build/python-{case.python}/bin/python" if case.python else sys.executable
    command = [python, "-m", f"tests.bugs.cases.{case.name.replace('/', '.')}", *flags]
    if case.name.startswith("transfer_queue/"):
        command = offline.isolated(command)
    namespaces = ["--net", "--pid", "--mount-proc", "--kill-child"]
    namespaces += ["--map-root-user"] if os.geteuid() else []
    limit = ["timeout", "--signal=KILL", str(SECONDS_EACH)]
    prepared = ["sh", "-c", INIT, listing, *limit, *command]
    return ["taskset", "-c", ",".join(map(str, cores)), "unshare", *namespaces, *prepared]


def environment():
    kept = {k: v for k, v in os.environ.items() if not k.startswith(("LEASEHOLD_", "ETCD"))}
    return kept | {"OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}


def judge(case, code, has_marks):
    is_open = has_marks and case.open
    if code == Exit.PASSED:
        return "STALE MARK" if is_open and not case.racing else "passed"
    if code == Exit.BUG:
        return "open" if is_open else "FAILED"
    return "skipped" if code == Exit.NEEDS_ROOT else "ERROR"


def cpu_seconds(listing):
    """Of the processes listed, and of the children that they had waited for."""
    ticks = (line.rpartition(b")")[2].split()[11:15] for line in listing)
    return sum(int(each) for row in ticks for each in row) / os.sysconf("SC_CLK_TCK")


def attempt(case, flags, cores, listing):
    for _ in range(case.attempts):
        done = subprocess.run(
            command_for(case, flags, cores, listing),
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
    with pools.reserve(case.cores) as cores, tempfile.NamedTemporaryFile() as listing:
        began = time.monotonic()
        done = attempt(case, flags, cores, listing.name)
        seconds, cpu = time.monotonic() - began, cpu_seconds(listing)
    outcome = judge(case, done.returncode, has_marks=not flags)
    last = (done.stdout.strip() or "it printed nothing").splitlines()[-1]
    cost = f"{seconds:.0f} s, {cpu / seconds:.1f} cores"
    print(f"{outcome:7} {case.name} ({cost}): {last[:160]}", flush=True)
    return Result(case.name, outcome, done.stdout, cpu)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other flags, such as --control, go to the cases."
    )
    parser.add_argument("words", nargs="*", help="run only the cases whose name has one of these")
    parser.add_argument("--verbose", action="store_true", help="show the output of every case")
    parser.add_argument("--exactly", action="store_true", help="the words are whole names")
    options, flags = parser.parse_known_args()
    cases = [c for c in all_cases() if any(word in c.name for word in options.words or [""])]
    if options.exactly:
        cases = [case for case in cases if case.name in options.words]
    pools = Pools()
    with ThreadPoolExecutor(sum(pools.free.values())) as threads:
        shared = [case for case in cases if case.cores <= POOL_CORES]
        shared.sort(key=lambda case: -case.cores)
        results = list(threads.map(lambda case: run(case, flags, pools), shared))
    results += [run(case, flags, pools) for case in cases if case not in shared]

    failed = [result for result in results if result.outcome.isupper()]
    for result in results if options.verbose else failed:
        lines = result.output.splitlines()[0 if options.verbose else -25 :]
        print(f"\n== {result.outcome}: {result.case}", *lines, sep="\n")
    counts = Counter(result.outcome for result in results)
    print(f"The cases used {sum(result.cpu_seconds for result in results):.1f} s of CPU")
    print(f"{counts['open']} cases showed an open bug, as expected")
    print(f"{counts['passed']} passed, {len(failed)} failed, {counts['skipped']} skipped")
    return 1 if failed or not results else 0


if __name__ == "__main__":
    sys.exit(main())
