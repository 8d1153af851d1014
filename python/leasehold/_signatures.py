"""Tells quickly whether a state is laid out as an earlier one was, so that its plans still hold.

Two states have equal signatures only if they have the same keys and plain values, and arrays of the
same types and shapes at the same addresses. A signature keeps no array alive.
"""

import collections
import operator
import sys
from collections.abc import Callable
from typing import Any, Generic, NamedTuple, TypeVar

import numpy as np

from leasehold import _codecs, _shards
from leasehold._shards import Shard

_T = TypeVar("_T")
_DEEPEST = 16
_KEPT = 8


class Signed(NamedTuple):
    signature: list[Any]
    given: list[Any]  # Its arrays, in the order of `_shards.split`.
    data: list[Any]  # This process's part of each.


class _Unusual(Exception):
    pass


def sign(state: Any) -> Signed | None:
    """None if it has anything unusual."""
    signed = Signed([], [], [])
    try:
        _add(signed, state, 0)
    except (_Unusual, RuntimeError, TypeError):  # `_shards.split` says what is wrong.
        return None
    return signed


def _add(signed: Signed, value: Any, depth: int) -> None:
    kind = type(value)
    if _codecs.is_json(value):
        signed.signature.append(repr(value))
    elif kind in (dict, collections.OrderedDict, list, tuple) and depth < _DEEPEST:
        is_dict = isinstance(value, dict)
        if is_dict and ("offsets" in value or "lengths" in value):  # `split` may merge those.
            raise _Unusual
        keys, items = ([*value], [*value.values()]) if is_dict else ([], value)
        if not {*map(type, keys)} <= {str, int}:
            raise _Unusual
        attributes = getattr(value, "__dict__", None)  # As a module's state dict has.
        signed.signature.append((kind, len(items), keys, bool(attributes)))
        if attributes:
            _add(signed, attributes, depth + 1)
        if items and {*map(type, items)} <= plain_tensors():
            _add_arrays(signed, items, items)
        else:
            for item in items:
                _add(signed, item, depth + 1)
    elif kind is Shard or _shards.is_dtensor(value):
        shard = value if kind is Shard else _shards.shard_of(value)
        signed.signature.append((kind, shard.global_shape, shard.offset))
        _add_arrays(signed, [value], [shard.data])
    else:
        _add_arrays(signed, [value], [value])


def _add_arrays(signed: Signed, given: Any, data: Any) -> None:
    """One NumPy array, or any number of tensors."""
    first = data[0]
    if type(first) is np.ndarray:
        if first.dtype.names is not None or first.dtype.metadata or first.dtype.hasobject:
            raise _Unusual
        place = first.ctypes.data, first.strides, first.flags.writeable
        signed.signature.append((first.dtype.type, first.dtype.str, first.shape, place))
    elif type(first) in plain_tensors():
        tensor = sys.modules["torch"].Tensor
        looks = [type, tensor.data_ptr, tensor.stride, tensor.is_conj, tensor.is_neg]
        looks += map(operator.attrgetter, ("dtype", "shape", "device", "requires_grad"))
        signed.signature.append([[*map(look, data)] for look in looks])
    else:
        raise _Unusual
    signed.given.extend(given)
    signed.data.extend(data)


def plain_tensors() -> set[type]:
    torch = sys.modules.get("torch")
    return {torch.Tensor, torch.nn.Parameter} if torch else set()


class Recent(Generic[_T]):
    """The values of the few keys that were used last. Keys need no hash, and threads no lock."""

    def __init__(self) -> None:
        self._entries: list[tuple[Any, _T]] = []

    def get(self, key: Any, make: Callable[[], _T]) -> _T:
        found = next((each for each in self._entries if each[0] == key), None) or (key, make())
        self._entries = [found, *(each for each in self._entries if each is not found)][:_KEPT]
        return found[1]
