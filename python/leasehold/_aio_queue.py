"""Work queues for asyncio. A take that is cancelled hands back whatever it had been given."""

import asyncio
import contextlib
import functools
import sys
from collections.abc import Iterable
from typing import TYPE_CHECKING, Any

from leasehold import _batch, _pending, _queue
from leasehold._errors import Unavailable
from leasehold._native import _NewReservation
from leasehold._queue import Name, Names
from leasehold._ranks import Rank

if TYPE_CHECKING:
    from leasehold.aio import AsyncClient


async def _as_the_others(rank: Rank, taking: "asyncio.Future[_batch.Taken]") -> _batch.Taken:
    """A rank that has voted yes gets its batch if the others do. Its cancellation comes after."""
    cancelled: asyncio.CancelledError | None = None
    withdrawn = False
    while not taking.done():
        try:
            # A take that is cancelled before it begins would cast no vote.
            await asyncio.wait([taking], timeout=_pending.POLL_SECONDS if withdrawn else None)
        except asyncio.CancelledError as error:
            cancelled = error
            withdrawn |= rank.withdraw()
        if withdrawn and rank.begun:
            taking.cancel()
    if cancelled is not None:
        if taking.cancelled() or taking.exception() or not taking.result()[0]:
            raise cancelled
        asyncio.get_running_loop().call_soon(_cancel_again, asyncio.current_task())
    return taking.result()


def _cancel_again(task: "asyncio.Task[Any] | None") -> None:
    if task is None or task.done():
        return
    if sys.version_info >= (3, 11):
        if not task.cancelling():  # It was for a timeout, whose block has ended since.
            return
        task.uncancel()
    task.cancel()


class _AsyncItems(_batch.Items):
    _client: "AsyncClient"

    async def fetch(self) -> list[Any]:
        """Gives `values`, which would block the loop if they had yet to be fetched."""
        if self._must_fetch():
            share = self._as_share()
            self._buffers = await self._client._queue_fetch(share, self._view, _batch.allocate)
        return self.values

    async def done(
        self,
        indices: Iterable[int] | None = None,
        *,
        add: _batch.Add | None = None,
        wait: float = 0.0,
        return_exceptions: bool = False,
    ) -> list[Any]:
        return await self._end(*self._to_end(indices, add), False, wait, return_exceptions)

    async def _end(
        self,
        chosen: list[int],
        added: _batch.Added,
        goes_on: bool,
        wait: float,
        return_exceptions: bool,
    ) -> list[Any]:
        if self._client.client._is_closed():  # Its thread has gone with it.
            return await self._client._in_thread(
                self._leases.done, chosen, added, goes_on, wait, return_exceptions
            )
        return await self._client._queue_done(
            self._leases, chosen, added, goes_on, wait=wait, return_exceptions=return_exceptions
        )

    def __getitem__(self, indices: _batch.Indices) -> "AsyncShare":
        return AsyncShare(self._client, *self._select(indices))


class AsyncShare(_AsyncItems, _batch.ShareItems):
    """`Share`, with coroutines. It is pickled as a `Share`, which `AsyncQueue.share` takes back."""

    def __init__(self, client: "AsyncClient", *share: Any) -> None:
        super().__init__(*share)
        self._client = client

    async def hand_back(
        self,
        indices: Iterable[int] | None = None,
        *,
        add: _batch.Add | None = None,
        wait: float = 0.0,
    ) -> list[bool] | None:
        if self._goes_on(add, indices):
            return await self._end(*self._to_end(indices, add), True, wait, False)
        await self._client._in_thread(self._leases.hand_back)
        return None


class AsyncBatch(_AsyncItems, _batch.BatchItems):
    """`Batch`, with coroutines, for `async with`."""

    def __init__(self, client: "AsyncClient", *batch: Any) -> None:
        super().__init__(*batch)
        self._client = client

    def detach(self) -> AsyncShare:
        return AsyncShare(self._client, *self._detach())

    async def hand_back(
        self,
        indices: Iterable[int] | None = None,
        *,
        add: _batch.Add | None = None,
        wait: float = 0.0,
        failed: bool | None = None,
    ) -> list[bool] | None:
        if self._goes_on(add, indices):
            return await self._end(*self._to_end(indices, add), True, wait, False)
        failed = self._has_failed(failed)
        if self._client.client._is_closed():
            self._leases.hand_back(failed)
        elif self._leases.holds_any():
            try:
                await self._client._queue_hand_back(self._leases, failed)
            except BaseException:  # A call that is cancelled may never have begun.
                self._leases.hand_back(failed)
                raise
        return None

    async def __aenter__(self) -> "AsyncBatch":
        return self

    async def __aexit__(self, *raised: object) -> None:
        await self.hand_back(failed=raised[0] is not None)


