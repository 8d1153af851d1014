"""Makes Markdown tables of a part's figures."""

import re
import statistics

from context import Figures
from parts import FAULT_COLUMNS, PARTS


def readable(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.4g}"


def cell(column: str, turns: list[Figures], with_range: bool) -> str:
    """Faults are added up. Any other figure is the median of the turns."""
    values = [turn[column] for turn in turns if turn.get(column) is not None]
    if not values:
        return "-"
    text = readable(sum(values) if column in FAULT_COLUMNS else statistics.median(values))
    if with_range and len(values) > 1:
        text += f" ({readable(min(values))} to {readable(max(values))})"
    return text + (f" in {len(values)} of {len(turns)}" if len(values) < len(turns) else "")


def turns_of(lines: dict[str, Figures]) -> dict[str, list[Figures]]:
    turns: dict[str, list[Figures]] = {}
    for label, line in lines.items():
        turns.setdefault(re.sub(r", turn \d+$", "", label), []).append(line)
    return turns


def markdown(rows: list[list[str]]) -> str:
    rule = ["---", *["--:"] * (len(rows[0]) - 1)]
    return "".join(f"| {' | '.join(row)} |\n" for row in (rows[0], rule, *rows[1:]))


def table(part: str, lines: dict[str, Figures]) -> str:
    columns = {
        column: heading
        for column, heading in PARTS[part].columns.items()
        if any(line.get(column) is not None for line in lines.values())
    }
    rows = [["", *columns.values()]]
    for label, each in turns_of(lines).items():
        rows.append([label, *(cell(column, each, n == 0) for n, column in enumerate(columns))])
    return markdown(rows)
