"""Turns a column of a TensorDict into one object for each row, and rows back into a column.

A row is a fixed-size header and then its bytes. The header has a tensor's dtype and shape, and says
whether its bytes are packed. Any other value has no dtype, and is in TransferQueue's own encoding.
"""

import functools
import itertools
import math
import pickle
import struct
from collections.abc import Iterable, Iterator, Mapping, Sequence, Sized
from typing import Any, NamedTuple

import numpy as np
import torch
from msgspec import msgpack
from tensordict import NonTensorData, NonTensorStack, TensorDict, maybe_dense_stack
from transfer_queue.storage.managers.simple_storage_manager import AsyncSimpleStorageManager
from transfer_queue.utils import serial_utils

from leasehold import _arrays, _packing
from leasehold._errors import InvalidArgument
from leasehold._leased import Leased
from leasehold._native import _pack_arrays, _unpack_arrays

_CHUNK = 64 << 10  # The bytes under one checksum. Only speed depends on it.
_MAX_DIMENSIONS = 12
_MAX_NAME = 16
_HEADER = struct.Struct(f"<{_MAX_NAME}s15xB{_MAX_DIMENSIONS}q")
_HEADER_BY_LENGTH = struct.Struct(f"<32sq{_HEADER.size - 40}s")  # A column's rows vary in no more.
_PACKED = 0x80  # Added to the count of dimensions. Old rows have a stamp in the 15 spare bytes.
_MOST_ASIDE = 1 << 10  # Rows of several columns, whose first chunks are read in one step.
_SMALL = 16 << 10  # To copy so many bytes costs less than to pin them.
_ASIDE = _CHUNK - _HEADER.size  # Of a row's bytes, in its first chunk.


class _Kind(NamedTuple):
    """What a row's header says, but for the length of its first dimension."""

    dtype: str  # Empty unless it is a tensor.
    dimensions: int
    rest: tuple[int, ...]  # Of its shape.
    unit: int | None  # If it is packed, the bytes that it unpacks to for each of that length.


class _Column(NamedTuple):
    """Rows end to end."""

    raw: _arrays.Raw
    kinds: list[_Kind]
    lengths: list[int]
    sizes: list[int]


