"""Plants each bug of mutants.toml in a scratch copy of the tree, and says which test catches it.

The suites are tried in order, up to the first that fails. For a bug that names a unit test or a
load of the simulator, only that is. A failure counts only if the same tests pass without the bug.
The exit code is 1 unless every bug is caught.
"""

import argparse
import functools
import os
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import tomllib

ROOT = Path(__file__).resolve().parents[2]
UNITS = ("cluster", "lease", "replication", "rpc", "segment", "store")
# What each suite builds, and which of ctest's tests it runs. The simulator is run directly.
SUITES = {
    "simulator": (["simulate"], ""),
    "unit tests": ([f"{unit}_test" for unit in UNITS], f"^({'|'.join(UNITS)})$"),
    "planner tests": (["control_test"], "^control_planner_"),
    "promises": (["promises_test"], "^promises_[0-9]$"),
}


def unit_with(test: str) -> str:
    words = re.findall(r"\w+", test)
    for path in sorted((ROOT / "src").rglob("*_test.cc")):
        if all(word in path.read_text() for word in words):
            return path.relative_to(ROOT).parts[1]
    sys.exit(f"there is no unit test {test}")


def trials_for(bug: dict[str, str]) -> list[tuple[str, str]]:
    """Each is a suite, and the tests or the load to choose from it."""
    if "test" in bug:
        return [(unit_with(bug["test"]), bug["test"])]
    if "load" in bug:
        return [("simulator", bug["load"])]
    return [(suite, "") for suite in SUITES]


class Tree:
    def __init__(self, root: Path, jobs: int, seeds: int) -> None:
        self.root, self.jobs, self.seeds = root, str(jobs), str(seeds)
        for name in ("bench", "cmake", "include", "src", "tests"):
            shutil.copytree(ROOT / name, root / name)
        shutil.copy(ROOT / "CMakeLists.txt", root)
        self.must("cmake", "-Bbuild", "-GNinja", "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache")

    def run(self, *command: str) -> subprocess.CompletedProcess[str]:
        environment = os.environ | {"CCACHE_BASEDIR": str(self.root)}
        return subprocess.run(
            command,
            cwd=self.root,
            env=environment,
            capture_output=True,
            errors="replace",
            check=False,
        )

    def must(self, *command: str) -> None:
        if (done := self.run(*command)).returncode != 0:
            sys.exit(f"{' '.join(command)} failed:\n{done.stdout[-4000:]}{done.stderr}")

    def failure(self, suite: str, choice: str) -> str | None:
        targets, pattern = SUITES.get(suite, ([f"{suite}_test"], ""))
        self.must("ninja", "-Cbuild", "-j", self.jobs, *targets)
        if suite not in SUITES:
            done = self.run(f"build/src/{suite}/{suite}_test", f"--gtest_filter={choice}")
            found = re.search(r"FAILED  \] (\S+\.[^\s,]+)", done.stdout)
        elif pattern:
            options = ["--output-on-failure", "--no-tests=error", "--stop-on-failure"]
            done = self.run("ctest", "--test-dir", "build", "-j4", "-R", pattern, *options)
            found = re.search(r"FAILED  \] (\S+\.[^\s,]+)", done.stdout)
        else:
            options = ["--seeds", self.seeds, "--jobs", self.jobs, "--max-failures", "1"]
            done = self.run("build/tests/sim/simulate", *options, *choice.split())
            found = re.search(r"^(seed \d+: [^:\n]+(?::[^:\n]+)?)", done.stdout, re.M)
        if done.returncode == 0:
            return None
        return " ".join(found[1].split()) if found else f"exit code {done.returncode}"

    @contextmanager
    def planted(self, file: str, old: str, new: str) -> Iterator[None]:
        path = self.root / file
        source = path.read_text()
        mutated, count = re.subn(r"\s*".join(map(re.escape, old.split())), lambda _: new, source)
        if count != 1:
            sys.exit(f"{file} has {count} places that match: {old}")
        path.write_text(mutated)
        try:
            yield
        finally:
            path.write_text(source)


def main() -> int:
    mutants = tomllib.loads(Path(__file__).with_name("mutants.toml").read_text())
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", default=list(mutants), help="default: all")
    parser.add_argument("--jobs", type=int, default=os.cpu_count())
    parser.add_argument("--seeds", type=int, default=1500, help="the most to try on a bug")
    arguments = parser.parse_args()
    if unknown := set(arguments.names) - set(mutants):
        parser.error(f"mutants.toml has no {', '.join(sorted(unknown))}")

    survivors = 0
    with tempfile.TemporaryDirectory() as scratch:
        tree = Tree(Path(scratch), arguments.jobs, arguments.seeds)
        failure_without_bugs = functools.cache(tree.failure)
        for name in arguments.names:
            bug = mutants[name]
            with tree.planted(bug["file"], bug["old"], bug["new"]):
                trials = trials_for(bug)
                caught = next(((*t, how) for t in trials if (how := tree.failure(*t))), None)
            if caught and (broken := failure_without_bugs(*caught[:2])):
                sys.exit(f"with no bug planted, {caught[0]} failed: {broken}")
            survivors += caught is None
            verdict = f"{caught[0]}: {caught[2]}" if caught else "SURVIVED"
            print(f"{name:34} {verdict}", flush=True)
    print(f"{len(arguments.names) - survivors} of {len(arguments.names)} caught")
    return 1 if survivors else 0


if __name__ == "__main__":
    sys.exit(main())
