"""Runs clang-tidy on every source file of a configured build.

Nearly all of clang-tidy's time goes into library headers, so the files of one target are checked
together, as one unit. Any that draw a complaint there, perhaps only because two of them use the
same private name, are checked again on their own, and only that verdict counts.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]


def units(build: Path) -> dict[tuple[str, ...], list[str]]:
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
    arguments = parser.parse_args()
    groups = sorted(units(arguments.build).items(), key=lambda group: -len(group[1]))
    with ThreadPoolExecutor(arguments.jobs) as pool:
        reports = list(pool.map(lambda group: check_together(group[1], group[0]), groups))
    sys.stdout.writelines(reports)
    print(f"clang-tidy checked {sum(len(sources) for _, sources in groups)} files")
    return 1 if any(reports) else 0


if __name__ == "__main__":
    sys.exit(main())
