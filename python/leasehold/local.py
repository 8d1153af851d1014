"""Runs a node or a cluster on this machine for the length of a `with` block."""

import contextlib
import numbers
import os
import re
import shutil
import subprocess
import sysconfig
import tempfile
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from leasehold._errors import Unavailable

__all__ = ["Running", "cluster", "node"]


class Running(NamedTuple):
    """`addresses` is for `Client`. `pids` has each node's process, in the same order."""

    addresses: str
    pids: list[int]


def node(memory: str = "256MiB", **options: object) -> contextlib.AbstractContextManager[Running]:
    """`leasehold serve` on a free port. An option such as lease_ttl="5s" becomes --lease-ttl=5s."""
    return _run("serve", {"listen": "127.0.0.1:0", "memory": memory, **options})


def cluster(
    nodes: int = 3, memory: str = "256MiB", **options: object
) -> contextlib.AbstractContextManager[Running]:
    """`leasehold up`, with `memory` for each node. It needs etcd on the PATH."""
    return _run("up", {"nodes": nodes, "memory": memory, **options})


def _command() -> str:
    """The command that was installed with this package, even if its environment is not active."""
    beside = str(Path(__file__).parents[1] / "bin")  # After `pip install --target`.
    path = os.pathsep.join([beside, sysconfig.get_path("scripts"), *os.get_exec_path()])
    if (command := shutil.which("leasehold", path=path)) is None:
        raise FileNotFoundError("the leasehold command is not on the PATH")
    return command


def _flag(name: str, value: object) -> str:
    if isinstance(value, bytes | os.PathLike):
        value = os.fsdecode(value)
    if not isinstance(value, str | numbers.Real):
        raise TypeError(f"{name} must be a str, a number or a path, not {type(value).__name__}")
    return f"--{name.replace('_', '-')}={value}"


@contextlib.contextmanager
def _run(subcommand: str, options: dict[str, object]) -> Iterator[Running]:
    flags = [_flag(name, value) for name, value in options.items() if value is not None]
    with (
        tempfile.NamedTemporaryFile(prefix="leasehold-", suffix=".log") as log,
        subprocess.Popen(
            [_command(), subcommand, *flags], stdout=subprocess.PIPE, stderr=log, text=True
        ) as process,
    ):
        try:
            assert process.stdout is not None
            line = process.stdout.readline()
            logged = Path(log.name).read_text(errors="replace")
            if not line.startswith("ready "):
                raise Unavailable(f"leasehold {subcommand} did not start:\n{logged}")
            pids = [int(pid) for pid in re.findall(r"node \d+: pid (\d+)", logged)]
            yield Running(line.split()[1], pids or [process.pid])
        finally:
            process.terminate()
