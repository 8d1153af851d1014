"""Cuts one stream of a set into shards, and puts them in order, so that readers can follow it."""

from collections.abc import Iterable
from typing import Any

import numpy as np

from leasehold import _arrays
from leasehold._arrays import Raw
from leasehold._native import Client
from leasehold._weight_sets import WeightSet

# Bounds the copies that wait to be put: of arrays that are strided or on a device, and of shards
# that span many arrays.
BATCH_BYTES = 512 << 20


def write_stream(
    client: Client, weight_set: WeightSet, stream: int, arrays: Iterable[Any], wait: float
) -> None:
    keys = iter(weight_set.keys(stream))
    batch: list[tuple[str, Any]] = []
    parts: list[Raw] = []
    room, copied = weight_set.shard_bytes, 0

    def end_shard() -> None:
        nonlocal room, copied
        if len(parts) > 2:  # A put takes one buffer or two.
            parts[:] = [np.concatenate(parts)]
            copied += len(parts[0])
        batch.append((next(keys), tuple(parts) if len(parts) == 2 else parts[0]))
        parts.clear()
        room = weight_set.shard_bytes

    def send() -> None:
        nonlocal copied
        client._put_in_order(batch, wait, weight_set.retention["ttl"])
        batch.clear()
        copied = 0

    for array in arrays:
        raw = _arrays.to_raw(array)
        if not isinstance(array, bytes) and not _arrays.is_raw_shared(array):
            copied += len(raw)
        while len(raw) > 0:
            parts.append(raw[:room])
            raw, room = raw[room:], room - len(parts[-1])
            if room == 0:
                end_shard()
        if copied >= BATCH_BYTES:
            send()
    if parts:
        end_shard()
    send()
