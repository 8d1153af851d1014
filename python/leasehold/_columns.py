"""Turns a column of a TensorDict into one object for each row, and rows back into a column.

A row is a fixed-size header and then its bytes. The header has a tensor's dtype and shape, and says
whether its bytes are packed. Any other value has no dtype, and is in TransferQueue's own encoding.
"""

import functools
import itertools
import math
import pickle
import struct
from collections.abc import Iterable, Mapping, Sequence, Sized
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
_PACKED = 0x80  # Added to the count of dimensions. Old rows have a stamp in the 15 spare bytes.
_ASIDE = _CHUNK - _HEADER.size  # Of a row's bytes, in its first chunk.


class _Row(NamedTuple):
    dtype: str
    shape: tuple[int, ...]


def _name_of(dtype: torch.dtype) -> str:
    return str(dtype).removeprefix("torch.")


@functools.lru_cache(maxsize=1 << 12)
def _header(dtype: torch.dtype | None, shape: tuple[int, ...], is_packed: bool) -> bytes:
    name, padding = _name_of(dtype).encode() if dtype else b"", _MAX_DIMENSIONS - len(shape)
    return _HEADER.pack(name, len(shape) + is_packed * _PACKED, *shape, *[0] * padding)


@functools.lru_cache(maxsize=1 << 12)
def _parse(header: bytes) -> tuple[_Row | None, int | None]:
    """What the row is, and if it is packed, the size that it unpacks to."""
    name, form, *sizes = _HEADER.unpack(header)
    is_packed, dimensions = divmod(form, _PACKED)
    dtype, shape = name.rstrip(b"\0").decode(errors="replace"), tuple(sizes[:dimensions])
    if not is_packed:
        return _Row(dtype, shape) if dtype else None, None
    if not isinstance(found := vars(torch).get(dtype), torch.dtype) or min(shape, default=0) < 0:
        raise InvalidArgument(f"a row's header is damaged: it has {dtype!r} and {shape}")
    return _Row(dtype, shape), math.prod(shape) * found.itemsize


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
            rows = [form or row for form, row in zip(_cut(forms, sizes), rows, strict=True)]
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
    return [dtype] * len(shapes), shapes, _cut(_arrays.to_raw(elements), sizes)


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


def _cut(raw: _arrays.Raw, sizes: Sequence[int]) -> list[memoryview]:
    memory = raw.data
    bounds = itertools.accumulate(sizes, initial=0)
    return [memory[start:end] for start, end in itertools.pairwise(bounds)]


def read(leased: Leased, keys: Mapping[str, Sequence[str]]) -> dict[str, Any]:
    """Each field's column, as the built-in backend would give it."""
    return {field: _assemble(*stored) for field, stored in _read_stored(leased, keys).items()}


def read_rows(leased: Leased, keys: Mapping[str, Sequence[str]]) -> dict[str, Any]:
    """A list of each field's values."""
    stored = _read_stored(leased, keys).items()
    return {field: [*map(_decode, rows, places)] for field, (_, rows, places) in stored}


def _read_stored(
    leased: Leased, keys: Mapping[str, Sequence[str]]
) -> dict[str, tuple[_arrays.Raw, list[_Row | None], list[memoryview]]]:
    """For each field, its rows' bytes end to end, what each row is, and its part of those bytes.

    Any read fetches whole checksum chunks. So each row's first chunk, which has the header, is read
    aside and copied, and the rest goes straight to its place unless it is packed.
    """
    every = dict.fromkeys(itertools.chain.from_iterable(keys.values()))
    first_sizes = [min(leased.leases[key].size, _CHUNK) for key in every]
    firsts = dict(zip(every, _cut(_arrays.allocate(sum(first_sizes)), first_sizes), strict=True))
    leased.read(firsts, [*firsts.values()])
    filling = _Filling(leased, firsts)
    stored = {field: filling.add_column(column) for field, column in keys.items()}
    filling.finish()
    return stored


class _Filling:
    """What is left to do for rows whose first chunks have been read."""

    def __init__(self, leased: Leased, firsts: dict[str, memoryview]) -> None:
        self._leased = leased
        self._firsts = firsts
        self._long: list[str] = []
        self._rests: list[memoryview] = []
        self._forms: list[memoryview] = []
        self._unpacked: list[memoryview] = []

    def add_column(
        self, keys: Sequence[str]
    ) -> tuple[_arrays.Raw, list[_Row | None], list[memoryview]]:
        stored = [self._leased.leases[key].size - _HEADER.size for key in keys]
        if min(stored, default=0) < 0:
            raise InvalidArgument("a row is too short for its header")
        headers = [_parse(self._firsts[key][: _HEADER.size].tobytes()) for key in keys]
        sizes = [
            own if size is None else _packing.checked_size(own, size)
            for own, (_, size) in zip(stored, headers, strict=True)
        ]
        places = _cut(raw := _arrays.allocate(sum(sizes)), sizes)
        for key, own, (_, size), place in zip(keys, stored, headers, places, strict=True):
            if size is None:
                self._fill(key, place)
                continue
            form = self._firsts[key][_HEADER.size :]
            if len(form) < own:
                self._fill(key, form := _arrays.allocate(own).data)
            self._forms.append(form)
            self._unpacked.append(place)
        return raw, [row for row, _ in headers], places

    def _fill(self, key: str, place: memoryview) -> None:
        place[:_ASIDE] = self._firsts[key][_HEADER.size :]
        if len(place) > _ASIDE:
            self._long.append(key)
            self._rests.append(place[_ASIDE:])

    def finish(self) -> None:
        self._leased.read(self._long, self._rests, _CHUNK)
        _unpack_arrays(self._forms, self._unpacked)


def _assemble(raw: _arrays.Raw, rows: list[_Row | None], places: list[memoryview]) -> Any:
    if shapes := _joinable_shapes(rows):
        return _join(raw, shapes)
    return pack([*map(_decode, rows, places)])


def pack(values: list[Any]) -> Any:
    # The built-in backend takes a column of TensorDicts, but cannot give it back.
    if all(isinstance(value, TensorDict) for value in values):
        return maybe_dense_stack(values)
    if any(isinstance(value, TensorDict) for value in values):
        return NonTensorStack(*map(NonTensorData, values))
    return AsyncSimpleStorageManager._pack_field_values(values)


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
    return _deserialize(place) if row is None else _tensor(row.dtype, row.shape, np.array(place))


def _tensor(dtype: str, shape: tuple[int, ...], raw: _arrays.Raw) -> torch.Tensor:
    return _arrays.from_raw(_arrays.Spec("torch", dtype, [*shape], len(raw)), raw)
