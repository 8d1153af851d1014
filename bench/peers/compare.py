"""Runs Leasehold and its peers side by side, and updates the figures in docs/performance.md."""

import argparse
import json
import os
from pathlib import Path

import pages
from parts import PARTS, Context
from servers import ROOT

RESULTS = ROOT / "bench/results"


def arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="compare.sh", description=__doc__)
    parser.add_argument(
        "parts",
        nargs="*",
        help=f"any of: {' '.join(PARTS)}; or `pages` to run nothing. Default: all but tune",
    )
    parser.add_argument("--only", default="", help="setups whose label has one of these: a,b")
    parser.add_argument("--program", type=Path, default=ROOT / "build/leasehold")
    quarter = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGESIZE") >> 32
    parser.add_argument("--gib", type=int, default=48 if quarter >= 24 else quarter, help="memory")
    parser.add_argument(
        "--duration", default="60s", help="of the run that confirms a relay rate; 0 for no search"
    )
    args = parser.parse_args()
    if unknown := set(args.parts) - {*PARTS, "pages"}:
        parser.error(f"no such part: {', '.join(unknown)}")
    return args


def conditions(part: str, args: argparse.Namespace) -> str:
    text = (
        f"{len(os.sched_getaffinity(0))} cores, load average {os.getloadavg()[0]:.0f} beforehand."
    )
    if part in ("relay", "loaded", "cluster"):
        text += f" {args.gib} GiB in all."
    searched = part == "relay" and args.duration != "0"
    return text + (f" Each rate was held for {args.duration}." if searched else "")


def main() -> None:
    args = arguments()
    raw = ROOT / "build/peers/reports.jsonl"
    context = Context(args.program, args.gib << 30, args.duration, args.only, raw)
    saved = RESULTS / "results.json"
    results: pages.Results = json.loads(saved.read_text())
    summary = []
    wanted = args.parts or PARTS.keys() - {"tune"}
    for name in [name for name in PARTS if name in wanted]:
        summary.append(f"[{name}]")
        # Lines of an earlier run are dropped, so that a table is always one side-by-side run.
        results[name] = {"conditions": conditions(name, args), "lines": {}}
        for label, figures in PARTS[name].run(context):
            kept = {column: figures.get(column) for column in PARTS[name].columns}
            kept = {column: v if v is None else float(f"{v:.4g}") for column, v in kept.items()}
            results[name]["lines"][label] = kept
            saved.write_text(json.dumps(results, indent=1) + "\n")
            cells = (pages.readable(value).replace(",", "") for value in kept.values())
            summary.append("|".join([label, *cells]))
            print(name, summary[-1], flush=True)
    pages.write(results, ROOT / "docs/performance.md", RESULTS)
    print("", *summary, sep="\n")


if __name__ == "__main__":
    main()
