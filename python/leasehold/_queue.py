"""Work queues: writers put items, and takers get them without knowing their keys."""

import array
import contextlib
import functools
import logging
import operator
import sys
from collections.abc import Callable, Iterable
from typing import Any

from leasehold import _packing
from leasehold._batch import BYTES, TENSORS, Batch, Taken, allocate, is_one_value
from leasehold._errors import InvalidArgument, Unavailable
from leasehold._imports import load
from leasehold._native import Client, _NewReservation
from leasehold._packing import Pack
from leasehold._ranks import Rank

Name = str | bytes
Names = Name | Iterable[Name]  # One for all values, or one for each.
# The name, the limit, max_deliveries, max_items, the readers and copies.
Described = tuple[Name, int, int, int, tuple[str, ...] | None, int]

_queues_put_to: set[Name] = set()
_ONLY_PART = b"\0"  # As kOnlyPart in queue.h.


def note_outcomes(queue: Name, outcomes: list[Any]) -> list[Any]:
    """Logs it once if the first named puts of this process were repeats, as after a restart."""
    if queue not in _queues_put_to and any(type(each) is bool for each in outcomes):
        _queues_put_to.add(queue)
        if not any(each is True for each in outcomes):
            logging.getLogger("leasehold").warning(
                "the first put to the queue %r stored nothing, since its item's name is taken. If "
                "this job has restarted with the same names, clear() the queue first",
                queue,
            )
    return outcomes


def with_defaults(pickled: Any) -> Described:
    """A handle that an earlier release has pickled lacks the last options."""
    described: Described = pickled + ("", 0, 10, 0, None, 0)[len(pickled) :]
    return described


def encode(value: Any, pack: Pack) -> tuple[Any, int]:
    if type(value) in (bytes, bytearray, memoryview):
        return value, BYTES
    return load("leasehold.tensors").encode_parts(value, pack=pack), TENSORS


def encode_all(values: Iterable[Any], pack: Pack) -> list[tuple[Any, int]]:
    if is_one_value(values) or isinstance(values, array.array):
        raise TypeError(f"put_many takes a list of items, not one {type(values).__name__}")
    encoded = (encode(value, pack) for value in values)
    if not Client._holds_its_items(values):  # It may fill one buffer again and again.
        return [(_copied(data), form) for data, form in encoded]
    return [*encoded]


def _copied(data: Any) -> bytes:
    return b"".join(data) if isinstance(data, tuple) else bytes(data)


def name_parts(
    count: int, item: Names | None, part: Names | None, parts: int | None, queue: Described
) -> tuple[list[Name], int, list[Name]] | None:
    """The item of each of `count` values, how many parts those have, and each value's part."""
    if item is None and part is None and parts is None:
        return None
    if item is not None and part is None and parts is None:
        part, parts = [_ONLY_PART] * count, 1
    if item is None or part is None or (parts is None and queue[4] is None):
        raise InvalidArgument("part is given with item, and with parts unless there are readers")
    if isinstance(parts, bool):
        raise TypeError("parts is a number, not a bool")
    if is_one_value(item) and is_one_value(part):
        raise TypeError("put_many takes a list of names as item or as part, one for each value")
    # To the library, 0 is no count at all. It refuses one that is too large.
    wanted = 0 if parts is None else min(operator.index(parts), sys.maxsize)
    if parts is not None and wanted < 1:
        wanted = sys.maxsize
    return _for_each(item, count), wanted, _for_each(part, count)


def _for_each(names: Any, count: int) -> list[Name]:
    if isinstance(names, set | frozenset) and len(names) > 1:
        raise TypeError("a set of names has no order, so give a list with one for each value")
    return [names] * count if is_one_value(names) or not isinstance(names, Iterable) else [*names]


def waits_for_stragglers(stale: str) -> bool:
    if stale not in ("drop", "wait"):
        raise InvalidArgument(f'stale is "drop" or "wait", not {stale!r}')
    return stale == "wait"


def wanted_parts(parts: Iterable[Name] | None) -> Iterable[Name] | None:
    if parts is None or is_one_value(parts):  # The library refuses a lone name.
        return parts
    if names := [*parts]:
        return names
    raise InvalidArgument("parts must have a name, or be None for all of them")


class Place:
    """An item's place in a queue. It is false if the item is finished or has ended already."""

    def __init__(self, item: Name, made: _NewReservation | None) -> None:
        self.item = item
        self._is_needed = made is not None
        if made is not None:
            made.keep()

    def __bool__(self) -> bool:
        return self._is_needed


