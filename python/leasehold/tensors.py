"""Stores NumPy arrays, PyTorch tensors and nested dicts of them under one key, without pickle.

An object is the 4 bytes "LHT2", two little-endian uint32 lengths, the packed nest and the JSON of
`_tree.pack`, and then each array's elements in C order, starting at a multiple of 64 bytes.
Earlier releases stored "LHT1", with one length, and the whole value's layout as the JSON.
"""

import functools
import json
import struct
from collections.abc import Callable, Iterable, Mapping, Set
from typing import Any

import numpy as np

from leasehold import _arrays, _tree
from leasehold._errors import InvalidArgument
from leasehold._native import Client, View, _batch_getter, _getter, _unpack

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

_MAGIC = b"LHT2"
_PREFIX = struct.Struct("<4sII")
_OLD_MAGIC, _OLD_PREFIX_SIZE = b"LHT1", 8
_ALIGNMENT = 64
_SMALL_PART = 8  # An array is small if the mean of its value's arrays is this many times its size.
_JSON = json.JSONDecoder(parse_constant=float)  # Each NaN is its own object, and so its own key.
_TO_JSON = json.JSONEncoder(separators=(",", ":"), check_circular=False)
_ZEROS = np.zeros(_ALIGNMENT, np.uint8)


def _padding(size: int) -> int:
    return -size % _ALIGNMENT


def encode_parts(value: Any) -> tuple[Any, ...]:
    """A tuple of buffers for `Client.put`. They point into the arrays that are contiguous."""
    if value is None:
        raise TypeError("None cannot be stored, since it would look like a miss")
    packed, layout, arrays = _tree.pack(value)
    text = _TO_JSON.encode(layout).encode() if layout else b""
    gap = bytes(_padding(_PREFIX.size + len(packed) + len(text)))
    header = b"".join([_PREFIX.pack(_MAGIC, len(packed), len(text)), packed, text, gap])
    pieces: list[_arrays.Raw] = []
    for array in arrays:
        if pieces and (padding := _padding(len(pieces[-1]))):
            pieces.append(_ZEROS[:padding])
        pieces.append(_arrays.to_raw(array))
    return header, *(pieces or [_arrays.allocate(0)])


def encode(value: Any) -> tuple[bytes, _arrays.Raw]:
    """The same as a (header, data) pair. A lone contiguous array is not copied."""
    header, *pieces = encode_parts(value)
    return header, pieces[0] if len(pieces) == 1 else np.concatenate(pieces)


def decode(buffer: Any) -> Any:
    """The value in `buffer`, whose memory its arrays share. Over a `View` they are read-only.

    Small arrays are copied, so that keeping one does not keep the rest. Over a `View` or a
    `memoryview`, none is.
    """
    try:
        return _decode(buffer)
    except BaseException:
        if isinstance(buffer, View):
            buffer._forget_read()
        raise


def _read_header(raw: _arrays.Raw) -> tuple[bytes | None, int, int]:
    """The packed nest, and where the JSON starts and ends."""
    magic, first, second = _PREFIX.unpack_from(raw.data) if len(raw) >= _PREFIX.size else (0, 0, 0)
    if magic == _OLD_MAGIC:
        return None, _OLD_PREFIX_SIZE, _OLD_PREFIX_SIZE + first
    if magic != _MAGIC:
        raise InvalidArgument("the object was not stored by leasehold.tensors")
    start = _PREFIX.size + first
    return raw[_PREFIX.size : start].tobytes(), start, start + second


def _decode(buffer: Any) -> Any:
    raw = np.frombuffer(buffer, np.uint8)
    packed, start, end = _read_header(raw)
    try:
        if packed is not None and start == end:
            return _unpack(packed, [])
        layout = _tree.Layout.from_json(_JSON.decode(raw[start:end].tobytes().decode()))
        arrays = []
        shares_all = isinstance(buffer, View | memoryview)
        for spec in layout.specs:
            start = end + _padding(end)
            end = start + spec.size
            shares = shares_all or spec.size * _SMALL_PART * len(layout.specs) > len(raw)
            arrays.append(
                _arrays.from_raw(spec, raw[start:end] if shares else raw[start:end].copy())
            )
        built = layout.build(arrays)
        return built if packed is None else _unpack(packed, built)
    except (AttributeError, LookupError, RuntimeError, SyntaxError, TypeError, ValueError) as error:
        raise InvalidArgument(f"the object cannot be decoded: {error}") from error


def put(client: Client, key: str | bytes, value: Any, **options: Any) -> int | None:
    """`Client.put`, with its options, for an array or a nest of dicts, lists and tuples."""
    return client.put(key, encode_parts(value), **options)


def put_many(
    client: Client, items: Mapping[Any, Any] | Iterable[tuple[Any, Any]], **options: Any
) -> list[Any]:
    """`put` for each item of a mapping, or each (key, value) tuple, in one batch."""
    pairs = items.items() if hasattr(items, "items") else items
    encoded = map(_encode_pair, pairs)
    return client.put_many([*encoded] if Client._holds_its_items(pairs) else encoded, **options)


def put_under(client: Client, prefix: str | bytes, value: Any, **options: Any) -> str:
    """`put` under a new key that begins with `prefix`, as in `Client.put_under`."""
    return client.put_under(prefix, encode_parts(value), **options)


def put_many_under(
    client: Client, prefix: str | bytes, values: Iterable[Any], **options: Any
) -> list[Any]:
    """`put_under` for each value, in one batch."""
    # A mapping or a string is one value, and would otherwise be taken for its keys or characters.
    if isinstance(values, Mapping | Set | str | bytes):
        raise TypeError(
            f"put_many_under takes values in order, as in a list, not {type(values).__name__}"
        )
    encoded = map(encode_parts, values)
    held = [*encoded] if Client._holds_its_items(values) else encoded
    return client.put_many_under(prefix, held, **options)


def _encode_pair(pair: Any) -> tuple[Any, Any]:
    if not (isinstance(pair, tuple) and len(pair) == 2):
        raise TypeError("put_many takes a mapping or (key, value) tuples")
    return pair[0], encode_parts(pair[1])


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
