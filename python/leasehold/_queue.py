"""Work queues: writers put items, and takers get them without knowing their keys."""

import array
import functools
import mmap
import operator
import sys
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from leasehold._errors import InvalidArgument
from leasehold._imports import load
from leasehold._native import Client, _Batch
from leasehold._ranks import Rank

# An item's format. The tensors module needs NumPy, so it is imported only for an item of its own.
_BYTES, _TENSORS = range(2)

Name = str | bytes
Described = tuple[Name, int, int]  # The name, the limit and max_deliveries.
Taken = tuple[_Batch, list[tuple[Any, int, int | None, bool, str | None]]]


def encode(value: Any) -> tuple[Any, int]:
    if type(value) in (bytes, bytearray, memoryview):
        return value, _BYTES
    return load("leasehold.tensors").encode_parts(value), _TENSORS


def _is_one_value(given: object) -> bool:
    """Whether iterating over it would give its characters, bytes, keys or fields."""
    return (
        isinstance(given, str | bytes | bytearray | memoryview | mmap.mmap)
        or hasattr(given, "_fields")
        or (hasattr(given, "keys") and getattr(given, "ndim", None) != 1)  # Not a pandas Series.
        or isinstance(given, Mapping)
    )


def encode_all(values: Iterable[Any]) -> list[tuple[Any, int]]:
    if _is_one_value(values) or isinstance(values, array.array):
        raise TypeError(f"put_many takes a list of items, not one {type(values).__name__}")
    if not Client._holds_its_items(values):  # It may fill one buffer again and again.
        return [(_copied(data), form) for data, form in map(encode, values)]
    return [encode(value) for value in values]


def _copied(data: Any) -> bytes:
    return b"".join(data) if isinstance(data, tuple) else bytes(data)


def name_parts(
    item: Name | None, names: Iterable[Name] | None, parts: int | None
) -> tuple[Name, int, list[Name]] | None:
    if item is None and names is None and parts is None:
        return None
    if item is None or names is None or parts is None:
        raise InvalidArgument("item, part and parts are given together")
    if _is_one_value(names):
        raise TypeError("put_many takes a list of names as part, one for each value")
    if isinstance(parts, bool):
        raise TypeError("parts is a number, not a bool")
    return item, min(max(operator.index(parts), 0), sys.maxsize), [*names]


def allocate(size: int) -> Any:
    return load("leasehold._buffers").allocate(size)


def _decode(buffer: Any, item_format: int) -> Any:
    if type(buffer) is dict:
        return {name: _decode(*part) for name, part in buffer.items()}
    if item_format != _TENSORS:
        return buffer if item_format == _BYTES else bytes(buffer)
    return load("leasehold.tensors").decode(buffer)


class BatchItems:
    """The items of a batch, each leased to its taker alone. It is false if there are none."""

    def __init__(self, taken: Taken) -> None:
        self._leases, self._items = taken
        self._leases.mark_seen()
        self._values: list[Any] | None = None
        self._handled_at_take = sys.exc_info()[1]

    @property  # Before 3.12, cached_property has a lock that a forked child may inherit held.
    def values(self) -> list[Any]:
        """What was put, or a dict of parts. Arrays are writable, on the CPU, and outlive this."""
        if self._values is None:
            self._leases.mark_read()
            self._values = [_decode(buffer, kind) for buffer, kind, _, _, _ in self._items]
        return self._values

    @property
    def steps(self) -> list[int | None]:
        return [step for _, _, step, _, _ in self._items]

    @property
    def redelivered(self) -> list[bool]:
        """Whether each was delivered before, or may have been by a node that has since failed."""
        return [again for _, _, _, again, _ in self._items]

    @property
    def names(self) -> list[str | None]:
        """The `item` that each was put as, or None if it has no parts."""
        return [name for _, _, _, _, name in self._items]

    @property
    def keys(self) -> list[str]:
        """Each item's key, which is the same at every delivery."""
        return [self._leases.key(i) for i in range(len(self))]

    def __len__(self) -> int:
        return len(self._items)

    def __iter__(self) -> Iterator[Any]:
        return iter(self.values)

    def __repr__(self) -> str:
        return f"<leasehold.{type(self).__name__} of {len(self)}>"

    def _chosen(self, indices: Iterable[int] | None) -> list[int]:
        every = range(len(self))
        if indices is None:
            return [*every]
        if _is_one_value(indices):
            raise TypeError(f"done takes a list of indices, not a {type(indices).__name__}")
        given = [i.item() if hasattr(i, "item") else i for i in indices]
        if any(isinstance(i, bool) for i in given):
            raise TypeError("done takes indices, not a mask: [i for i, x in enumerate(mask) if x]")
        chosen = [every[operator.index(i)] for i in given]
        if len({*chosen}) < len(chosen):
            raise InvalidArgument("done was given an index twice, as by a mask of 0 and 1")
        return chosen

    def _has_failed(self, said: bool | None) -> bool:
        if said is not None:
            return said
        handled = sys.exc_info()[1]
        raising = handled is not None and handled is not self._handled_at_take
        return raising or self._values is not None


