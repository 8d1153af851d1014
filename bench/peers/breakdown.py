"""Shows where the time of `relay` went. As a command, it merges the reports of bench/series.sh."""

import argparse
import contextlib
import json
import statistics
import subprocess
from collections.abc import Callable
from pathlib import Path

import pages
from context import Figures
from servers import ROOT

Row = Callable[[Figures], list[float]]


def each(*names: str, unit: float = 1) -> Row:
    return lambda figures: [figures[name] / unit for name in names]


def cost(role: str) -> Row:
    def row(figures: Figures) -> list[float]:
        cpu, kernel = (figures[f"{role}_{kind}_us_per_object"] for kind in ("cpu", "kernel"))
        return [cpu - kernel, kernel, figures[f"{role}_runnable_us_per_object"]]

    return row


def shares(role: str) -> Row:
    def row(figures: Figures) -> list[float]:
        times = [figures[f"{role}_{kind}_us"] for kind in ("cpu", "runnable", "blocked", "idle")]
        return [100 * time / sum(times) for time in times]

    return row


def machine(figures: Figures) -> list[float]:
    busy, user, stolen = (
        100 * figures[f"machine_{use}_share"] for use in ("busy", "user", "stolen")
    )
    return [user, busy - user, 100 - busy - stolen, stolen]


def call(wait: str, which: str) -> Row:
    return each(*(f"{wait}_{which}_{part}" for part in PARTS_OF_A_CALL), unit=1000)


def spread(figures: Figures) -> list[float]:
    rates = sorted(machine["puts_per_second"] for machine in figures["machines"])
    return [rates[len(rates) // 2], rates[len(rates) // 10], rates[0]]


PARTS_OF_A_CALL = "queued_us", "in_call_us", "call_bytes"
ROWS: dict[str, Row] = {
    "Relayed a second": each("relayed_per_second"),
    "Puts a second of half the hosts; 90%; the last": spread,
    "Put p50; p99, ms": each("put_wait_p50_us", "put_wait_p99_us", unit=1000),
    "Read p50; p99, ms": each("read_wait_p50_us", "read_wait_p99_us", unit=1000),
    "Cores, %: programs; kernel; idle; kept back": machine,
    "CPU µs for an object": each("cpu_us_per_object"),
    **{
        f"{role.capitalize()}s' µs: own code; kernel; waiting for a core": cost(role)
        for role in ("writer", "reader", "server")
    },
    **{
        f"A {role}'s time, %: running; waiting for a core; for the store; idle": shares(role)
        for role in ("writer", "reader")
    },
    **{
        f"{kind.capitalize()}s, {title}: ms queued; ms in the call; its KB": call(
            f"{kind}_wait", which
        )
        for kind in ("put", "read")
        for title, which in (("on average", "mean"), ("the slowest 1%", "slowest"))
    },
    "Messages; context switches": each("messages_per_object", "switches_per_object"),
    "Crossings of a link for each byte": each("crossings"),
}


def short(value: float) -> str:
    return f"{value:,.0f}" if value >= 10 else f"{value:.2g}"


def cell(row: Row, turns: list[Figures]) -> str:
    """Each number is the median of the turns that have it."""
    found = []
    for figures in turns:
        with contextlib.suppress(KeyError):
            found.append(row(figures))
    return "; ".join(short(statistics.median(values)) for values in zip(*found, strict=True))


def table(lines: dict[str, Figures]) -> str:
    turns = pages.turns_of(lines)
    rows = [[title, *(cell(row, runs) for runs in turns.values())] for title, row in ROWS.items()]
    return pages.markdown([["", *turns], *(row for row in rows if any(row[1:]))])


def merged(program: Path, paths: list[Path]) -> Figures:
    """Wrong or failed answers make `merge` exit with 1, and they belong in the table."""
    command: list[str | Path] = [program, "bench", "merge", "--json", *paths]
    output = subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout
    if not output:
        return {}
    report = json.loads(output)
    missing = [name for name in report["missing"] if name.startswith("machine ")]
    return dict(report["rows"][-1]["figures"], machines=report["machines"], missing=missing)


def summary(figures: Figures, slow: list[int]) -> list[str]:
    if not figures:
        return ["no report"]
    hosts = figures["machines"]
    rates = [
        [host["puts_per_second"] for host in hosts if (host["machine"] in slow) == is_slow]
        for is_slow in (False, True)
    ]
    faults = ("wrong", "failed", "lost", "objects_not_handed_over")
    return [
        short(figures["relayed_per_second"] / len(hosts)),
        "; ".join(short(statistics.mean(group)) for group in rates if group),
        cell(ROWS["Put p50; p99, ms"], [figures]),
        cell(each("crossings"), [figures]),
        "; ".join(str(figures.get(name, 0)) for name in faults),
        ", ".join(figures["missing"]),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", type=Path, nargs="+", help="one for each machine")
    parser.add_argument("--program", type=Path, default=ROOT / "build/leasehold")
    parser.add_argument(
        "--slow", type=int, action="append", default=[], help="a machine to show apart"
    )
    args = parser.parse_args()
    lines = {}
    for name in sorted({path.name for folder in args.folders for path in folder.glob("*-*.json")}):
        turn, _, shape = name.removesuffix(".json").partition("-")
        lines[f"{shape}, turn {turn}"] = merged(args.program, [f / name for f in args.folders])
    headings = ["", "Relayed a second for each host", "Puts a second of a host; of a slow one"]
    headings += ["Put p50; p99, ms", "Crossings", "Wrong; failed; lost; not handed over", "Missing"]
    runs = [[label, *summary(figures, args.slow)] for label, figures in lines.items()]
    print(pages.markdown([headings, *runs]), table(lines), sep="\n")


if __name__ == "__main__":
    main()
