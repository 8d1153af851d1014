"""Work queues: writers put items, and takers get them without knowing their keys."""

import array
import functools
import operator
import sys
from collections.abc import Iterable
from typing import Any

from leasehold._batch import BYTES, TENSORS, Batch, allocate, is_one_value
from leasehold._errors import InvalidArgument
from leasehold._imports import load
from leasehold._native import Client
from leasehold._ranks import Rank

Name = str | bytes
Described = tuple[Name, int, int]  # The name, the limit and max_deliveries.


def encode(value: Any) -> tuple[Any, int]:
    if type(value) in (bytes, bytearray, memoryview):
        return value, BYTES
    return load("leasehold.tensors").encode_parts(value), TENSORS


def encode_all(values: Iterable[Any]) -> list[tuple[Any, int]]:
    if is_one_value(values) or isinstance(values, array.array):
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
    if is_one_value(names):
        raise TypeError("put_many takes a list of names as part, one for each value")
    if isinstance(parts, bool):
        raise TypeError("parts is a number, not a bool")
    return item, min(max(operator.index(parts), 0), sys.maxsize), [*names]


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
        fetch: bool = True,
        view: bool = False,
    ) -> Batch:
        """Up to `count` items, roughly the oldest, waiting up to `wait` for `at_least` of them.

        All ranks of `group` call this together. Each gets `at_least` items, or none gets any.
        Without `fetch`, no bytes are read until the batch or a share is asked for its `values`.
        With `view`, items that are on this host are mapped, and so are read-only.
        """
        arguments = count, wait, at_least, min_step, set_aside, fetch, view, allocate
        take = functools.partial(self.client._queue_take, self._described, *arguments)
        return Batch(self, *(take(None) if group is None else Rank(group).take(take)), view)

    def stats(self) -> dict[str, Any]:
        """The queue's figures, over all nodes."""
        return self.client._queue_stats(self._described)

    def clear(self) -> None:
        """Removes every item, taken or not."""
        self.client._queue_clear(self._described)

    def __repr__(self) -> str:
        return f"<leasehold.Queue {self.name!r}>"
