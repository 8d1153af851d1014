"""Loads beside `relay`, which look for what it cannot see: things that have gone, and come back.

Each round makes new keys or items and uses them up. A call that fails leaves its key in doubt, so
nothing more is asked of that key.
"""

import contextlib
import itertools
import secrets
import sys
import threading
import time
from collections import Counter
from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import leasehold

from .cluster import Cluster
from .load import repeating

FINDINGS = ("wrong", "lost", "failed", "came back", "readers too many", "done twice")

_REMOVE_BATCH = 1024  # Few removes meet a fill of their key.
_READ_BATCH = 256
_QUEUE_BATCH = 16
_LIFETIME = 0.2  # Long enough for a repair to meet the key.
_ROOM_WAIT = 5
_QUEUE_END_WAIT = 10  # Longer than the lease of a take that failed.
_EXAMPLES = 3


def _value_of(name: str) -> bytes:
    return f"{name}\n".encode() * 32


class Audit:
    def __init__(self, cluster: Cluster) -> None:
        self._client, self._rival = cluster.client(), cluster.client()
        self._prefix = f"audit/{secrets.token_hex(4)}/"
        self._queue = self._client.queue(self._prefix + "queue")
        self._numbers = itertools.count()
        self._lock = threading.Lock()
        self._removed: list[str] = []
        self._consumed: list[str] = []
        self._queued: set[str] = set()
        self._done: dict[str, object] = {}  # With its key.
        self._maybe_done: set[str] = set()
        self.findings: Counter[str] = Counter()

    @contextlib.contextmanager
    def running(self, threads: int) -> Iterator[None]:
        with (
            repeating(self._put_and_remove, threads) as removes,
            repeating(self._put_and_consume, threads) as reads,
            repeating(self._put_items, threads, _LIFETIME) as puts,
            repeating(lambda: self._take_items(_LIFETIME), threads) as takes,
        ):
            yield
        self.findings["failed"] += sum(calls.failed for calls in (removes, reads, puts, takes))

    def conclude(self) -> None:
        """Call once the moves have ended: a joiner's keys are not served before."""
        for key, found in self._answers(self._removed, self._client.contains_many):
            self._expect(not found, "came back", key)
        self._read_again(self._consumed)
        while self._take_items(_QUEUE_END_WAIT if self._unfinished() else 1):
            pass
        for name in self._unfinished():
            self._expect(False, "lost", name)

    @property
    def checked(self) -> str:
        return f"{len(self._removed):,}, {len(self._consumed):,}, {len(self._done):,}"

    def _expect(self, holds: bool, finding: str, detail: object) -> bool:
        if not holds:
            with self._lock:
                self.findings[finding] += 1
                if self.findings[finding] <= _EXAMPLES:
                    print(f"{finding}: {detail}", file=sys.stderr)
        return holds

    def _succeeded(self, names: Sequence[str], results: Iterable[Any]) -> list[tuple[str, Any]]:
        return [
            (name, result)
            for name, result in zip(names, results, strict=True)
            if self._expect(not isinstance(result, Exception), "failed", result)
        ]

    def _answers(self, keys: Sequence[str], call: Any) -> list[tuple[str, Any]]:
        return self._succeeded(keys, call(keys, return_exceptions=True))

    def _new_names(self, count: int) -> list[str]:
        return [f"{self._prefix}{next(self._numbers)}" for _ in range(count)]

    def _put_and_read(self, count: int, **retention: Any) -> list[str]:
        """Gives the keys that were read."""
        values = {key: _value_of(key) for key in self._new_names(count)}
        versions = self._client.put_many(
            values, wait=_ROOM_WAIT, return_exceptions=True, **retention
        )
        stored = [key for key, _ in self._succeeded(list(values), versions)]
        time.sleep(_LIFETIME)
        return [
            key
            for key, value in self._answers(stored, self._client.get_many)
            if self._expect(value is not None, "lost", key)
            and self._expect(value == values[key], "wrong", key)
        ]

    def _put_and_remove(self) -> None:
        answers = self._answers(
            self._put_and_read(_REMOVE_BATCH, keep=True), self._client.remove_many
        )
        self._removed.extend([key for key, found in answers if self._expect(found, "wrong", key)])

    def _put_and_consume(self) -> None:
        keys = self._put_and_read(_READ_BATCH, reads=1)
        self._read_again(keys)
        self._consumed.extend(keys)

    def _read_again(self, keys: Sequence[str]) -> None:
        for key, value in self._answers(keys, self._rival.get_many):
            self._expect(value is None, "readers too many", key)

    def _put_items(self) -> None:
        names = self._new_names(_QUEUE_BATCH)
        values = [_value_of(name) for name in names]
        results = self._queue.put_many(values, wait=_ROOM_WAIT, return_exceptions=True)
        self._queued.update([name for name, _ in self._succeeded(names, results)])

    def _take_items(self, wait: float) -> bool:
        with self._queue.take(_QUEUE_BATCH, wait=wait) as batch:
            names = [bytes(value).partition(b"\n")[0].decode() for value in batch.values]
            for name, value in zip(names, batch.values, strict=True):
                self._expect(value == _value_of(name), "wrong", name)
            try:
                finished = list(
                    itertools.compress(zip(names, batch.keys, strict=True), batch.done())
                )
            except leasehold.Error:
                self._maybe_done.update(names)
                raise
        with self._lock:
            again = [(key, self._done[name]) for name, key in finished if name in self._done]
            self._done.update(finished)
        for keys in again:
            self._expect(False, "done twice", keys)
        return bool(names)

    def _unfinished(self) -> set[str]:
        return self._queued - self._done.keys() - self._maybe_done