class AsyncReservation(_queue.Place):
    """`Reservation`, for `async with`."""

    def __init__(self, queue: "AsyncQueue", item: Name, made: _NewReservation | None) -> None:
        super().__init__(item, made)
        self._queue = queue

    async def __aenter__(self) -> "AsyncReservation":
        return self

    async def __aexit__(self, *raised: object) -> None:
        if raised[0] is not None:
            with contextlib.suppress(Unavailable):  # It then lapses.
                await self._queue.unreserve(self.item)


class AsyncQueue:
    """`Queue`'s calls as coroutines, from `AsyncClient.queue`."""

    def __init__(self, client: "AsyncClient", queue: _queue.Queue) -> None:
        self.client = client
        self.name = queue.name
        self._queue = queue
        self._described = queue._described

    def __setstate__(self, state: dict[str, Any]) -> None:
        client, described = state["client"], _queue.with_defaults(state["_described"])
        queue = state.get("_queue") or _queue.Queue(client.client, described)
        AsyncQueue.__init__(self, client, queue)

    async def put(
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
        items, names = (None if name is None else [name] for name in (item, part))
        stored: list[bool | None] = await self.put_many(
            [value], step=step, wait=wait, ttl=ttl, item=items, part=names, parts=parts
        )
        return stored[0]

    async def put_many(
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
        items = _queue.encode_all(values, self._queue._pack)
        outcomes = await self.client._queue_put(
            self._described,
            items,
            _queue.name_parts(len(items), item, part, parts, self._described),
            step,
            wait=wait,
            ttl=ttl,
            return_exceptions=return_exceptions,
        )
        return _queue.note_outcomes(self.name, outcomes)

    async def reserve(
        self, item: Name, *, step: int | None = None, size: int = 0, wait: float = 0.0
    ) -> AsyncReservation:
        made = await self.client._queue_reserve(self._described, item, step, size, wait=wait)
        return AsyncReservation(self, item, made)

    async def unreserve(self, item: Name) -> None:
        """A call that is cancelled may never begin, and this one must."""
        await asyncio.shield(self.client._queue_unreserve(self._described, item))

    async def take(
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
    ) -> AsyncBatch:
        if group is not None:  # The ranks wait for each other, which would hold up all other calls.
            arguments = count, wait, at_least, min_step, set_aside, fetch, view
            take = functools.partial(self._queue._take, arguments, stale, reader, parts, after)
            rank = Rank(group)
            taking = asyncio.ensure_future(self.client._in_thread(rank.take, take))
            return AsyncBatch(self.client, self._queue, *await _as_the_others(rank, taking), view)
        taken = await self.client._queue_take(
            self._described,
            count,
            wait=wait,
            at_least=at_least,
            min_step=min_step,
            set_aside=set_aside,
            fetch=fetch,
            view=view,
            waits_for_stragglers=_queue.waits_for_stragglers(stale),
            reader=reader,
            parts=_queue.wanted_parts(parts),
            after=after,
            allocate=_batch.allocate,
            group=None,
        )
        return AsyncBatch(self.client, self._queue, *taken, view)

    def share(self, share: _batch.ShareItems) -> AsyncShare:
        """The same share of this queue, with coroutines, as after it has been unpickled."""
        share._note_used()
        leases = self.client.client._queue_share(self._described, share._leases.text())
        return AsyncShare(self.client, self._queue, leases, share._view, share, range(len(share)))

    async def stats(self, reader: str | None = None) -> dict[str, Any]:
        return await self.client._queue_stats(self._described, reader)

    async def clear(self) -> None:
        await self.client._queue_clear(self._described)