class Reservation(Place):
    """What `reserve` gives. It need not be kept. An exception that leaves `with` gives it up."""

    def __init__(self, queue: "Queue", item: Name, made: _NewReservation | None) -> None:
        super().__init__(item, made)
        self._queue = queue

    def __enter__(self) -> "Reservation":
        return self

    def __exit__(self, *raised: object) -> None:
        if raised[0] is not None:
            with contextlib.suppress(Unavailable):  # It then lapses.
                self._queue.unreserve(self.item)


class Queue:
    """A work queue, from `Client.queue`. It can be pickled, as its client can."""

    def __init__(self, client: Client, described: Described, pack: Pack = "ints") -> None:
        self.client = client
        self.name = described[0]
        self._described = described
        self._pack = _packing.check(pack)

    def __setstate__(self, state: dict[str, Any]) -> None:
        Queue.__init__(self, state["client"], with_defaults(state["_described"]))
        self._pack = state.get("_pack", self._pack)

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

        With `item`, it has that name, or is the `part` of it that is ready once it has `parts`.
        With readers, `parts` may be left out, and the item is then ready with its first part.
        It then gives True if this call has stored the value, and False if it was a repeat.
        """
        named = name_parts(
            1,
            None if item is None else [item],
            None if part is None else [part],
            parts,
            self._described,
        )
        stored: list[bool | None] = self.client._queue_put(
            self._described, [encode(value, self._pack)], named, step, wait, ttl, False
        )
        note_outcomes(self.name, stored)
        return stored[0]

    def put_many(
        self,
        values: Iterable[Any],
        *,
        step: int | None = None,
        wait: float = 0.0,
        ttl: float | None = None,
        item: Names | None = None,
        part: Names | None = None,
        parts: int | None = None,
        return_exceptions: bool = False,
    ) -> list[Any]:
        """`put` for each value, at once. Each result is that put's, or its error.

        `item`, `part` or both are lists, with a name for each value.
        """
        items = encode_all(values, self._pack)
        outcomes = self.client._queue_put(
            self._described,
            items,
            name_parts(len(items), item, part, parts, self._described),
            step,
            wait,
            ttl,
            return_exceptions,
        )
        return note_outcomes(self.name, outcomes)

    def reserve(
        self, item: Name, *, step: int | None = None, size: int = 0, wait: float = 0.0
    ) -> Reservation:
        """Waits for a place under `max_items`, and for `size` under `limit`, or raises Full.

        This client renews it until the item is finished. A put that gives no step has `step`.
        """
        made = self.client._queue_reserve(self._described, item, step, size, wait)
        return Reservation(self, item, made)

    def unreserve(self, item: Name) -> None:
        """Gives up this client's reservation for the item, if it has one."""
        self.client._queue_unreserve(self._described, item)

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
        stale: str = "drop",
        reader: str | None = None,
        parts: Iterable[Name] | None = None,
        after: Iterable[Name] | None = None,
    ) -> Batch:
        """Up to `count` items, roughly the oldest, waiting up to `wait` for `at_least` of them.

        All ranks of `group` call this together. Each gets `at_least` items, or none gets any.
        Without `fetch`, no bytes are read until the batch or a share is asked for its `values`.
        With `view`, items that are on this host are mapped, and so are read-only.
        With `stale="wait"`, it drops nothing, gives the lowest steps first, and waits for those
        that are reserved at `min_step` or below.
        A `reader` is given an item once it has `parts` and `after`, and fetches only `parts`.
        """
        taking = (
            (count, wait, at_least, min_step, set_aside, fetch, view),
            stale,
            reader,
            parts,
            after,
        )
        if group is None:
            return Batch(self, *self._take(*taking), view)
        return Batch(self, *Rank(group).take(functools.partial(self._take, *taking)), view)

    def _encode_column(self, values: Iterable[Any]) -> list[tuple[Any, int]]:
        if (
            is_one_value(values)
            or isinstance(values, set | frozenset)
            or not isinstance(values, Iterable)
        ):
            raise TypeError(
                f"add takes a list of values for each part, not a {type(values).__name__}"
            )
        return encode_all(values, self._pack)

    def _take(
        self, plain: Any, stale: str, reader: str | None, parts: Any, after: Any, vote: Any = None
    ) -> Taken:
        """The arguments are checked only here, since a rank that fails must still vote."""
        take: Callable[..., Taken] = self.client._queue_take
        wanted = parts if parts is None else wanted_parts(parts)
        return take(
            self._described,
            *plain,
            waits_for_stragglers(stale),
            reader,
            wanted,
            after,
            allocate,
            vote,
        )

    def stats(self, reader: str | None = None) -> dict[str, Any]:
        """The queue's figures over all nodes, or those of one of its readers."""
        return self.client._queue_stats(self._described, reader)

    def clear(self) -> None:
        """Removes every item, taken or not."""
        self.client._queue_clear(self._described)

    def __repr__(self) -> str:
        return f"<leasehold.Queue {self.name!r}>"
