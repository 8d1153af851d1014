"""What a take gives, and the shares of it that other processes may fetch and finish."""

import contextlib
import functools
import mmap
import operator
import os
import sys
import weakref
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import TYPE_CHECKING, Any

from leasehold._errors import Error, InvalidArgument
from leasehold._imports import load
from leasehold._native import Client, View, _Batch, _QueueItems, _Share

if TYPE_CHECKING:
    from leasehold._queue import Described, Queue

# An item's format. The tensors module needs NumPy, so it is imported only for an item of its own.
BYTES, TENSORS = range(2)

Buffer = tuple[Any, int]  # With its format.
Buffers = list[Buffer | dict[str, Buffer]]
Taken = tuple[_Batch, Buffers | None]
Indices = Iterable[int] | slice
Add = Mapping[Any, Iterable[Any]]  # For each new part's name, one value for each item.
# What a share is made of. The last two are what it was cut from, and its indices there.
Cut = tuple["Queue", _Share, bool, "Items", Sequence[int]]
Added = list[tuple[Any, list[Buffer]]]


def is_one_value(given: object) -> bool:
    """Whether iterating over it would give its characters, bytes, keys or fields."""
    return (
        isinstance(given, str | bytes | bytearray | memoryview | mmap.mmap)
        or hasattr(given, "_fields")
        or (hasattr(given, "keys") and getattr(given, "ndim", None) != 1)  # Not a pandas Series.
        or isinstance(given, Mapping)
    )


def allocate(size: int) -> Any:
    return load("leasehold._buffers").allocate(size)


def _decode(item: Buffer | dict[str, Buffer]) -> Any:
    if isinstance(item, dict):
        return {name: _decode(part) for name, part in item.items()}
    buffer, item_format = item
    if item_format == TENSORS:
        return load("leasehold.tensors").decode(buffer)
    if type(buffer) is View:
        return memoryview(buffer)
    return buffer if item_format == BYTES else bytes(buffer)


def _is_writable(item: Buffer | dict[str, Buffer]) -> bool:
    """Whether its decoded arrays may be writable views of it."""
    if isinstance(item, dict):
        return any(map(_is_writable, item.values()))
    return item[1] == TENSORS and type(item[0]) is not View


def _duplicate(item: Any) -> Any:
    if not _is_writable(item):
        return item
    if isinstance(item, dict):
        return {name: _duplicate(part) for name, part in item.items()}
    source = memoryview(item[0]).cast("B")
    copy = allocate(len(source))
    memoryview(copy).cast("B")[:] = source
    return copy, TENSORS


def _handled_exception() -> object:
    """What tells it from others. The exception itself would keep its frames and their batches."""
    kind, error, trace = sys.exc_info()
    return trace and (kind, id(error), trace.tb_lineno)


