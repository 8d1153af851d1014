"""Gives each line of a node's eviction log a time before which it was not written.

A full node evicts nearly everything in the end, so a log without times would excuse any miss.
`mark` runs beside the node and notes, in LOG.marks, times at which the log had a given size.
"""

import time
from collections.abc import Iterator
from pathlib import Path

from .record import Fields, Lines, read_lines

_POLL_SECONDS = 0.01


def _marks_of(log: Path) -> Path:
    return log.with_name(log.name + ".marks")


def mark(log: Path, seconds: float) -> None:
    log.touch()
    marks = Lines(_marks_of(log))
    began = time.monotonic()
    epoch = time.time() - began  # Steps of this machine's wall clock are among the faults.
    last = (began + epoch, log.stat().st_size)
    while (now := time.monotonic()) < began + seconds:
        size = log.stat().st_size
        if size != last[1]:
            marks.add(last)
        last = (now + epoch, size)
        time.sleep(_POLL_SECONDS)


def read_evictions(log: Path) -> Iterator[Fields]:
    """The fields of an `Op` of kind "evict" for each line."""
    marks = read_lines(_marks_of(log))
    upcoming = next(marks, None)
    not_before, offset = 0.0, 0
    with log.open() as lines:
        for line in lines:
            while upcoming and upcoming[1] <= offset:
                not_before, upcoming = upcoming[0], next(marks, None)
            offset += len(line)
            if line.endswith("\n"):
                key, version = line.split()
                yield {
                    "kind": "evict",
                    "key": bytes.fromhex(key).decode(errors="replace"),
                    "version": int(version),
                    "start": not_before,
                    "status": "ok",
                    "client": log.stem,
                }
