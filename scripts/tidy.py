"""Runs clang-tidy on every source file of a configured build.

Nearly all of clang-tidy's time goes into library headers, so the files of one target are checked
together, in a few units. Any that draw a complaint there, perhaps only because two of them use the
same private name, are checked again on their own, and only that verdict counts. Files that are
known to clash are listed in apart.txt.
"""

import argparse
import json
import math
import os
import re
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
FILES_IN_A_UNIT = 16
Unit = tuple[list[str], tuple[str, ...]]


def targets(build: Path) -> dict[tuple[str, ...], list[str]]:
    """The project's source files, grouped by their folder and compiler flags."""
    groups = defaultdict(list)
    for entry in json.loads((build / "compile_commands.json").read_text()):
        source = Path(entry["file"])
        ours = source.is_relative_to(ROOT) and not source.is_relative_to(build.resolve())
        if ours and source.suffix == ".cc":
            words = shlex.split(entry["command"])
            flags = words[1 : words.index("-o")]
            groups[(f"-iquote{source.parent}", *flags)].append(str(source))
    return groups


def units(build: Path, only: set[str] | None) -> list[Unit]:
    """The largest come first."""
    apart = {str(ROOT / line) for line in (ROOT / "cmake/apart.txt").read_text().splitlines()}
    found: list[Unit] = []
    for flags, sources in targets(build).items():
        wanted = set(sources) if only is None else only.intersection(sources)
        for files in (sorted(wanted - apart), sorted(wanted & apart)):
            count = math.ceil(len(files) / FILES_IN_A_UNIT)
            found += [(files[first::count], flags) for first in range(count)]
    return sorted(found, key=lambda unit: (-sum(map(os.path.getsize, unit[0])), unit))


def changed_since(commit: str) -> set[str]:
    """A header is checked through the source file of its name."""
    commands = (["diff", "--name-only", commit], ["ls-files", "--others", "--exclude-standard"])
    lists = (subprocess.check_output(["git", *each], cwd=ROOT, text=True) for each in commands)
    paths = [ROOT / name for names in lists for name in names.splitlines()]
    return {str(path.with_suffix(".cc")) for path in paths if path.suffix in (".cc", ".h")}


def complaints(source: str, flags: tuple[str, ...]) -> str:
    command = ["clang-tidy", "--quiet", f"--config-file={ROOT}/.clang-tidy", source, "--", *flags]
    done = subprocess.run(command, capture_output=True, text=True, check=False)
    return done.stdout + done.stderr if done.returncode != 0 else ""


def check_together(sources: list[str], flags: tuple[str, ...]) -> str:
    if len(sources) <= 1:
        return "".join(complaints(source, flags) for source in sources)
    with tempfile.NamedTemporaryFile("w", suffix=".cc") as unit:
        unit.writelines(f'#include "{source}"  // NOLINT\n' for source in sources)
        unit.flush()
        report = complaints(unit.name, flags)
    if not report:
        return ""
    blamed = set(re.findall(r"^(\S+):\d+:\d+: error", report, re.M)) & set(sources)
    # Splitting between the blamed files and the rest usually parts two that clash.
    first = sorted(blamed) if 0 < len(blamed) < len(sources) else sources[: len(sources) // 2]
    rest = [source for source in sources if source not in first]
    return check_together(first, flags) + check_together(rest, flags)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build", type=Path)
    parser.add_argument("--jobs", type=int, default=2)
    parser.add_argument("--part", type=int, nargs=2, default=(0, 1), metavar=("I", "OF"))
    parser.add_argument("--changed-since", type=changed_since, metavar="COMMIT")
    arguments = parser.parse_args()
    part, parts = arguments.part
    chosen = units(arguments.build, arguments.changed_since)[part::parts]
    with ThreadPoolExecutor(arguments.jobs) as pool:
        reports = list(pool.map(lambda unit: check_together(*unit), chosen))
    sys.stdout.writelines(reports)
    print(f"clang-tidy checked {sum(len(sources) for sources, _ in chosen)} files")
    return 1 if any(reports) else 0


if __name__ == "__main__":
    sys.exit(main())