class Items:
    """Some items of a queue, each leased to one taker. It is false if there are none."""

    def __init__(
        self, queue: "Queue", leases: _QueueItems, buffers: Buffers | None, view: bool
    ) -> None:
        self._queue = queue
        self._leases = leases
        self._buffers = buffers
        self._view = view
        self._values: list[Any] | None = None
        self._pid = os.getpid()  # Views can be checked only in the process that made them.

    @property  # Before 3.12, cached_property has a lock that a forked child may inherit held.
    def values(self) -> list[Any]:
        """What was put, or a dict of parts. Arrays are on the CPU, and outlive this.

        It fetches them if the take did not. They are writable, unless they are mapped.
        """
        if self._must_fetch():
            self._buffers = self._queue.client._queue_fetch(self._as_share(), self._view, allocate)
        if self._values is None:
            self._note_read()
            self._values = [_decode(item) for item in self._buffers or ()]
        return self._values

    @property
    def sizes(self) -> list[int]:
        """The bytes that each has as it is stored, with all of its parts."""
        return self._leases.sizes()

    @property
    def steps(self) -> list[int | None]:
        return self._leases.steps()

    @property
    def redelivered(self) -> list[bool]:
        """Whether each was delivered before, or may have been by a node that has since failed."""
        return self._leases.redelivered()

    @property
    def names(self) -> list[str | None]:
        """The `item` that each was put as, or None if it had none."""
        return self._leases.names()

    @property
    def keys(self) -> list[str]:
        """Each item's key, which is the same at every delivery."""
        return self._leases.keys()

    def __len__(self) -> int:
        return len(self._leases)

    def __iter__(self) -> Iterator[Any]:
        return iter(self.values)

    def __repr__(self) -> str:
        return f"<leasehold.{type(self).__name__} of {len(self)}>"

    def _note_read(self) -> None:
        pass

    def _chosen(self, indices: Indices, call: str) -> list[int]:
        every = range(len(self))
        if isinstance(indices, slice):
            return [*every[indices]]
        if is_one_value(indices) or not isinstance(indices, Iterable):
            raise TypeError(f"{call} takes a list of indices, not a {type(indices).__name__}")
        given = [i.item() if hasattr(i, "item") else i for i in indices]
        if any(isinstance(i, bool) for i in given):
            raise TypeError(
                f"{call} takes indices, not a mask: [i for i, x in enumerate(mask) if x]"
            )
        chosen = [every[operator.index(i)] for i in given]
        if len({*chosen}) < len(chosen):
            raise InvalidArgument(f"{call} was given an index twice, as by a mask of 0 and 1")
        return chosen

    def _select(self, indices: Indices) -> Cut:
        chosen = self._chosen(indices, "a share")
        return self._queue, self._leases.share(chosen), self._view, self, chosen

    def _as_share(self) -> _Share:
        return self._leases.share([*range(len(self))])

    def _forget_inherited_views(self) -> None:
        if self._view and self._pid != os.getpid():
            self._buffers, self._values, self._pid = None, None, os.getpid()

    def _must_fetch(self) -> bool:
        self._forget_inherited_views()
        if self._buffers is None:
            self._buffers = self._buffers_as_put(range(len(self)))
        return self._buffers is None

    def _buffers_as_put(self, chosen: Sequence[int]) -> Buffers | None:
        """Those items' buffers, for a reader to keep, unless the caller may have changed them."""
        self._forget_inherited_views()
        if self._buffers is None:
            return None
        items = [self._buffers[i] for i in chosen]
        if self._values is not None and any(map(_is_writable, items)):
            return None
        return [_duplicate(item) for item in items]

    def _to_end(self, indices: Iterable[int] | None, add: Add | None) -> tuple[list[int], Added]:
        chosen = [*range(len(self))] if indices is None else self._chosen(indices, "done")
        if add is None:
            return chosen, []
        if not isinstance(add, Mapping):
            raise TypeError(f"add is a dict of lists, not a {type(add).__name__}")
        added = [(name, self._queue._encode_column(values)) for name, values in add.items()]
        for name, values in added:
            if len(values) != len(chosen):
                raise InvalidArgument(f"{name!r} has {len(values)} values for {len(chosen)} items")
        return chosen, added

    def _goes_on(self, add: Add | None, indices: Iterable[int] | None) -> bool:
        if add is None and indices is not None:
            raise InvalidArgument("hand_back takes indices only with add")
        return add is not None


class BatchItems(Items):
    _leases: _Batch

    def __init__(self, queue: "Queue", leases: _Batch, buffers: Buffers | None, view: bool) -> None:
        super().__init__(queue, leases, buffers, view)
        leases.mark_seen()
        self._handled_at_take = _handled_exception()

    @property
    def dropped(self) -> list[str]:
        """The items that were dropped for their steps: each one's name, or else its key."""
        return self._leases.dropped()

    def __reduce__(self) -> Any:
        raise TypeError("a batch cannot be pickled, but its shares can, such as batch[:]")

    def _note_read(self) -> None:
        self._leases.mark_read()

    def _detach(self) -> tuple["Queue", _Share, bool, Items, Sequence[int], bool]:
        data = sys.modules.get("torch.utils.data")
        in_a_worker = data is not None and data.get_worker_info() is not None
        return self._queue, self._leases.detach(), self._view, self, range(len(self)), in_a_worker

    def _has_failed(self, said: bool | None) -> bool:
        if said is not None:
            return said
        raising = _handled_exception() not in (None, self._handled_at_take)
        return raising or self._values is not None


