"""Runs the cases side by side, each on four cores and in namespaces of its own."""

import argparse
import os
import queue
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from bench.python import offline

from .exits import Exit
from .plan import ALONE, FIRST, MORE_ATTEMPTS, OPEN, OPEN_AND_RACING, PYTHONS

ROOT = Path(__file__).resolve().parents[2]
CASES = Path(__file__).with_name("cases")
CORES_EACH, SECONDS_EACH = 4, 400
# How often a case may begin again because its trigger missed its moment. No verdict is retried.
ATTEMPTS = 4
PREPARE = 'ip link set lo up && mount -t tmpfs tmpfs /dev/shm && "$@"'


@dataclass
class Result:
    case: str
    outcome: str
    output: str


def all_cases():
    paths = CASES.glob("*/*.py")
    cases = sorted(f"{path.parent.name}/{path.stem}" for path in paths)
    if unknown := {*OPEN, *OPEN_AND_RACING, *FIRST, *ALONE} - set(cases):
        sys.exit(f"plan.py names cases that do not exist: {sorted(unknown)}")
    return [*FIRST, *(case for case in cases if case not in FIRST)]


def command_for(case, flags, cores):
    python = PYTHONS.get(case.split("/")[1].split("_")[0], sys.executable)
    command = [python, "-m", f"tests.bugs.cases.{case.replace('/', '.')}", *flags]
    if case.startswith("transfer_queue/"):
        command = offline.isolated(command)
    namespaces = ["--net", "--pid", "--mount-proc", "--kill-child"]
    namespaces += ["--map-root-user"] if os.geteuid() else []
    limit = ["timeout", "--signal=KILL", str(SECONDS_EACH)]
    prepared = ["sh", "-c", PREPARE, "sh", *limit, *command]
    return ["taskset", "-c", cores, "unshare", *namespaces, *prepared]


def environment():
    kept = {k: v for k, v in os.environ.items() if not k.startswith(("LEASEHOLD_", "ETCD"))}
    return kept | {"LEASEHOLD_AGENT": "", "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "lo"}


def judge(case, code, has_marks):
    is_open, races = has_marks and case in OPEN, has_marks and case in OPEN_AND_RACING
    if code == Exit.PASSED:
        return "STALE MARK" if is_open else "passed"
    if code == Exit.BUG:
        return "open" if is_open or races else "FAILED"
    return "skipped" if code == Exit.NEEDS_ROOT else "ERROR"


def lanes_of(width):
    cores, lanes = sorted(os.sched_getaffinity(0)), queue.Queue()
    for first in range(0, max(len(cores) - width, 0) + 1, width):
        lanes.put(",".join(map(str, cores[first : first + width])))
    return lanes


def run(case, flags, lanes):
    cores, began = lanes.get(), time.monotonic()
    for _ in range(MORE_ATTEMPTS.get(case, ATTEMPTS)):
        done = subprocess.run(
            command_for(case, flags, cores),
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
        print(f"{'missed':7} {case}: {done.stdout.strip().splitlines()[-1][:160]}", flush=True)
    lanes.put(cores)
    outcome = judge(case, done.returncode, has_marks=not flags)
    last = (done.stdout.strip() or "it printed nothing").splitlines()[-1]
    print(f"{outcome:7} {case} ({time.monotonic() - began:.0f} s): {last[:160]}", flush=True)
    return Result(case, outcome, done.stdout)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, epilog="Other flags, such as --control, go to the cases."
    )
    parser.add_argument("words", nargs="*", help="run only the cases whose name has one of these")
    parser.add_argument("--verbose", action="store_true", help="show the output of every case")
    options, flags = parser.parse_known_args()
    cases = [c for c in all_cases() if not options.words or any(w in c for w in options.words)]
    lanes, whole = lanes_of(CORES_EACH), lanes_of(os.cpu_count())
    with ThreadPoolExecutor(lanes.qsize()) as pool:
        shared = [case for case in cases if case not in ALONE]
        results = list(pool.map(lambda case: run(case, flags, lanes), shared))
    results += [run(case, flags, whole) for case in cases if case in ALONE]

    failed = [result for result in results if result.outcome.isupper()]
    for result in results if options.verbose else failed:
        print(f"\n== {result.outcome}: {result.case}", *result.output.splitlines()[-25:], sep="\n")
    counts = Counter(result.outcome for result in results)
    print(f"{counts['open']} cases showed an open bug, as expected")
    print(f"{counts['passed']} passed, {len(failed)} failed, {counts['skipped']} skipped")
    return 1 if failed or not results else 0


if __name__ == "__main__":
    sys.exit(main())
