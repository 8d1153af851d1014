"""The files that clients and fault drivers write, and that the checker reads.

A call is in its file before it starts, so a client that is killed leaves a pending call, never an
unrecorded effect. Times are wall-clock seconds. A client's file has one JSON value a line:

    {"client": NAME, "host": HOST, "clock": ID}     once; equal IDs mean the very same clock
    [CALL, START, KIND, [KEY...], [ARGUMENTS...]]   before a call
    [CALL, END, [RESULT...]]                        after it

ARGUMENTS and RESULT are objects, one for each key, whose members are fields of `Op`.
"""

import itertools
import json
import math
import os
import time
from collections.abc import Iterator, Sequence
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any

Fields = dict[str, Any]
AUDITOR = "audit"  # The slot of the client that runs last, alone, on a whole cluster.


@dataclass(slots=True, eq=False)
class Op:
    """What one call did to one key.

    Kinds: put, remove, sweep (remove_prefix, whose key is the prefix), get, range, contains and
    lease; and under a lease read, view, renew and release. Of an item in a queue: enqueue, take,
    done and hand_back.
    Statuses: ok, miss, exists (if_absent found the key), full, invalid, unavailable, pending (the
    client died), cancelled, corrupt (bytes of no single put), torn (the same, but the view's check
    said so) and error (anything else).
    """

    kind: str
    key: str
    start: float
    end: float = math.inf
    status: str = "pending"
    client: str = ""
    host: str = ""
    clock: str = ""
    session: int = 0  # Which of that process's clients made the call.
    value: int | None = None  # Names the one put whose bytes these are.
    size: int | None = None  # Bytes put, leased or read.
    version: int | None = None
    keep: bool = False
    reads: int = 0
    ttl: float = 0
    if_absent: bool = False
    wait: float = 0
    offset: int = 0
    length: int = 0
    node: str = ""  # The node that granted the lease.
    asked: float = 0  # The start and the end of the call that granted or last renewed the lease.
    granted: float = 0
    first_granted: float = 0  # The end of the call that granted it, whatever renewed it since.
    released: bool = False
    counted: bool = False  # A release gave true for a lease that had surely been read whole.
    unconfirmed: bool = False  # The get failed, and its error had the value.
    spread: bool = False  # The call may need any partition, as a listing or a set of weights does.
    step: int = 0  # These three are of an item in a queue.
    stored_as: str = ""
    redelivered: bool = False
    error: str = ""

    @property
    def slot(self) -> str:
        return self.client.rpartition("-")[0]

    @property
    def in_doubt(self) -> bool:
        return self.status in ("unavailable", "pending", "cancelled")

    def __str__(self) -> str:
        blank = asdict(Op("", "", 0))
        head = ("kind", "start", "end", "status", "client", "host", "clock")
        rest = [f"{k}={v}" for k, v in asdict(self).items() if k not in head and v != blank[k]]
        return (
            f"{self.start:.4f} +{self.end - self.start:.4f} {self.client} {self.kind} "
            f"{self.status} {' '.join(rest)}"
        )


@dataclass
class Outage:
    """A time in which calls on some partitions, and calls from some hosts, may fail."""

    start: float
    end: float = math.inf  # Or the healing of its fault, if that is sooner.
    partitions: list[int] | None = None  # None is all of them.
    client_hosts: list[str] = field(default_factory=list)


@dataclass
class Fault:
    """One fault. It began between `start` and `landed`, and all was well again by `healed`."""

    kind: str
    start: float
    landed: float = math.inf
    end: float = math.inf
    healed: float = math.inf
    detail: str = ""
    killed: list[str] = field(default_factory=list)  # Hosts whose node process ended.
    silenced: list[str] = field(default_factory=list)  # Hosts that were paused, cut off or slowed.
    erased: list[str] = field(default_factory=list)  # Hosts whose segment was wiped or replaced.
    crashed: list[str] = field(default_factory=list)  # The slots whose client was killed.
    loss: bool = False  # It went beyond what P7 covers, and the loss was counted.
    lost: list[int] | None = None  # The partitions that had every copy erased. None is all of them.
    harmless: bool = False  # It may fail no request.
    outages: list[Outage] | None = None  # None is one of everything, from `start` to `end`.

    def __post_init__(self) -> None:
        if self.outages is not None:
            self.outages = [Outage(**o) if isinstance(o, dict) else o for o in self.outages]


@dataclass(frozen=True)
class Violation:
    promise: str
    message: str
    history: str = ""


class Lines:
    """Appends JSON lines, each with one write, so that threads can share it."""

    def __init__(self, path: Path) -> None:
        self._fd = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def add(self, value: object) -> None:
        os.write(self._fd, json.dumps(value, separators=(",", ":")).encode() + b"\n")


def read_lines(path: Path) -> Iterator[Any]:
    """The values in a file, less a last line that a kill cut short."""
    with path.open() as lines:
        yield from (json.loads(line) for line in lines if line.endswith("\n"))


class Recorder:
    def __init__(self, path: Path, client: str, host: str) -> None:
        self._lines = Lines(path)
        self._calls = itertools.count()
        clock = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
        self._lines.add({"client": client, "host": host, "clock": clock})

    def begin(self, kind: str, keys: Sequence[str], arguments: Sequence[Fields]) -> int:
        call = next(self._calls)
        self._lines.add([call, time.time(), kind, keys, arguments])
        return call

    def end(self, call: int, when: float, results: Sequence[Fields]) -> None:
        self._lines.add([call, when, results])


def read_calls(path: Path) -> Iterator[Fields]:
    """The fields of each `Op` in a client's file."""
    lines = read_lines(path)
    header: Fields = next(lines, {})
    open_calls: dict[int, list[Fields]] = {}
    for call, when, *rest in lines:
        if call in open_calls:
            for fields, result in zip(open_calls.pop(call), rest[0], strict=True):
                fields.update(result, end=when)
                yield fields
        else:
            kind, keys, arguments = rest
            open_calls[call] = [
                {**header, **given, "kind": kind, "key": key, "start": when}
                for key, given in zip(keys, arguments, strict=True)
            ]
    for pending in open_calls.values():
        yield from pending
