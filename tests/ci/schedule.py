"""Hands jobs to CTest: what they need as fixtures, their cores as resources, and their costs."""

import json
import math
import subprocess
import sys

from .jobs import Job
from .pools import POOL_CORES
from .results import FOLDER, ROOT, Result, read_times

_UNKNOWN_SECONDS, _UNKNOWN_CORES = 30, 2
_HEADROOM = 1.25


def _cores(job: Job, past: Result | None) -> int:
    """What it declares, or more if it was seen to use more, or has never been timed."""
    if not job.bursts:
        return job.cores
    seen = past.cpu_seconds / max(past.seconds, 1) * _HEADROOM if past else _UNKNOWN_CORES
    return max(job.cores, min(math.ceil(seen), POOL_CORES))


def _cost(job: Job, past: Result | None) -> float:
    """CTest holds no cores back for a job that waits, so those that need whole pools go first."""
    rank = job.urgency + (_cores(job, past) >= POOL_CORES)
    return 10_000 * rank + 1 + (past.seconds if past else _UNKNOWN_SECONDS)


def _call(function: str, *words: object) -> str:
    return f"{function}({' '.join(f'[==[{word}]==]' for word in words)})\n"


def _entry(job: Job, past: Result | None, pools: list[tuple[int, ...]], slots: int) -> str:
    cores = _cores(job, past)
    groups = min(math.ceil(cores / POOL_CORES), len(pools))
    properties = {
        "COST": _cost(job, past),
        "FIXTURES_REQUIRED": ";".join(job.needs),
        "FIXTURES_SETUP": job.name,
        "RESOURCE_GROUPS": f"{groups},pools:{min(cores, slots)}",
        "TIMEOUT": job.limit + 60,
        "WORKING_DIRECTORY": ROOT,
    }
    pairs = [word for pair in properties.items() if pair[1] for word in pair]
    runner = [sys.executable, "-m", "tests.ci.run_job", job.name, json.dumps(pools), job.limit]
    added = _call("add_test", job.name, *runner, job.command)
    return added + _call("set_tests_properties", job.name, "PROPERTIES", *pairs)


def run(jobs: list[Job], pools: list[tuple[int, ...]]) -> bool:
    slots, times = min(POOL_CORES, len(pools[0])), read_times()
    resources = [{"id": str(number), "slots": slots} for number in range(len(pools))]
    spec = FOLDER / "resources.json"
    spec.write_text(
        json.dumps({"version": {"major": 1, "minor": 0}, "local": [{"pools": resources}]})
    )
    entries = [_entry(job, times.get(job.name), pools, slots) for job in jobs]
    (FOLDER / "CTestTestfile.cmake").write_text("".join(entries))
    command = ["ctest", "--test-dir", str(FOLDER), "--resource-spec-file", str(spec)]
    command += ["--parallel", str(slots * len(pools)), "--output-on-failure", "--no-tests=error"]
    return subprocess.run(command, check=False).returncode == 0