class ShareItems(Items):
    _leases: _Share

    def __init__(
        self,
        queue: "Queue",
        leases: _Share,
        view: bool,
        whole: Items | None = None,
        places: Sequence[int] = (),
        is_for_a_loader: bool = False,
    ) -> None:
        super().__init__(queue, leases, None, view)
        self._whole = whole  # A batch that is dropped hands its items back.
        self._places = places
        self._is_for_a_loader = is_for_a_loader
        self._if_dropped: weakref.finalize[..., Any] | None = None

    def _buffers_as_put(self, chosen: Sequence[int]) -> Buffers | None:
        own = super()._buffers_as_put(chosen)
        if own is not None or self._whole is None:
            return own
        return self._whole._buffers_as_put([self._places[i] for i in chosen])

    def _select(self, indices: Indices) -> Cut:
        self._note_used()
        return super()._select(indices)

    def _to_end(self, indices: Iterable[int] | None, add: Add | None) -> tuple[list[int], Added]:
        self._note_used()
        return super()._to_end(indices, add)

    def _note_used(self) -> None:
        if self._if_dropped is not None:
            self._if_dropped.detach()

    def __reduce__(self) -> Any:
        self._note_used()
        client = self._queue.client
        arguments: Any = client.__reduce__()[1]
        seeds = ",".join(dict.fromkeys([*arguments[0].split(","), *client._some_members()]))
        return _load_share, (
            (seeds, *arguments[1:]),
            self._queue._described,
            self._leases.text(),
            self._view,
            self._queue._pack,
            self._is_for_a_loader,
        )


class _Blocking(Items):
    def done(
        self,
        indices: Iterable[int] | None = None,
        *,
        add: Add | None = None,
        wait: float = 0.0,
        return_exceptions: bool = False,
    ) -> list[Any]:
        """Frees the items, or those at `indices`. For each item, only one call ever gives True.

        With readers, that is so for each reader. `add` has one value for each of those items under
        each new part's name. An item gets them in the same step, and only while its lease is live.
        """
        return self._leases.done(*self._to_end(indices, add), False, wait, return_exceptions)

    def __getitem__(self, indices: Indices) -> "Share":
        """The share at a slice or a list of indices."""
        return Share(*self._select(indices))


class Share(_Blocking, ShareItems):
    """Some items of a batch. It can be pickled, without their values, while the taker renews them.

    Once an item's lease has ended, `values` and `done` raise `LeaseInvalid`.
    """

    def hand_back(
        self, indices: Iterable[int] | None = None, *, add: Add | None = None, wait: float = 0.0
    ) -> list[bool] | None:
        """Lets other takers have the items that are not done. It counts as a delivery.

        With `add`, it is as for a batch.
        """
        if self._goes_on(add, indices):
            return self._leases.done(*self._to_end(indices, add), True, wait, False)
        self._leases.hand_back()
        return None


class Batch(_Blocking, BatchItems):
    """What a take gives. Leaving `with`, or dropping it, hands back the items that are not done."""

    def hand_back(
        self,
        indices: Iterable[int] | None = None,
        *,
        add: Add | None = None,
        wait: float = 0.0,
        failed: bool | None = None,
    ) -> list[bool] | None:
        """Lets other takers have the items that are not done.

        That counts towards `max_deliveries`. For a batch that is short of `at_least` it does so
        only after `done`, or if it `failed`: by default, in an exception or once `values` was read.

        With `add` it works as `done` does, but this reader is given the items again, and their
        deliveries count from zero.
        """
        if self._goes_on(add, indices):
            return self._leases.done(*self._to_end(indices, add), True, wait, False)
        self._leases.hand_back(self._has_failed(failed))
        return None

    def detach(self) -> Share:
        """A share of all, which this process renews until it is done or it is handed back."""
        return Share(*self._detach())

    def __enter__(self) -> "Batch":
        return self

    def __exit__(self, *raised: object) -> None:
        self.hand_back(failed=raised[0] is not None)


@functools.lru_cache(maxsize=8)
def _client_of_shares(*arguments: Any) -> Client:
    """A new client for each share would cost far more than its fetch."""
    return Client(*arguments)


def _hand_back_dropped(leases: _Share, pid: int) -> None:
    if pid == os.getpid():
        with contextlib.suppress(Error):
            leases.hand_back()


def _load_share(
    arguments: tuple[Any, ...],
    queue: "Described",
    text: bytes,
    view: bool,
    pack: str,
    is_from_a_worker: bool = False,
) -> Share:
    client = _client_of_shares(*arguments)
    handle = load("leasehold._queue").Queue(client, queue, pack)
    share = Share(handle, client._queue_share(queue, text), view)
    if is_from_a_worker:  # It has no other receiver, and a DataLoader drops what it has prefetched.
        share._if_dropped = weakref.finalize(share, _hand_back_dropped, share._leases, os.getpid())
        share._if_dropped.atexit = False
    return share
