"""Runs Leasehold and its peers side by side, and prints a table for each part."""

import argparse
import os
from pathlib import Path

import breakdown
import pages
from context import Context
from parts import PARTS
from servers import ROOT


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="compare.sh", description=__doc__)
    parser.add_argument(
        "parts",
        nargs="*",
        help=f"any of: {' '.join(PARTS)}. Default: all but tune",
    )
    parser.add_argument("--only", default="", help="setups whose label has one of these: a,b")
    parser.add_argument("--program", type=Path, default=ROOT / "build/leasehold")
    quarter = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") >> 32
    parser.add_argument("--gib", type=int, default=48 if quarter >= 24 else quarter, help="memory")
    parser.add_argument(
        "--duration", default="60s", help="of the run that confirms a relay rate; 0 for no search"
    )
    parser.add_argument("--breakdown", action="store_true", help="also show where the time went")
    shape = parser.add_argument_group(
        "for the parts `cluster`, `sustained`, `rates` and `rollouts`"
    )
    keys = ["named", "reference"]
    shape.add_argument("--keys", nargs="+", default=keys, choices=keys, help="who names objects")
    shape.add_argument("--groups", type=int, nargs="+", default=[1, 16, 64], metavar="SIZE")
    shape.add_argument(
        "--variants",
        nargs="+",
        default=[],
        choices=["thin", "reads", "single"],
        help="more lines: about one key in a read call, Leasehold with reads=, and one copy",
    )
    shape.add_argument("--turns", type=int, default=1, help="times that each store runs, in turn")
    shape.add_argument(
        "--set", action="append", default=[], metavar="NAME=VALUE", help="a setting for Leasehold"
    )
    shape.add_argument(
        "--older",
        action="append",
        default=[],
        metavar="PROGRAM[=NODE_OPTIONS]",
        help="another build that takes turns too, with independent keys",
    )
    args = parser.parse_args()
    if unknown := set(args.parts) - PARTS.keys():
        parser.error(f"no such part: {', '.join(unknown)}")
    return args


def conditions(part: str, args: argparse.Namespace) -> str:
    text = (
        f"{len(os.sched_getaffinity(0))} cores, load average {os.getloadavg()[0]:.0f} beforehand."
    )
    if part in ("cluster", "sustained", "rates", "queue", "rollouts", "relay", "loaded", "copies"):
        text += f" {args.gib} GiB in all."
    searched = part in ("sustained", "relay") and args.duration != "0"
    return text + (f" Each rate was held for {args.duration}." if searched else "")


def main() -> None:
    args = arguments()
    raw = ROOT / "build/peers/reports.jsonl"
    raw.parent.mkdir(parents=True, exist_ok=True)
    options = {name: value for name, _, value in (text.partition("=") for text in args.set)}
    older = [
        (Path(path).absolute(), extra) for path, _, extra in (t.partition("=") for t in args.older)
    ]
    context = Context(
        args.program.absolute(),
        args.gib << 30,
        args.duration,
        args.only,
        raw,
        args.keys,
        args.groups,
        args.variants,
        args.turns,
        options,
        older,
    )
    wanted = args.parts or PARTS.keys() - {"tune"}
    for name in [name for name in PARTS if name in wanted]:
        beforehand = conditions(name, args)
        lines = {}
        for label, figures in PARTS[name].run(context):
            lines[label] = figures
            cells = (pages.readable(figures.get(column)) for column in PARTS[name].columns)
            print(name, label, *cells, sep=" | ", flush=True)
        print("", pages.table(name, lines), beforehand, "", sep="\n", flush=True)
        if args.breakdown:
            print(breakdown.table(lines), flush=True)


if __name__ == "__main__":
    main()