class Batch(BatchItems):
    """What a take gives. Leaving `with`, or dropping it, hands back the items that are not done."""

    def done(
        self, indices: Iterable[int] | None = None, *, return_exceptions: bool = False
    ) -> list[Any]:
        """Frees the items, or those at `indices`. For each item, only one call ever gives True."""
        return self._leases.done(self._chosen(indices), return_exceptions)

    def hand_back(self, *, failed: bool | None = None) -> None:
        """Lets other takers have the items that are not done.

        That counts towards `max_deliveries`. For a batch that is short of `at_least` it does so
        only after `done`, or if it `failed`: by default, in an exception or once `values` was read.
        """
        self._leases.hand_back(self._has_failed(failed))

    def __enter__(self) -> "Batch":
        return self

    def __exit__(self, *raised: object) -> None:
        self.hand_back(failed=raised[0] is not None)


class Queue:
    """A work queue, from `Client.queue`. It can be pickled, as its client can."""

    def __init__(self, client: Client, described: Described) -> None:
        self.client = client
        self.name = described[0]
        self._described = described

    def put(
        self,
        value: Any,
        *,
        step: int | None = None,
        wait: float = 0.0,
        ttl: float | None = None,
        item: Name | None = None,
        part: Name | None = None,
        parts: int | None = None,
    ) -> bool | None:
        """Stores one item, whole or not at all: bytes, or whatever `leasehold.tensors` stores.

        With `item`, it is the `part` of that name, of an item that is ready once it has `parts`.
        It then gives True if this call has stored the part, and False if it was a repeat.
        """
        named = name_parts(item, None if part is None else [part], parts)
        stored: list[bool | None] = self.client._queue_put(
            self._described, [encode(value)], named, step, wait, ttl, False
        )
        return stored[0]

    def put_many(
        self,
        values: Iterable[Any],
        *,
        step: int | None = None,
        wait: float = 0.0,
        ttl: float | None = None,
        item: Name | None = None,
        part: Iterable[Name] | None = None,
        parts: int | None = None,
        return_exceptions: bool = False,
    ) -> list[Any]:
        """`put` for each value, in one message. Each result is that put's, or its error."""
        items = encode_all(values)
        return self.client._queue_put(
            self._described,
            items,
            name_parts(item, part, parts),
            step,
            wait,
            ttl,
            return_exceptions,
        )

    def take(
        self,
        count: int = 1,
        *,
        wait: float = 0.0,
        at_least: int = 1,
        min_step: int = 0,
        set_aside: bool = False,
        group: Any = None,
    ) -> Batch:
        """Up to `count` items, roughly the oldest, waiting up to `wait` for `at_least` of them.

        All ranks of `group` call this together. Each gets `at_least` items, or none gets any.
        """
        arguments = self._described, count, wait, at_least, min_step, set_aside, allocate
        take = functools.partial(self.client._queue_take, *arguments)
        return Batch(take(None) if group is None else Rank(group).take(take))

    def stats(self) -> dict[str, Any]:
        """The queue's figures, over all nodes."""
        return self.client._queue_stats(self._described)

    def clear(self) -> None:
        """Removes every item, taken or not."""
        self.client._queue_clear(self._described)

    def __repr__(self) -> str:
        return f"<leasehold.Queue {self.name!r}>"
