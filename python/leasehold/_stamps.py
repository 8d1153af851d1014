"""Tells which put of a TransferQueue job wrote a row.

Each field of a sample is an object, and TransferQueue gives a cleared sample's index to another.
So a put stamps its rows, and the controller records the same id with each cell, in one step.
"""

import secrets
import struct
from collections.abc import Sequence
from typing import NamedTuple

_SET_BYTES = 7
_STAMP = struct.Struct(f"<Q{_SET_BYTES}s")
SIZE = _STAMP.size


def new_put_id() -> int:
    return secrets.randbits(63)


class Stamp(NamedTuple):
    """The rows of releases up to 0.2.0 have zeros."""

    put: int
    field_set: int  # The job's number for the set of fields that the put wrote.

    @classmethod
    def unpack(cls, data: bytes) -> "Stamp":
        put, field_set = _STAMP.unpack(data)
        return cls(put, int.from_bytes(field_set, "little"))

    def pack(self) -> bytes:
        return _STAMP.pack(self.put, self.field_set.to_bytes(_SET_BYTES, "little"))


class Row(NamedTuple):
    field: str
    put: int
    wrote: frozenset[str]  # The fields of that put.
    version: int | None  # None if a sample's rows are not on one node, and so have no order.


def is_behind(row: Row, other: Row) -> bool:
    """Whether the put that wrote `other` has yet to replace `row`, of the same sample.

    It has no claim on a row that has landed since, whose put then counts as the later one.
    """
    if row.put == other.put or row.field not in other.wrote:
        return False
    if row.version is None or other.version is None:
        return other.field in row.wrote
    return row.version < other.version


def is_torn(rows: Sequence[Row]) -> bool:
    """Whether one sample's rows show only a part of some put."""
    return any(is_behind(row, other) for row in rows for other in rows)
