"""Plots the put and read p99 of each second, from merged reports of `relay --timeline true`.

python bench/plot_timeline.py OUT.svg REPORT.json TITLE [REPORT.json TITLE...]
"""

import json
import sys
from pathlib import Path

import matplotlib.pyplot as plt


def main() -> None:
    out, *rest = sys.argv[1:]
    reports = list(zip(rest[::2], rest[1::2], strict=True))
    plt.rcParams["svg.fonttype"] = "none"
    figure, panels = plt.subplots(
        len(reports), figsize=(8, 2.6 * len(reports)), layout="constrained", squeeze=False
    )
    for (panel,), (path, title) in zip(panels, reports, strict=True):
        figures = json.loads(Path(path).read_text())["rows"][0]["figures"]
        for call in ("put", "read"):
            waits = figures[f"{call}_wait_p99_us_each_second"]
            panel.plot([wait / 1e6 for wait in waits], label=call)
        panel.set(title=title, xlabel="second", ylabel="p99 wait, s", ylim=(0, None))
        panel.legend()
    figure.savefig(out, metadata={"Date": None, "Creator": None})


if __name__ == "__main__":
    main()
