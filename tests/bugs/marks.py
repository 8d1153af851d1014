"""A case declares its marks on one line of its own file, such as `# marks: open, cores=2`."""

import re
from dataclasses import dataclass
from pathlib import Path
from typing import Any

CASES = Path(__file__).with_name("cases")
LINE = re.compile(r"^# marks:(.*)$", re.MULTILINE)
MARK = re.compile(r"(open|racing)|(cores|attempts)=([1-9]\d*)")
# Cases whose name begins with one of these run under that interpreter.
PYTHONS = {"py310": "3.10", "py313": "3.14", "py314": "3.14"}


@dataclass(frozen=True)
class Case:
    name: str
    # Its bug is a known issue, so the case fails the suite if it passes.
    open: bool = False
    # A run may miss that open bug.
    racing: bool = False
    # How many cores it keeps busy.
    cores: int = 1
    # How often it may begin, if its trigger misses its moment. No verdict is retried.
    attempts: int = 4

    @property
    def python(self) -> str | None:
        return PYTHONS.get(self.name.split("/")[1].split("_")[0])


def read_case(path: Path) -> Case:
    marks: dict[str, Any] = {}
    for line in LINE.findall(path.read_text()):
        for text in line.split(","):
            if not (mark := MARK.fullmatch(text.strip())):
                raise ValueError(f"{path} has the unknown mark {text.strip()!r}")
            flag, name, number = mark.groups()
            marks[flag or name] = True if flag else int(number)
    case = Case(f"{path.parent.name}/{path.stem}", **marks)
    if case.racing and not case.open:
        raise ValueError(f"{path} is marked racing, but not open")
    return case


def all_cases() -> list[Case]:
    """A file whose name begins with an underscore only serves the cases beside it."""
    return [read_case(path) for path in sorted(CASES.glob("*/[!_]*.py"))]
