"""Turns a column of a TensorDict into one object for each row, and rows back into a column.

A row is a fixed-size header and then its bytes. The header gives a tensor's dtype and shape, or is
all zero for any other value, which is then in TransferQueue's own encoding.
"""

import functools
import itertools
import math
import struct
from collections.abc import Sequence
from typing import Any, NamedTuple

import numpy as np
import torch
from tensordict import NonTensorData, NonTensorStack
from transfer_queue.storage.managers.simple_storage_manager import AsyncSimpleStorageManager
from transfer_queue.utils import serial_utils

from leasehold import _arrays
from leasehold._leased import Leased

_CHUNK = 64 << 10  # The bytes under one checksum. Only speed depends on it.
_MAX_DIMENSIONS = 12
_HEADER = struct.Struct(f"<31sB{_MAX_DIMENSIONS}q")
_NOT_A_TENSOR = bytes(_HEADER.size)


class _Row(NamedTuple):
    dtype: str
    shape: tuple[int, ...]


@functools.lru_cache(maxsize=1 << 16)
def _pack(dtype: torch.dtype, shape: tuple[int, ...]) -> bytes:
    name = str(dtype).removeprefix("torch.").encode()
    return _HEADER.pack(name, len(shape), *shape, *[0] * (_MAX_DIMENSIONS - len(shape)))


@functools.lru_cache(maxsize=1 << 16)
def _unpack(header: bytes) -> _Row | None:
    name, dimensions, *shape = _HEADER.unpack(header)
    dtype = name.rstrip(b"\0").decode()
    return _Row(dtype, tuple(shape[:dimensions])) if dtype else None


def row_shapes(column: torch.Tensor) -> list[tuple[int, ...]]:
    if not column.is_nested:
        return [tuple(column.shape[1:])] * len(column)
    if not _is_packed(column):
        return [tuple(row.shape) for row in column.unbind()]
    rest = column.shape[2:]
    return [(length, *rest) for length in column.offsets().diff().tolist()]


def _is_packed(column: torch.Tensor) -> bool:
    """Whether a nested tensor's rows lie end to end in its values, and vary only in length."""
    return bool(
        column.layout == torch.jagged
        and column.lengths() is None
        and not isinstance(column.shape[1], int)
    )


def split(column: Any) -> list[tuple[bytes, Any]]:
    """Each row as a (header, data) pair. A tensor's rows point into its memory."""
    if isinstance(column, NonTensorStack | NonTensorData):
        return [_encode(value) for value in column.tolist()]
    if not isinstance(column, torch.Tensor) or column.dim() > _MAX_DIMENSIONS:
        return [_encode(value) for value in column]
    if not column.is_nested:
        elements = column
    elif _is_packed(column):
        elements = column.values()[int(column.offsets()[0]) :]
    else:
        return [_encode(row) for row in column.unbind()]
    shapes, dtype = row_shapes(column), column.dtype
    sizes = [math.prod(shape) * dtype.itemsize for shape in shapes]
    rows = _cut(_arrays.to_raw(elements), sizes)
    return [(_pack(dtype, shape), row) for shape, row in zip(shapes, rows, strict=True)]


def _encode(value: Any) -> tuple[bytes, Any]:
    if isinstance(value, torch.Tensor) and _is_plain(value):
        return _pack(value.dtype, tuple(value.shape)), _arrays.to_raw(value)
    frames = serial_utils.encode(value)
    data = bytearray(serial_utils.calc_packed_size(frames))
    serial_utils.pack_into(data, frames)
    return _NOT_A_TENSOR, data


def _is_plain(tensor: torch.Tensor) -> bool:
    dense = tensor.layout == torch.strided and not tensor.is_nested
    return bool(dense and tensor.dim() <= _MAX_DIMENSIONS)


def _cut(raw: _arrays.Raw, sizes: Sequence[int]) -> list[memoryview]:
    memory = raw.data
    bounds = itertools.accumulate(sizes, initial=0)
    return [memory[start:end] for start, end in itertools.pairwise(bounds)]


def read(leased: Leased, keys: Sequence[str]) -> Any:
    """The rows under `keys`, in the container that TransferQueue's built-in backend would give."""
    sizes = [leased.leases[key].size - _HEADER.size for key in keys]
    raw = _arrays.allocate(sum(sizes))
    places = _cut(raw, sizes)
    rows = _read_rows(leased, keys, places)
    if shapes := _joinable_shapes(rows):
        return _join(raw, shapes)
    values = [_decode(row, place) for row, place in zip(rows, places, strict=True)]
    return AsyncSimpleStorageManager._pack_field_values(values)


def _read_rows(leased: Leased, keys: Sequence[str], places: list[memoryview]) -> list[_Row | None]:
    """Fills `places` with the rows' bytes, and gives their headers.

    Any read fetches whole checksum chunks. So each row's first chunk, which has the header, is read
    aside and copied, and the rest goes straight to its place.
    """
    aside = _CHUNK - _HEADER.size
    sizes = [_HEADER.size + min(len(place), aside) for place in places]
    firsts = _cut(_arrays.allocate(sum(sizes)), sizes)
    leased.read(keys, firsts)
    long = [i for i, place in enumerate(places) if len(place) > aside]
    leased.read([keys[i] for i in long], [places[i][aside:] for i in long], _CHUNK)
    for first, place in zip(firsts, places, strict=True):
        place[:aside] = first[_HEADER.size :]
    return [_unpack(first[: _HEADER.size].tobytes()) for first in firsts]


def _joinable_shapes(rows: list[_Row | None]) -> list[_Row]:
    """The rows, if all are tensors that differ only in length. Otherwise nothing."""
    tensors = [row for row in rows if row is not None]
    kinds = {(dtype, len(shape), shape[1:]) for dtype, shape in set(tensors)}
    return tensors if len(tensors) == len(rows) and len(kinds) == 1 else []


def _join(raw: _arrays.Raw, rows: list[_Row]) -> torch.Tensor:
    dtype, first = rows[0]
    if not first:
        return _tensor(dtype, (len(rows),), raw)
    lengths = [shape[0] for _, shape in rows]
    values = _tensor(dtype, (sum(lengths), *first[1:]), raw)
    offsets = torch.tensor([*itertools.accumulate(lengths, initial=0)])
    return torch.nested.nested_tensor_from_jagged(
        values, offsets, min_seqlen=min(lengths), max_seqlen=max(lengths)
    )


def _decode(row: _Row | None, place: memoryview) -> Any:
    aligned = np.array(place)
    if row is None:
        return serial_utils.decode(serial_utils.unpack_from(aligned.data))
    return _tensor(row.dtype, row.shape, aligned)


def _tensor(dtype: str, shape: tuple[int, ...], raw: _arrays.Raw) -> torch.Tensor:
    return _arrays.from_raw(_arrays.Spec("torch", dtype, [*shape], len(raw)), raw)
