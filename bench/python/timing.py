"""What the Python benchmarks share. Rivals take turns, so that noise falls on all of them."""

import argparse
import statistics
import time
from collections.abc import Callable, Mapping, Sequence
from typing import TypeVar

T = TypeVar("T")


def parser(description: str | None) -> argparse.ArgumentParser:
    options = argparse.ArgumentParser(description=description)
    options.add_argument("--seconds", type=float, default=0.5, help="the length of one run")
    options.add_argument("--runs", type=int, default=5)
    options.add_argument("--sizes", type=int, nargs="+", default=[64, 4096, 32768, 1 << 20])
    return options


def calls_per_second(call: Callable[[T], object], inputs: Sequence[T], seconds: float) -> float:
    """Goes round `inputs` once to warm up, and then for `seconds`."""
    for each in inputs:
        call(each)
    start, rounds = time.perf_counter(), 0
    while (elapsed := time.perf_counter() - start) < seconds:
        for each in inputs:
            call(each)
        rounds += 1
    return rounds * len(inputs) / elapsed


def medians(rivals: Mapping[str, Callable[[], float]], runs: int) -> dict[str, float]:
    rounds = [[measure() for measure in rivals.values()] for _ in range(runs)]
    return dict(zip(rivals, map(statistics.median, zip(*rounds, strict=True)), strict=True))


def print_row(*cells: object) -> None:
    print("| " + " | ".join(map(str, cells)) + " |", flush=True)


def print_heading(*cells: object) -> None:
    print_row(*cells)
    print("|---" * len(cells) + "|")
