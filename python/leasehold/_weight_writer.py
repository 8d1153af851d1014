"""Puts one stream of a set, a few shards at a time and in order, so that readers can follow it."""

import concurrent.futures
import time
from collections.abc import Iterable, Iterator
from typing import Any

import numpy as np

from leasehold import _arrays
from leasehold._arrays import Raw
from leasehold._native import Client, _CallScope, _raise_if_interrupted
from leasehold._weight_sets import WeightSet

# Enough to keep the link full while each put passes between its copies.
WINDOW = 12
# A put that takes this many times the usual is held up by its node, and makes way for the next.
_LATE = 3
_MOST_AT_ONCE = 64
_POLL_SECONDS = 0.05


def _shards(arrays: Iterable[Any], size: int) -> Iterator[Raw]:
    """The arrays' bytes, end to end. Only a shard that spans several is a copy."""
    parts: list[Raw] = []
    room = size
    for array in arrays:
        raw = _arrays.to_raw(array)
        while len(raw) > 0:
            parts.append(raw[:room])
            raw, room = raw[room:], room - len(parts[-1])
            if room == 0:
                yield parts[0] if len(parts) == 1 else np.concatenate(parts)
                parts, room = [], size
    if parts:
        yield np.concatenate(parts)


class _Puts:
    """The puts that are on their way. Leaving `with` ends them, so none uses its buffer later."""

    def __init__(self, client: Client, options: dict[str, Any]) -> None:
        self._client = client
        self._options = options
        self._scope = _CallScope()
        self._pool = concurrent.futures.ThreadPoolExecutor(_MOST_AT_ONCE)
        self._began: dict[concurrent.futures.Future[Any], float] = {}
        self._usual_seconds = 0.1

    def add(self, key: str, shard: Raw) -> None:
        while len(self._began) == _MOST_AT_ONCE or self._on_time() >= WINDOW:
            self._await_one()
        put = self._pool.submit(
            self._scope.run, lambda: self._client.put(key, shard, **self._options)
        )
        self._began[put] = time.monotonic()

    def finish(self) -> None:
        while self._began:
            self._await_one()

    def _on_time(self) -> int:
        since = time.monotonic() - _LATE * max(self._usual_seconds, _POLL_SECONDS)
        return sum(began > since for began in self._began.values())

    def _await_one(self) -> None:
        _raise_if_interrupted()
        done, _ = concurrent.futures.wait(self._began, _POLL_SECONDS, "FIRST_COMPLETED")
        for put in done:
            put.result()
            taken = min(time.monotonic() - self._began.pop(put), _LATE * self._usual_seconds)
            self._usual_seconds += (taken - self._usual_seconds) / WINDOW

    def __enter__(self) -> "_Puts":
        return self

    def __exit__(self, *raised: object) -> None:
        self._scope.cancel()
        self._pool.shutdown(cancel_futures=True)


def write_stream(
    client: Client, weight_set: WeightSet, stream: int, arrays: Iterable[Any], wait: float
) -> None:
    shards = _shards(arrays, weight_set.shard_bytes)
    with _Puts(client, {"wait": wait, **weight_set.retention}) as puts:
        for key, shard in zip(weight_set.keys(stream), shards, strict=True):
            puts.add(key, shard)
        puts.finish()
