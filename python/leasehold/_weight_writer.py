"""Writes one rank's arrays to its stream of a set."""

import zlib
from collections.abc import Iterable
from typing import Any

from leasehold import _arrays
from leasehold._arrays import Raw
from leasehold._native import Writer

# Bounds the copies that wait to be put, of arrays that are strided or on a device.
BATCH_BYTES = 512 << 20


def checksum(array: Any) -> int:
    return zlib.crc32(_arrays.to_raw(array).data)


def write_stream(writer: Writer, arrays: Iterable[Any]) -> None:
    batch: list[Raw] = []
    copied = 0
    for array in arrays:
        batch.append(_arrays.to_raw(array))
        if not isinstance(array, bytes) and not _arrays.is_raw_shared(array):
            copied += len(batch[-1])
        if copied >= BATCH_BYTES:
            writer.write(batch)
            batch, copied = [], 0
    writer.write(batch)
