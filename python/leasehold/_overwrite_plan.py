"""Gets an overwrite the room to go through in parts, before it changes any sample.

The nodes promise that room, or refuse at once. So while it is lacking, the overwrite waits in the
nodes' lines with copies of its rows, which are never recorded and go before the first part.
"""

from typing import Any, NamedTuple

from leasehold._errors import Full
from leasehold._native import _OverwriteRoom
from leasehold._samples import Namespace, Rows

Sized = list[tuple[str, int]]  # Keys.

_LONGEST_WAIT = 1.0  # For a copy of a row. Less room than that may do.
_LONGEST_ID = "0" * 8  # The parts' own puts may have longer ids.


class Sample(NamedTuple):
    number: int  # Its index.
    rows: dict[str, tuple[bytes, Any]]  # The new ones, by key.


class OverwritePlan:
    def __init__(self, namespace: Namespace, room: _OverwriteRoom, samples: list[Sample]) -> None:
        self._namespace = namespace
        self._room = room
        self._samples = samples
        self._copied: set[int] = set()  # Places in `samples`.
        self.stored: list[str] = []  # The keys that its copies may have.

    def claim(self, old: Rows, wait: float) -> bool:
        """False if it has gained room and should be repeated. Otherwise it may raise `Full`."""
        sizes = self._sizes_of(old)
        copies = [row for at in self._copied for row in self._sized(self._samples[at])]
        steps: list[tuple[Sized, Sized]] = [([], copies)]
        for sample in self._samples:
            steps.append((self._sized(sample, _LONGEST_ID), sizes.pop(sample.number, [])))
        lacking = self._room.claim(steps) - 1
        if lacking == len(self._samples):
            return True
        self._copy_near(lacking, min(wait, _LONGEST_WAIT))
        return False

    def _copy_near(self, lacking: int, wait: float) -> None:
        """Takes room where that sample lacks it."""
        keys = (next(iter(each.rows)) for each in self._samples[: lacking + 1])
        groups = [key.rpartition("{")[2] for key in keys]
        near = (at for at, group in enumerate(groups) if group == groups[lacking])
        if wait <= 0 or (at := max({*near} - self._copied, default=None)) is None:
            raise Full("no room to overwrite the samples, even one at a time")
        rows = self._samples[at].rows
        self.stored += rows
        try:
            self._namespace.put(rows.items(), wait=wait)
        except Full:
            self._namespace.remove([*rows])
            raise
        self._copied.add(at)

    def _sized(self, sample: Sample, padding: str = "") -> Sized:
        return [(key + padding, sum(map(len, row))) for key, row in sample.rows.items()]

    def _sizes_of(self, old: Rows) -> dict[int, Sized]:
        """By sample."""
        keys, sizes = self._namespace.keys(old), dict[int, Sized]()
        indexes = (index for index, own in old.items() for _ in own)
        for index, key, size in zip(indexes, keys, self._namespace.sizes(keys), strict=True):
            if size is not None:
                sizes.setdefault(index, []).append((key, size))
        return sizes
