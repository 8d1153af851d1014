"""Draws the plots, and puts each part's table between its marker and the next `<!-- end -->`."""

import re
from pathlib import Path
from typing import TypedDict

from context import Figures
from parts import PARTS


class Result(TypedDict):
    conditions: str
    lines: dict[str, Figures]


Results = dict[str, Result]


def readable(value: float | None) -> str:
    if value is None:
        return "-"
    return f"{value:,.0f}" if abs(value) >= 1000 else f"{value:.4g}"


def table(part: str, lines: dict[str, Figures]) -> str:
    columns = PARTS[part].columns
    rows = [["", *columns.values()], ["---", *["--:"] * len(columns)]]
    rows += [[label, *(readable(line.get(c)) for c in columns)] for label, line in lines.items()]
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def plot(lines: dict[str, Figures], figure: str, title: str, path: Path) -> None:
    import matplotlib.pyplot as plt  # A run that only prints does without it.

    values = {label: line[figure] for label, line in lines.items() if line.get(figure) is not None}
    canvas, axes = plt.subplots(figsize=(8, 1 + 0.28 * len(values)), layout="constrained")
    colours = ["#1f6feb" if label.startswith("leasehold") else "#9aa4af" for label in values]
    bars = axes.barh(list(values), list(values.values()), color=colours)
    axes.bar_label(bars, [readable(value) for value in values.values()], padding=3)
    axes.set(title=title, xticks=[])
    axes.margins(x=0.12, y=0.02)
    axes.invert_yaxis()
    axes.spines[["top", "right", "bottom"]].set_visible(False)
    with plt.rc_context({"svg.fonttype": "none", "svg.hashsalt": "leasehold"}):
        canvas.savefig(path, metadata={"Date": None})


def write(results: Results, page: Path, plots: Path) -> None:
    text = page.read_text()
    for part, result in results.items():
        between = rf"(?<=<!-- {part} -->\n).*?(?=<!-- end -->)"
        section = f"{table(part, result['lines'])}\n{result['conditions']}\n"
        text = re.sub(between, section, text, count=1, flags=re.DOTALL)
    page.write_text(text)
    for part, figure, title in [
        ("relay", "puts_per_second", "relay: sustained puts a second"),
        ("get", "get_p99_us", "One get: p99 in µs (less is better)"),
    ]:
        if part in results:
            plot(results[part]["lines"], figure, title, plots / f"{part}.svg")
