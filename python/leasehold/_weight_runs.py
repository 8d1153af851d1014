"""Tells the ranks of one run of a trainer from those of any other, which the cluster cannot do."""

import hashlib
import math
import os
import secrets
import sys
import time
import weakref
from pathlib import Path
from typing import Any, NamedTuple

from leasehold._errors import InvalidArgument, Unavailable

_TIME_IN_TRANSIT = 1.0  # Of a message that holds `Ages`.


def _now() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)


def _start_of_process() -> float:
    try:
        fields = Path("/proc/self/stat").read_bytes().rpartition(b")")[2].split()
    except OSError:
        return -math.inf
    return int(fields[19]) / os.sysconf("SC_CLK_TCK")


_STARTED = _start_of_process()  # A forked child keeps it, as it does the group.


class Ages(NamedTuple):
    """In seconds, so that no two clocks are compared."""

    process: float
    publisher: float  # Since its first publish began.


class Process(NamedTuple):
    """One start of one rank of a process group."""

    rank: int
    nonce: str


class Run(NamedTuple):
    id: str
    process: Process | None
    # A launcher may give a restarted run the store of the last, and so its id. But no process is
    # replaced within a run, so a rank takes no other for one that it has published with.
    met: dict[int, str]
    first_publish: float = math.inf

    def ages(self) -> Ages:
        return Ages(_now() - _STARTED, _now() - self.first_publish)

    def has_met(self, process: Process | None) -> bool:
        """Whether it is known to be of this run. Ranks that have named their run all are."""
        return process is None or self.met.get(process[0]) == process[1]

    def overlaps(self, other: Ages) -> bool:
        """Every rank of a run has been started by the time that any of them publishes."""
        own = self.ages()
        return other.publisher <= own.process and own.publisher <= other.process + _TIME_IN_TRANSIT

    def admits(self, process: Process | None) -> bool:
        return process is None or self.met.get(process[0], process[1]) == process[1]

    def note(self, process: Process | None) -> None:
        if process is not None:
            self.met[process[0]] = process[1]


_of_groups: "weakref.WeakKeyDictionary[Any, Run]" = weakref.WeakKeyDictionary()


def identify(run: str | None, world_size: int, mesh_ranks: list[int]) -> Run:
    """The run that the caller has named, or else that of this process's PyTorch group."""
    if run is not None and not (isinstance(run, str) and run):
        raise InvalidArgument(f"run must be a string that is not empty, not {run!r}")
    replica = mesh_ranks if len(mesh_ranks) == world_size else []
    if run is not None or world_size == 1:
        return Run(_digest([run, replica]), None, {})
    dist = sys.modules.get("torch.distributed")
    if dist is not None and dist.is_available() and dist.is_initialized():
        # A group that is twice as large could hold two trainers, as it does with replicas.
        alone = world_size <= dist.get_world_size() < 2 * world_size
        if alone or replica:
            group = _of_default_group(dist)
            return group._replace(id=_digest([group.id, [] if alone else replica]))
    raise InvalidArgument(
        f"these {world_size} ranks have no PyTorch process group or mesh to themselves, so they "
        "need run=, a string that all of them give and that is new each time the trainer starts"
    )


def _of_default_group(dist: Any) -> Run:
    """It asks the group's store. A collective would hang if a rank missed the step, or if another
    thread were using the group."""
    if dist.group.WORLD not in _of_groups:
        nonce = secrets.token_hex(16)
        try:
            store = dist.distributed_c10d._get_default_store()
            first = store.compare_set("leasehold/weights/run", "", nonce).decode()
        except RuntimeError as error:
            raise Unavailable(f"the process group's store did not answer: {error}") from error
        run = Run(first, Process(dist.get_rank(), nonce), {}, _now())
        _of_groups.setdefault(dist.group.WORLD, run)
    return _of_groups[dist.group.WORLD]


def _digest(value: object) -> str:
    return hashlib.sha256(ascii(value).encode()).hexdigest()[:16]
