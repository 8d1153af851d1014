"""CTest's command for each job: runs it on the pools that it was given, and records the outcome."""

import argparse
import contextlib
import json
import os
import re
import resource
import signal
import subprocess
import sys
import time

from .results import ROOT, Result, log_of, save

_LINES_SHOWN = 80
# How GoogleTest, the sanitizers, pytest, compilers, ninja and the bug cases begin a failure.
_FAILURE = re.compile(
    r": Failure$|\b(WARNING|ERROR): \w+Sanitizer|runtime error:|^=+ (FAILURES|ERRORS) =+$"
    r"|: error: |^FAILED: |^== (FAILED|ERROR|STALE MARK): "
)
# The kernel credits no parent with the processes that end with their namespace.
_REPORTED_CPU = re.compile(r"^The cases used ([\d.]+) s of CPU$", re.MULTILINE)
_ALL_SKIPPED = "0 passed, 0 failed, 1 skipped"


def _given_cores(pools: list[list[int]]) -> list[int]:
    groups = range(int(os.environ["CTEST_RESOURCE_GROUP_COUNT"]))
    shares = [os.environ[f"CTEST_RESOURCE_GROUP_{group}_POOLS"] for group in groups]
    numbers = {int(share.split(",")[0].removeprefix("id:")) for share in shares}
    return sorted(core for number in numbers for core in pools[number])


def _environment(cores: int) -> dict[str, str]:
    schedulers = ("CTEST_", "MAKEFLAGS", "MAKELEVEL", "MAKEOVERRIDES", "MFLAGS")
    kept = {name: value for name, value in os.environ.items() if not name.startswith(schedulers)}
    # No test loses power, and an etcd that waited behind a linker's writes would stall its nodes.
    kept["ETCD_UNSAFE_NO_FSYNC"] = "true"
    return kept | {"JOBS": str(cores), "CMAKE_BUILD_PARALLEL_LEVEL": str(cores)}


def _run(job: str, command: str, cores: list[int], limit: float) -> str:
    with log_of(job).open("w") as log:
        print(f"On cores {cores}: {command}", file=log, flush=True)
        process = subprocess.Popen(
            ["bash", "-c", command],
            env=_environment(len(cores)),
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
    try:
        return "failed" if process.wait(limit) else "passed"
    except subprocess.TimeoutExpired:
        return "timed out"
    finally:
        with contextlib.suppress(ProcessLookupError):
            # Ninja's compilers are in other groups, and it passes this signal on.
            os.killpg(process.pid, signal.SIGTERM)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(5)
            os.killpg(process.pid, signal.SIGKILL)


def excerpt(lines: list[str]) -> list[str]:
    """The lines around the first failure, and the last ones."""
    last = max(len(lines) - _LINES_SHOWN // 4, 0)
    first = next((n for n, line in enumerate(lines) if _FAILURE.search(line)), None)
    if first is None:
        return lines[-_LINES_SHOWN:]
    start = max(first - _LINES_SHOWN // 8, 0)
    if start + _LINES_SHOWN >= last:
        return lines[min(start, last) :]
    return [*lines[start : start + _LINES_SHOWN], "[...]", *lines[last:]]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job")
    parser.add_argument("pools", type=json.loads)
    parser.add_argument("limit", type=float)
    parser.add_argument("command")
    options = parser.parse_args()
    for number in (signal.SIGHUP, signal.SIGINT, signal.SIGTERM):
        signal.signal(number, lambda *_: sys.exit("interrupted"))
    cores = _given_cores(options.pools)
    os.sched_setaffinity(0, cores)

    began = time.monotonic()
    outcome = _run(options.job, options.command, cores, options.limit)
    output = log_of(options.job).read_text(errors="replace")
    if outcome == "passed" and output.splitlines()[-1] == _ALL_SKIPPED:
        outcome = "skipped"
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    cpu = max([usage.ru_utime + usage.ru_stime, *map(float, _REPORTED_CPU.findall(output))])
    result = Result(time.monotonic() - began, cpu, outcome)
    save(options.job, result)
    if result.failed:
        print(*excerpt(output.splitlines()), sep="\n")
        print(f"== {options.job} {outcome}: {log_of(options.job).relative_to(ROOT)}")
    return int(result.failed)


if __name__ == "__main__":
    sys.exit(main())
