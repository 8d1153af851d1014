"""Tells which put of a TransferQueue job wrote a row.

Each field of a sample is an object, and TransferQueue gives a cleared sample's index to another.
So a put stamps its rows, and the controller records the same id with each cell, in one step.
"""

import secrets
import struct
from collections.abc import Iterable, Sequence
from typing import NamedTuple

_FIELD_BITS = 56
_STAMP = struct.Struct(f"<Q{_FIELD_BITS // 8}s")
SIZE = _STAMP.size


class Stamp(NamedTuple):
    put: int
    fields: int  # A bit for each field that the put wrote.

    @classmethod
    def new(cls, field_numbers: Iterable[int]) -> "Stamp":
        return cls(secrets.randbits(63), sum({1 << (n % _FIELD_BITS) for n in field_numbers}))

    @classmethod
    def unpack(cls, data: bytes) -> "Stamp":
        put, fields = _STAMP.unpack(data)
        return cls(put, int.from_bytes(fields, "little"))

    def pack(self) -> bytes:
        return _STAMP.pack(self.put, self.fields.to_bytes(_FIELD_BITS // 8, "little"))

    def wrote(self, field_number: int) -> bool:
        return bool(self.fields >> (field_number % _FIELD_BITS) & 1)


class Row(NamedTuple):
    field: int
    stamp: Stamp
    version: int | None  # None if a sample's rows are not on one node, and so have no order.


def is_behind(row: Row, other: Row) -> bool:
    """Whether the put that wrote `other` has yet to replace `row`, of the same sample.

    It has no claim on a row that has landed since, whose put then counts as the later one.
    """
    if row.stamp.put == other.stamp.put or not other.stamp.wrote(row.field):
        return False
    if row.version is None or other.version is None:
        return row.stamp.wrote(other.field)
    return row.version < other.version


def is_torn(rows: Sequence[Row]) -> bool:
    """Whether one sample's rows show only a part of some put."""
    return any(is_behind(row, other) for row in rows for other in rows)
