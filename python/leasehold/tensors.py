"""Stores NumPy arrays, PyTorch tensors and nested dicts of them under one key, without pickle.

An object is the 4 bytes "LHT2", two little-endian uint32 lengths, the packed nest and the JSON of
`_tree.pack`, and then each array's elements in C order, starting at a multiple of 64 bytes.
If some arrays are packed, it is "LHT3": the JSON also has each array's packed size, or 0, and the
packed forms lie end to end before the other arrays.
Earlier releases stored "LHT1", with one length, and the whole value's layout as the JSON.
"""

import functools
import json
import struct
from collections.abc import Callable, Iterable, Mapping, Set
from typing import Any

import numpy as np

from leasehold import _arrays, _buffers, _packing, _tree
from leasehold._errors import InvalidArgument
from leasehold._native import (
    Client,
    View,
    _batch_getter,
    _getter,
    _pack_arrays,
    _unpack,
    _unpack_arrays,
)
from leasehold._packing import Pack

__all__ = [
    "decode",
    "encode",
    "encode_parts",
    "get",
    "get_many",
    "put",
    "put_many",
    "put_many_under",
    "put_under",
]

_MAGIC, _MAGIC_IF_PACKED = b"LHT2", b"LHT3"
_PREFIX = struct.Struct("<4sII")
_OLD_MAGIC, _OLD_PREFIX_SIZE = b"LHT1", 8
_ALIGNMENT = 64
_SMALL_PART = 8  # An array is small if the mean of its value's arrays is this many times its size.
_WORTH_PACKING = 4096  # Bytes of arrays. A smaller value would only get slower.
_JSON = json.JSONDecoder(parse_constant=float)  # Each NaN is its own object, and so its own key.
_TO_JSON = json.JSONEncoder(separators=(",", ":"), check_circular=False)
_DAMAGE = (  # What a false header may cause.
    ArithmeticError,
    AssertionError,
    AttributeError,
    LookupError,
    RuntimeError,
    SyntaxError,
    TypeError,
    ValueError,
)
_ZEROS = np.zeros(_ALIGNMENT, np.uint8)


def _padding(size: int) -> int:
    return -size % _ALIGNMENT


def encode_parts(value: Any, *, pack: Pack = "ints") -> tuple[Any, ...]:
    """A tuple of buffers for `Client.put`. Unless packed, a contiguous array is not copied."""
    _packing.check(pack)
    if value is None:
        raise TypeError("None cannot be stored, since it would look like a miss")
    nest, layout, arrays = _tree.pack(value)
    magic, text, raws = _MAGIC, b"", [*map(_arrays.described_to_raw, arrays)]
    if layout:
        described: tuple[Any, ...] = layout
        if pack != "none" and sum(map(len, raws)) >= _WORTH_PACKING:
            widths = [_arrays.width_to_narrow(getattr(each, "dtype", None)) for each in arrays]
            forms, sizes = _pack_arrays(raws, widths, pack == "lz4", _arrays.allocate)
            if forms is not None:
                magic, described = _MAGIC_IF_PACKED, (*layout, sizes)
                raws = [forms, *(raw for raw, size in zip(raws, sizes, strict=True) if not size)]
        text = _TO_JSON.encode(described).encode()
    gap = bytes(_padding(_PREFIX.size + len(nest) + len(text)))
    header = b"".join([_PREFIX.pack(magic, len(nest), len(text)), nest, text, gap])
    pieces: list[_arrays.Raw] = []
    for raw in raws:
        if pieces and (padding := _padding(len(pieces[-1]))):
            pieces.append(_ZEROS[:padding])
        pieces.append(raw)
    return header, *(pieces or [_arrays.allocate(0)])


def encode(value: Any, *, pack: Pack = "ints") -> tuple[bytes, _arrays.Raw]:
    """The same as a (header, data) pair. A lone contiguous array is copied only to be packed."""
    header, *pieces = encode_parts(value, pack=pack)
    return header, pieces[0] if len(pieces) == 1 else np.concatenate(pieces)


def decode(buffer: Any) -> Any:
    """The value in `buffer`, whose memory its arrays share. Over a `View` they are read-only.

    Packed arrays get memory of their own. Small ones are copied too, so that keeping one does not
    keep the rest, but not over a `View` or a `memoryview`.
    """
    try:
        return _decode(buffer)
    except BaseException:
        if isinstance(buffer, View):
            buffer._forget_read()
        raise


def _read_header(raw: _arrays.Raw) -> tuple[bytes, bytes | None, int, int]:
    """The magic, the nest, and where the JSON starts and ends."""
    magic, first, second = _PREFIX.unpack_from(raw.data) if len(raw) >= _PREFIX.size else (0, 0, 0)
    if magic == _OLD_MAGIC:
        return magic, None, _OLD_PREFIX_SIZE, _OLD_PREFIX_SIZE + first
    if magic not in (_MAGIC, _MAGIC_IF_PACKED):
        raise InvalidArgument("the object was not stored by leasehold.tensors")
    start = _PREFIX.size + first
    return magic, raw[_PREFIX.size : start].tobytes(), start, start + second