def _name_of(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")


@functools.lru_cache(maxsize=1 << 12)
def _header(dtype: torch.dtype | None, shape: tuple[int, ...], is_packed: bool) -> bytes:
    name, padding = _name_of(dtype).encode() if dtype else b"", _MAX_DIMENSIONS - len(shape)
    return _HEADER.pack(name, len(shape) + is_packed * _PACKED, *shape, *[0] * padding)


@functools.lru_cache(maxsize=1 << 12)
def _parse(front: bytes, back: bytes) -> _Kind:
    name, form, _, *sizes = _HEADER.unpack(front + bytes(8) + back)
    is_packed, dimensions = divmod(form, _PACKED)
    dtype, rest = name.rstrip(b"\0").decode(errors="replace"), (*sizes[: max(dimensions - 1, 0)],)
    if not is_packed:
        return _Kind(dtype, dimensions, rest, None)
    if not isinstance(found := vars(torch).get(dtype), torch.dtype) or min(rest, default=0) < 0:
        raise InvalidArgument(f"a row's header is damaged: it has {dtype!r} and {rest}")
    return _Kind(dtype, dimensions, rest, math.prod(rest) * found.itemsize)


def row_shapes(column: torch.Tensor) -> list[tuple[int, ...]]:
    if not column.is_nested:
        return [tuple(column.shape[1:])] * len(column)
    if not _lies_end_to_end(column):
        return [tuple(row.shape) for row in column.unbind()]
    rest = column.values().shape[1:]
    return [(length, *rest) for length in column.offsets().diff().tolist()]


def _lies_end_to_end(column: torch.Tensor) -> bool:
    """Whether a nested tensor's rows lie end to end in its values, and vary only in length.

    Its shape may not tell. verl sets the ragged dimension by hand, once a pickle has lost it.
    """
    return bool(
        column.layout == torch.jagged
        and column.lengths() is None
        and getattr(column, "_ragged_idx", None) == 1
        and column.offsets()[-1] <= len(column.values())
    )


def column_of(data: TensorDict, field: str) -> Any:
    """What has one item for each sample, by the rules of the built-in backend."""
    column, count = data.get(field), len(data)
    if isinstance(column, NonTensorStack):
        return column.tolist()
    if not isinstance(column, NonTensorData):
        return column
    # An array of strings or objects is wrapped whole, and still stands for a row in each item.
    value = column.data
    if not isinstance(value, Sized) or isinstance(value, str | bytes | dict):
        return [value] * count
    if isinstance(value, list | TensorDict) or getattr(value, "ndim", 0) > 0:
        whole: Any = value
        return whole if len(whole) == count else whole[:count]
    raise InvalidArgument(f"{field!r} holds a {type(value).__name__}, which has no rows")


def split(column: Any, pack: _packing.Pack) -> list[tuple[bytes, Any]]:
    """Each row as a (header, data) pair. A tensor's rows point into its memory, or are packed."""
    dtypes, shapes, rows = _split(column)
    sizes = [0] * len(rows)
    if pack != "none":
        widths = [*map(_arrays.width_to_narrow, dtypes)]
        tensors = [row if dtype else b"" for dtype, row in zip(dtypes, rows, strict=True)]
        forms, sizes = _pack_arrays(tensors, widths, pack == "lz4", _arrays.allocate)
        if forms is not None:
            rows = [form or row for form, row in zip(_cut_or_copy(forms, sizes), rows, strict=True)]
    return [*zip(map(_header, dtypes, shapes, map(bool, sizes)), rows, strict=True)]


def _split(column: Any) -> Iterable[Sequence[Any]]:
    """The rows' dtypes, shapes and bytes."""
    if not isinstance(column, torch.Tensor) or not (column.is_nested or _is_plain(column)):
        return _encode_each(column)
    if not column.is_nested:
        elements = column
    elif _lies_end_to_end(column) and _fits_header(column):
        elements = column.values()[int(column.offsets()[0]) :]
    else:
        return _encode_each(column.unbind())
    shapes, dtype = row_shapes(column), column.dtype
    sizes = [math.prod(shape) * dtype.itemsize for shape in shapes]
    return [dtype] * len(shapes), shapes, _cut_or_copy(_arrays.to_raw(elements), sizes)


def _encode_each(values: Iterable[Any]) -> Iterable[Sequence[Any]]:
    return [*zip(*map(_encode, values), strict=True)] or ([], [], [])


def _encode(value: Any) -> tuple[torch.dtype | None, tuple[int, ...], Any]:
    if isinstance(value, torch.Tensor) and _is_plain(value):
        return value.dtype, tuple(value.shape), _arrays.to_raw(value)
    return None, (), _serialize(value)


class _Encoder(serial_utils.MsgpackEncoder):  # type: ignore[misc]
    def _encode_tensor(self, tensor: torch.Tensor) -> Any:
        # The base calls numpy(), which would leave the caller's storage unresizable.
        form = torch.contiguous_format if _is_plain(tensor) else torch.preserve_format
        return super()._encode_tensor(tensor.detach().clone(memory_format=form))

    def _encode_tensordict(self, value: Any) -> Any:
        # The base turns the entries that are not tensors into dicts of their internals.
        return msgpack.Ext(serial_utils.CUSTOM_TYPE_PICKLE, pickle.dumps(value.clone().cpu()))

    def _encode_numpy(self, array: Any) -> Any:
        if array.dtype.names is not None:
            raise TypeError("the decoder cannot parse this dtype")  # The base then pickles it.
        return super()._encode_numpy(array)


_ENCODER = _Encoder()


def _serialize(value: Any) -> bytearray:
    try:
        frames = _ENCODER.encode(value)
    except serial_utils._ENCODE_FALLBACK_ERRORS:
        frames = [serial_utils._PICKLE_FALLBACK_SENTINEL, pickle.dumps(value)]
    data = bytearray(serial_utils.calc_packed_size(frames))
    serial_utils.pack_into(data, frames)
    return data


def _deserialize(data: Any) -> Any:
    """Each array gets aligned memory of its own."""
    return serial_utils.decode([bytearray(frame) for frame in serial_utils.unpack_from(data)])


def copy(value: Any) -> Any:
    """`value` as it would arrive at the built-in backend's storage."""
    return _deserialize(_serialize(value))


def _is_plain(tensor: torch.Tensor) -> bool:
    dense = tensor.layout == torch.strided and not tensor.is_nested
    return bool(dense and _fits_header(tensor))


def _fits_header(tensor: torch.Tensor) -> bool:
    return bool(tensor.dim() <= _MAX_DIMENSIONS and len(_name_of(tensor.dtype)) <= _MAX_NAME)


def _cut_or_copy(raw: _arrays.Raw, sizes: Sequence[int]) -> list[Any]:
    return _slices(raw.tobytes() if len(raw) <= _SMALL else raw.data, sizes)


def _slices(whole: Any, sizes: Sequence[int]) -> list[Any]:
    """Thousands of memoryviews would set off a full garbage collection. Bytes and arrays do not."""
    if len(sizes) == 1:
        return [whole[: sizes[0]]]
    bounds = itertools.accumulate(sizes, initial=0)
    return [whole[start:end] for start, end in itertools.pairwise(bounds)]


def read(leased: Leased, keys: Mapping[str, Sequence[str]]) -> dict[str, Any]:
    """Each field's column, as the built-in backend would give it."""
    return dict(zip(keys, map(_assemble, _read_columns(leased, [*keys.values()])), strict=True))


def read_rows(leased: Leased, keys: Mapping[str, Sequence[str]]) -> dict[str, Any]:
    """A list of each field's values."""
    return dict(zip(keys, map(_values, _read_columns(leased, [*keys.values()])), strict=True))


def _read_columns(leased: Leased, columns: list[Sequence[str]]) -> Iterator[_Column]:
    """Any read fetches whole checksum chunks. So each row's first chunk, which has the header, is
    read aside and copied, and the rest goes straight to its place unless it is packed."""
    count = len(columns[0]) if columns else 1
    step = max(_MOST_ASIDE // count, 1)
    for start in range(0, len(columns), step):
        keys = [*itertools.chain.from_iterable(columns[start : start + step])]
        stored = [leased.leases[key].size - _HEADER.size for key in keys]
        if min(stored) < 0:
            raise InvalidArgument("a row is too short for its header")
        aside = [_CHUNK if size > _ASIDE else size + _HEADER.size for size in stored]
        leased.read(keys, _slices(firsts := _arrays.allocate(sum(aside)), aside))
        starts = [*itertools.accumulate(aside, initial=0)]
        for own in (slice(at, at + count) for at in range(0, len(keys), count)):
            yield _finish_column(leased, keys[own], stored[own], firsts, starts[own])


def _finish_column(
    leased: Leased, keys: list[str], stored: list[int], firsts: _arrays.Raw, starts: list[int]
) -> _Column:
    """`starts` has where each row's first chunk is in `firsts`."""
    kinds, lengths, sizes, aside = [], [], [], firsts.data
    for start, size in zip(starts, stored, strict=True):
        front, length, back = _HEADER_BY_LENGTH.unpack_from(aside, start)
        kinds.append(kind := _parse(front, back))
        lengths.append(length := length if kind.dimensions else 1)
        sizes.append(size if kind.unit is None else _packing.checked_size(size, kind.unit * length))
    raw = _arrays.allocate(sum(sizes))
    long, rests, forms, unpacked, whole, end = [], [], [], [], raw.data, 0
    for key, start, own, kind, size in zip(keys, starts, stored, kinds, sizes, strict=True):
        body, at, end = start + _HEADER.size, end, end + size
        if own > _ASIDE:
            form = raw[at:end] if kind.unit is None else _arrays.allocate(own)
            form[:_ASIDE] = firsts[body : body + _ASIDE]
            long.append(key)
            rests.append(form[_ASIDE:])
        elif kind.unit is None:
            whole[at:end] = aside[body : body + own]
        else:
            form = firsts[body : body + own]
        if kind.unit is not None:
            forms.append(form)
            unpacked.append(raw[at:end])
    if long:
        leased.read(long, rests, _CHUNK)
    _unpack_arrays(forms, unpacked)
    return _Column(raw, kinds, lengths, sizes)


def _assemble(column: _Column) -> Any:
    kinds = {kind[:3] for kind in {*column.kinds}}
    return _join(column) if len(kinds) == 1 and column.kinds[0].dtype else pack(_values(column))


def pack(values: list[Any]) -> Any:
    # The built-in backend takes a column of TensorDicts, but cannot give it back.
    are_dicts = [issubclass(each, TensorDict) for each in {*map(type, values)}]
    if all(are_dicts):
        return maybe_dense_stack(values)
    if any(are_dicts):
        return NonTensorStack(*map(NonTensorData, values))
    return AsyncSimpleStorageManager._pack_field_values(values)


def _join(column: _Column) -> torch.Tensor:
    """Its rows are tensors that differ only in length."""
    raw, (kind, *_), lengths, _ = column
    values = _tensor(kind.dtype, (sum(lengths), *kind.rest), raw)
    if not kind.dimensions:
        return values
    offsets = torch.from_numpy(np.cumsum([0, *lengths]))
    return torch.nested.nested_tensor_from_jagged(
        values, offsets, min_seqlen=min(lengths), max_seqlen=max(lengths)
    )


def _values(column: _Column) -> list[Any]:
    whole, bounds = column.raw.data, itertools.pairwise(itertools.accumulate([0, *column.sizes]))
    return [*map(_decode, column.kinds, column.lengths, (whole[a:b] for a, b in bounds))]


def _decode(kind: _Kind, length: int, place: memoryview) -> Any:
    if not kind.dtype:
        return _deserialize(place)
    return _tensor(kind.dtype, (length, *kind.rest) if kind.dimensions else (), np.array(place))


def _tensor(dtype: str, shape: tuple[int, ...], raw: _arrays.Raw) -> torch.Tensor:
    return _arrays.from_raw(_arrays.Spec("torch", dtype, [*shape], len(raw)), raw)
