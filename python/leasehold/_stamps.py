"""Tells which put of a TransferQueue job wrote a row.

Each field of a sample is an object, and TransferQueue gives a cleared sample's index to another.
So a put stamps its rows, and the controller records the same id with each cell, in one step.
"""

import secrets
import struct
from collections.abc import Iterable, Mapping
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


def is_torn(rows: Mapping[int, tuple[Stamp, int | None]]) -> bool:
    """Whether one sample's rows, by field number, show only a part of some put.

    Each comes with the put that the controller has recorded for it, if it has.
    A field may differ from the others because a later put wrote it alone. It is no such field if
    its own put wrote the other too, or if the controller knows it, and not yet the other.
    """
    for field, (stamp, recorded) in rows.items():
        is_newer = recorded is not None and recorded != stamp.put
        for other_field, (other, other_recorded) in rows.items():
            if other.put == stamp.put or not stamp.wrote(other_field):
                continue
            is_other_known = other_recorded == other.put
            if other.wrote(field) or (is_newer and is_other_known):
                return True
    return False