def _unpacked(
    raw: _arrays.Raw, end: int, specs: list[_arrays.Spec], sizes: list[int]
) -> tuple[dict[int, _arrays.Raw], int]:
    """The bytes of the packed arrays that follow `end`, by number, and where their forms end."""
    end, forms, arrays = end + _padding(end), [], {}
    for number, (spec, size) in enumerate(zip(specs, sizes, strict=True)):
        if size:
            start, end = end, end + size
            if not start < end <= len(raw):
                raise InvalidArgument(f"a packed array of {size} bytes is cut short")
            forms.append(raw[start:end])
            arrays[number] = _buffers.allocate(_packing.checked_size(size, spec.size))
    _unpack_arrays(forms, [*arrays.values()])
    return arrays, end


def _decode(buffer: Any) -> Any:
    raw = np.frombuffer(buffer, np.uint8)
    magic, nest, start, end = _read_header(raw)
    try:
        if nest is not None and start == end:
            return _unpack(nest, [])
        described = _JSON.decode(raw[start:end].tobytes().decode())
        sizes = described.pop() if magic == _MAGIC_IF_PACKED else None
        layout = _tree.Layout.from_json(described)
        unpacked, end = ({}, end) if sizes is None else _unpacked(raw, end, layout.specs, sizes)
        arrays = []
        shares_all = isinstance(buffer, (View, memoryview))
        for number, spec in enumerate(layout.specs):
            if (own := unpacked.get(number)) is None:
                start = end + _padding(end)
                end = start + spec.size
                shares = shares_all or spec.size * _SMALL_PART * len(layout.specs) > len(raw)
                own = raw[start:end] if shares else raw[start:end].copy()
            arrays.append(_arrays.from_raw(spec, own))
        built = layout.build(arrays)
        return built if nest is None else _unpack(nest, built)
    except _DAMAGE as error:
        raise InvalidArgument(f"the object cannot be decoded: {error}") from error


def put(
    client: Client, key: str | bytes, value: Any, *, pack: Pack = "ints", **options: Any
) -> int | None:
    """`Client.put`, with its options, for an array or a nest of dicts, lists and tuples.

    `pack` is "ints" to narrow integers, "lz4" to compress all arrays as well, or "none".
    """
    return client.put(key, encode_parts(value, pack=pack), **options)


def put_many(
    client: Client,
    items: Mapping[Any, Any] | Iterable[tuple[Any, Any]],
    *,
    pack: Pack = "ints",
    **options: Any,
) -> list[Any]:
    """`put` for each item of a mapping, or each (key, value) tuple, in one batch."""
    pairs = items.items() if hasattr(items, "items") else items
    encoded = map(functools.partial(_encode_pair, _packing.check(pack)), pairs)
    return client.put_many([*encoded] if Client._holds_its_items(pairs) else encoded, **options)


def put_under(
    client: Client, prefix: str | bytes, value: Any, *, pack: Pack = "ints", **options: Any
) -> str:
    """`put` under a new key that begins with `prefix`, as in `Client.put_under`."""
    return client.put_under(prefix, encode_parts(value, pack=pack), **options)


def put_many_under(
    client: Client,
    prefix: str | bytes,
    values: Iterable[Any],
    *,
    pack: Pack = "ints",
    **options: Any,
) -> list[Any]:
    """`put_under` for each value, in one batch."""
    # A mapping or a string is one value, and would otherwise be taken for its keys or characters.
    if isinstance(values, Mapping | Set | str | bytes):
        raise TypeError(
            f"put_many_under takes values in order, as in a list, not {type(values).__name__}"
        )
    encoded = map(functools.partial(encode_parts, pack=_packing.check(pack)), values)
    held = [*encoded] if Client._holds_its_items(values) else encoded
    return client.put_many_under(prefix, held, **options)


def _encode_pair(pack: Pack, pair: Any) -> tuple[Any, Any]:
    if not (isinstance(pair, tuple) and len(pair) == 2):
        raise TypeError("put_many takes a mapping or (key, value) tuples")
    return pair[0], encode_parts(pair[1], pack=pack)


def _get_many(client: Client, keys: Iterable[str | bytes], wait: float) -> Callable[[], list[Any]]:
    return functools.partial(
        client.get_many, keys, wait=wait, allocate=_arrays.allocate, decode=decode
    )


@_getter
def get(client: Client, key: str | bytes, *, wait: float = 0.0) -> Any:
    """What was put, in writable memory on the CPU, or None on a miss."""
    return _get_many(client, [key], wait)


@_batch_getter
def get_many(client: Client, keys: Iterable[str | bytes], *, wait: float = 0.0) -> Any:
    """`get` for each key, in one batch. An error carries the other values in `results`."""
    return _get_many(client, keys, wait)
