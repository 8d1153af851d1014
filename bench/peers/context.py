"""What the user chose to compare, and how a part runs `leasehold bench`."""

import json
import subprocess
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import setups
from servers import Options, Setup

Figures = dict[str, Any]
Lines = Iterator[tuple[str, Figures]]


@dataclass
class Context:
    program: Path
    memory: int  # For `relay`.
    duration: str
    only: str
    raw: Path  # Every report is appended to this file.
    # For the parts in the cluster's shape:
    keys: list[str]
    groups: list[int]
    variants: list[str]
    turns: int
    options: Options  # More for `leasehold bench`, when it runs Leasehold.
    older: list[tuple[Path, str]]  # Other builds, each with its nodes' options.

    def wants(self, setup: Setup) -> bool:
        return any(text in setup.label for text in self.only.split(","))

    def chosen(self, make: Callable[[bool], list[Setup]] = setups.best) -> list[Setup]:
        return [setup for setup in make(True) + make(False) if self.wants(setup)]

    def bench(self, workload: str, options: Options) -> list[tuple[str, Figures]]:
        command = [str(self.program), "bench", workload, "--json"]
        for name, value in options.items():
            text = json.dumps(value) if isinstance(value, bool) else str(value)
            command += [f"--{name.replace('_', '-')}", text]
        # Wrong or failed answers make it exit with 1, and they belong in the table.
        report = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout
        with self.raw.open("a") as raw:
            raw.write(report)
        if not report:
            return [("did not finish", {})]
        rows = json.loads(report)["rows"]
        return [(row["label"], row["figures"]) for row in rows]
