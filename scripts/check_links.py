"""Checks that each relative link in the tracked Markdown files reaches a file and a heading.

Mentions of the manual's pages in other files, such as comments, are checked too.
"""

import functools
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
_FENCED = re.compile(r"^ *```.*?^ *```", re.DOTALL | re.MULTILINE)
_CODE = re.compile(r"`[^`\n]*`")
_LINK = re.compile(r"\]\((?!\w+:)([^)\s]+)\)")
_HEADING = re.compile(r"^#+ +(.*)", re.MULTILINE)
_MENTION = re.compile(r"(?<![\w/])docs/[\w/-]+\.md(?:#[\w-]+)?")


def _prose(page: Path) -> str:
    """The page without its blocks of code, and with its line numbers unchanged."""
    return _FENCED.sub(lambda block: "\n" * block[0].count("\n"), page.read_text())


@functools.cache
def _anchors(page: Path) -> set[str]:
    """The names that GitHub gives the page's headings."""
    found: set[str] = set()
    for heading in _HEADING.findall(_prose(page)):
        text = _LINK.sub("", heading).strip().lower()
        name = base = re.sub(r"[^\w -]", "", text).replace(" ", "-")
        repeats = 0
        while name in found:
            repeats += 1
            name = f"{base}-{repeats}"
        found.add(name)
    return found


def _links(file: Path) -> Iterator[tuple[int, str, Path]]:
    """Each link's line, its text, and the path that it is relative to."""
    if file.suffix == ".md":
        text, pattern, start = _CODE.sub("", _prose(file)), _LINK, file.parent
    else:
        text, pattern, start = file.read_text(errors="replace"), _MENTION, ROOT
    for number, line in enumerate(text.split("\n"), 1):
        for link in pattern.findall(line):
            yield number, link, start


def _problems(file: Path) -> Iterator[str]:
    for line, link, start in _links(file):
        path, _, anchor = link.partition("#")
        target = (start / path).resolve() if path else file
        place = f"{file.relative_to(ROOT)}:{line}"
        if not target.exists():
            yield f"{place}: no such file: {link}"
        elif anchor and target.suffix == ".md" and anchor not in _anchors(target):
            yield f"{place}: no such heading: {link}"


def main() -> int:
    names = subprocess.check_output(["git", "ls-files", "-z"], cwd=ROOT, text=True).split("\0")
    files = [ROOT / name for name in names if (ROOT / name).is_file()]
    problems = [problem for file in files for problem in _problems(file)]
    for problem in problems:
        print(problem)
    return 1 if problems else 0


if __name__ == "__main__":
    sys.exit(main())
