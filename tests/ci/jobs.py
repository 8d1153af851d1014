"""The list of jobs. Tests are found in CMake's lists and by their file names.

Whatever compiles, lints or simulates on several threads declares whole pools, so it shares no core
with a test whose time is real.
"""

import json
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass, replace

from ..bugs.marks import all_cases
from .pools import POOL_CORES
from .results import ROOT

# The oldest Python that the package supports, and the newest.
OTHER_PYTHONS = ("3.10", "3.14", "3.15")
_TIDY_PARTS = 4
_PYTEST = "pytest --quiet -p no:cacheprovider --durations=0"
# Files of tests that take minutes, and into how many jobs each is split.
_PYTEST_PARTS = {"python/tests/test_transfer_queue.py": 7, "tests/cli/test_upgrade.py": 3}
# For each build of the C++ tests: its folder, the labels that it skips, and how many times more
# cores its tests need.
_CPP_BUILDS = {
    "cpp": ("build", (), 1),
    "asan": ("build/asan", ("release-only",), 1),
    "tsan": ("build/tsan", ("release-only", "no-threads"), 2),
}
# Tests that would come near the limit of 600 s, and into how many jobs each is split.
_CPP_PARTS = {"cpp/control_simulation": 2, "tsan/cluster": 3, "tsan/control": 3, "tsan/store": 3}
# A test with one of these labels computes on one thread, and reads no real clock.
_ONE_CORE_LABELS = {"no-threads", "one-core"}
_CHAOS = {
    "one-node": "--nodes 1",
    "cluster": "--nodes 4",
    "jobs": "--nodes 4 --mib 64 --with-jobs --roles relay,shared,queue --records build/chaos/jobs",
    "batches": "--nodes 4 --mib 96 --roles relay,batches,buffers,queue,policy"
    " --faults kill,bounce,pause --rejoin-wait 1s --records build/chaos/batches",
}


@dataclass(frozen=True)
class Job:
    name: str
    command: str
    needs: tuple[str, ...] = ()
    cores: int = 1
    limit: int = 1800  # In seconds.
    urgency: int = 0  # The more that waits for a job, the sooner it starts.
    bursts: bool = True  # It may keep more cores busy for a while than it does on average.


def _make(name: str, goals: str, *needs: str, pools: int = 1, urgency: int = 0) -> Job:
    """Goals that other jobs make are taken as made, since two builds must not share a folder."""
    made = [goal for goal in ("test-packages", "cli", "test-setup") if goal != goals]
    command = " ".join(["make", *(f"--old-file={goal}" for goal in made), goals])
    return Job(name, command, needs, max(pools, 1) * POOL_CORES, 3 * 3600, urgency)


def _builds(pools: int) -> Iterator[Job]:
    """A build on several pools starts first, or inherits them from the one that it needs."""
    yield _make("build/cli", "cli", pools=pools // 2, urgency=8)
    yield _make("build/tools", "test-tools", urgency=7)
    yield _make("build/cpp", "build-tests", "build/cli", pools=pools // 2 - 1, urgency=6)
    yield _make("build/python", "test-setup", "build/cli", "build/tools", urgency=5)
    yield _make("build/tsan", "build-tsan", pools=pools // 4, urgency=4)
    yield _make("build/asan", "build-asan", pools=pools // 8, urgency=3)
    interpreters = " ".join(f"build/python-{version}/created" for version in OTHER_PYTHONS)
    yield _make("build/interpreters", interpreters, urgency=2)
    for version in OTHER_PYTHONS:
        goal = f"build/python-{version}/installed"
        yield _make(f"build/python{version}", goal, "build/cli", "build/interpreters", urgency=2)


def _linters() -> Iterator[Job]:
    yield _make("lint/text", "--keep-going lint-format lint-python lint-shell", "build/tools")
    yield _make("build/tidy", "configure-tidy", "build/tools")
    tidy = Job("", "", ("build/tidy",), POOL_CORES, limit=3600)
    command = ".venv/bin/python scripts/tidy.py --jobs $JOBS build/tidy"
    for part in range(_TIDY_PARTS):
        yield replace(
            tidy, name=f"lint/tidy_{part}", command=f"{command} --part {part} {_TIDY_PARTS}"
        )
    yield replace(tidy, name="quick/tidy", command=f'{command} --changed-since "${{BASE:-HEAD}}"')


def _cpp_parts(job: Job) -> Iterator[Job]:
    if not (parts := _CPP_PARTS.get(job.name, 0)):
        yield job
    for part in range(parts):
        shard = f"GTEST_TOTAL_SHARDS={parts} GTEST_SHARD_INDEX={part}"
        yield replace(job, name=f"{job.name}_{part}", command=f"{shard} {job.command}")


def _cpp_tests() -> Iterator[Job]:
    for build, (folder, skipped, factor) in _CPP_BUILDS.items():
        ctest = f"ctest --test-dir {folder}"
        listing = subprocess.check_output([*ctest.split(), "--show-only=json-v1"], cwd=ROOT)
        if not (tests := json.loads(listing)["tests"]):
            raise RuntimeError(f"{folder} has no tests. Run `make configure-tests`.")
        for test in tests:
            marks = {each["name"]: each["value"] for each in test["properties"]}
            labels = set(marks.get("LABELS", ()))
            if labels.isdisjoint(skipped):
                command = f"{ctest} --verbose --no-tests=error --timeout 600 -R '^{test['name']}$'"
                bursts = labels.isdisjoint(_ONE_CORE_LABELS)
                cores = marks.get("PROCESSORS", 1) * factor if bursts else 1
                name, needs = f"{build}/{test['name']}", (f"build/{build}",)
                yield from _cpp_parts(Job(name, command, needs, cores, bursts=bursts))


def _files(*patterns: str) -> list[str]:
    return sorted({str(path.relative_to(ROOT)) for each in patterns for path in ROOT.glob(each)})


def _python_tests() -> Iterator[Job]:
    for folder in ("python/tests", "examples", "tests"):
        # One test of the command installs from the build folder.
        needs = ("build/python", "build/cpp") if folder == "tests" else ("build/python",)
        for file in _files(f"{folder}/**/test_*.py", f"{folder}/**/*_test.py"):
            name, command = f"pytest/{file.removesuffix('.py')}", f".venv/bin/{_PYTEST} {file}"
            if not (parts := _PYTEST_PARTS.get(file, 0)):
                yield Job(name, command, needs, 2)
            for part in range(parts):
                split = f"-p tests.ci.pytest_part --part={part}/{parts}"
                yield Job(f"{name}_{part}", f"{command} {split}", needs, 2)
    files = " ".join(_files("python/tests/test_aio.py", "python/tests/test_*_reads.py"))
    for version in OTHER_PYTHONS:
        command = f"build/python-{version}/bin/{_PYTEST} {files}"
        yield Job(f"pytest/python{version}", command, (f"build/python{version}",), 2)


def _bug_cases() -> Iterator[Job]:
    for case in all_cases():
        # Some compile a program against the shared library.
        needs = ("build/cpp", "build/python", *[f"build/python{case.python}"] * bool(case.python))
        command = f".venv/bin/python -m tests.bugs --verbose --exactly {case.name}"
        job = Job(f"bugs/{case.name}", command, needs, case.cores, limit=420 * case.attempts)
        yield job
        if case.open:
            yield replace(job, name=f"controls/{case.name}", command=f"{command} --control")


def all_jobs(pools: int) -> list[Job]:
    chaos = ".venv/bin/python -m tests.chaos run --leasehold build/leasehold --short"
    return [
        *_builds(pools),
        *_linters(),
        _make("fuzz", "fuzz-short", urgency=1),
        _make("packaging", "test-packaging", "build/python", urgency=1),
        *_cpp_tests(),
        *_python_tests(),
        *(
            Job(f"chaos/{name}", f"{chaos} {options}", ("build/python",), POOL_CORES)
            for name, options in _CHAOS.items()
        ),
        *_bug_cases(),
        Job("quick/simulation", "tests/sim/each_load.sh 100", ("build/cpp",), POOL_CORES),
    ]
