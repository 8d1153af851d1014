"""Puts, reads and clears the samples of a TransferQueue job.

A put stores its rows, and then has the ledger record them. A row is removed only once the ledger
has let go of it, and no save is under way, which may have recorded it earlier.
"""

import asyncio
import contextlib
import random
import time
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from transfer_queue.storage.simple_storage import StorageKeyNotFoundError

from leasehold import _columns, aio
from leasehold._errors import Error, Full, InvalidArgument, LeaseInvalid, Unavailable
from leasehold._leased import Leased
from leasehold._ledger import Named, TagChange
from leasehold._ledger_link import LedgerLink
from leasehold._native import _OverwriteRoom
from leasehold._overwrite_plan import OverwritePlan, Sample
from leasehold._own_steps import own_steps
from leasehold._samples import Cell, Job, Namespace, Rows, cells

_READ_ATTEMPTS = 8
_READ_TIME = 10.0  # For finding rows that puts keep replacing, beyond their wait for room.
_POLL_SECONDS = 0.1
_LONGEST_PAUSE = 1.0  # Between the attempts of a put that lacks room.
_PATIENCE = (
    60.0  # Of an overwrite that has begun. A dead reader's lease may hold an old row's room.
)
_SHAPES = "per_sample_shapes"

Reader = Callable[[Leased, dict[str, Any]], dict[str, Any]]
Tags = Sequence[TagChange]  # By sample. With none, the samples keep theirs.


class _Batch(NamedTuple):
    samples: list[Named]
    schema: dict[str, Any]
    rows: dict[str, list[Any]]  # By field.
    tags: Tags

    def part(self, cut: slice) -> "_Batch":
        schema = {
            field: own | {_SHAPES: own[_SHAPES][cut]} if own.get(_SHAPES) else own
            for field, own in self.schema.items()
        }
        rows = {field: own[cut] for field, own in self.rows.items()}
        return _Batch(self.samples[cut], schema, rows, self.tags[cut])

    def by_sample(self, put: str) -> list[Sample]:
        return [
            {Cell(index, put, field): rows[at] for field, rows in self.rows.items()}
            for at, (index, _, _) in enumerate(self.samples)
        ]

    def keyed(self, namespace: Namespace, put: str) -> dict[str, Any]:
        return {
            namespace.key(index, put, field): rows[at]
            for at, (index, _, _) in enumerate(self.samples)
            for field, rows in self.rows.items()
        }


class _Shortage:
    """What one put knows of its lack of room."""

    def __init__(self, deadline: float) -> None:
        self.deadline = deadline
        self.row: int | None = None  # The place of one that has been refused.
        self.room: _OverwriteRoom | None = None  # What the nodes have promised it.
        self._pause = 0.001

    def seconds_left(self) -> float:
        return max(self.deadline - time.monotonic(), 0.0)

    def store(self, namespace: Namespace, rows: dict[int, tuple[str, Any]], wait: float) -> None:
        try:
            namespace.put(rows.values(), room=self.room, wait=wait)
        except Full as error:
            outcomes = zip(rows, error.results or [], strict=False)
            self.row = next((row for row, outcome in outcomes if isinstance(outcome, Full)), None)
            raise

    async def back_off(self) -> None:
        await asyncio.sleep(min(random.uniform(0, self._pause), self.seconds_left()))
        self._pause = min(2 * self._pause, _LONGEST_PAUSE)


class Samples:
    def __init__(self, job: Job, ledger: LedgerLink, wait: float) -> None:
        self._job = job
        self._ledger = ledger
        self._wait = wait

    async def put(
        self, samples: list[Named], schema: Any, rows: dict[str, list[Any]], tags: Tags = ()
    ) -> None:
        """An overwrite that has no room for both versions makes room, some samples at a time."""
        for field, own in rows.items():
            if len(own) != len(samples):
                raise InvalidArgument(f"{field!r} has {len(own)} rows for {len(samples)} samples")
        whole = _Batch(samples, schema, rows, tags)
        shortage = _Shortage(time.monotonic() + self._wait)
        if await self._put_whole(whole, shortage):
            return
        try:
            await self._claim_room(whole, shortage)
            await self._put_in_parts(whole, shortage)
        finally:
            if shortage.room is not None:
                await aio.call(own_steps()(shortage.room.close))

    async def _put_whole(self, batch: _Batch, shortage: _Shortage) -> bool:
        """False if it has no room, but might have in parts."""
        while True:
            prefix, put, replaces = await self._ledger.call("begin", batch.samples, [*batch.rows])
            namespace = self._job.at(prefix)
            try:
                await self._put(namespace, put, batch, shortage)
                return True
            except Full:
                may_split = (replaces or shortage.room is not None) and len(batch.samples) > 1
                if not may_split and shortage.seconds_left() > 0:
                    await shortage.back_off()
                    continue
                shortage.row = None
                if await self._has_outwaited_a_save(namespace, shortage):
                    continue
                if may_split:
                    return False
                raise

    async def _claim_room(self, batch: _Batch, shortage: _Shortage) -> None:
        prefix, put, _ = await self._ledger.call("begin", batch.samples, [*batch.rows])
        namespace, is_over = self._job.at(prefix), False
        shortage.room = namespace.room_for(put)
        plan = OverwritePlan(namespace, shortage.room, batch.by_sample(put))
        try:
            while not await self._try_to_claim(namespace, put, batch, plan, shortage):
                pass
            is_over = True
        except Full:
            is_over = True
            raise
        finally:
            await self._discard(namespace, put, batch, is_over=is_over)

    async def _try_to_claim(
        self,
        namespace: Namespace,
        put: str,
        batch: _Batch,
        plan: OverwritePlan,
        shortage: _Shortage,
    ) -> bool:
        has_turn = await self._prepare_to_wait(namespace, put, shortage)
        old = await self._ledger.call("replaced", batch.samples, [*batch.rows])

        def attempt(wait: float) -> bool:
            return plan.claim(old, shortage.seconds_left() if has_turn else 0.0)

        try:
            return await aio.call(attempt, wait=self._wait)
        except Full:
            if shortage.seconds_left() > 0:
                await shortage.back_off()
            elif not await self._has_outwaited_a_save(namespace, shortage):
                raise
            return False

    async def _put_in_parts(self, whole: _Batch, shortage: _Shortage) -> None:
        """Its room is promised, so only a fault or a lease that does not end can stop it."""
        done, size, total = 0, len(whole.samples) // 2, len(whole.samples)
        while done < total:
            part = whole.part(slice(done, done + size))
            try:
                is_put = await self._put_whole(part, shortage)
            except Full as error:
                if done == 0:
                    raise
                message = f"only the first {done} of {total} samples were replaced: {error}"
                raise Unavailable(message) from error
            if is_put:
                done, size = done + size, size + size // 8 + 1  # There may be more room by now.
                shortage.deadline = time.monotonic() + max(self._wait, _PATIENCE)
                shortage.row = None
            else:
                size = len(part.samples) // 2

    async def _has_outwaited_a_save(self, namespace: Namespace, shortage: _Shortage) -> bool:
        """A save holds the clears off, so the wait for room then begins again."""
        has_waited = False
        while await aio.call(namespace.client.contains, self._job.saving_key):
            has_waited = True
            await asyncio.sleep(_POLL_SECONDS)
        if has_waited:
            shortage.deadline = max(shortage.deadline, time.monotonic() + self._wait)
        return has_waited

    async def _put(
        self, namespace: Namespace, put: str, batch: _Batch, shortage: _Shortage
    ) -> None:
        is_written, removals = False, None
        try:
            await self._write(namespace, put, batch, shortage)
            is_written = True
            while removals is None:
                removals = await self._ledger.call(
                    "commit", put, batch.samples, batch.schema, batch.tags
                )
        except (Exception, asyncio.CancelledError) as error:
            # Unless it was refused, a commit or a row may yet arrive. The ledger sees to those.
            was_refused = isinstance(error, Full | InvalidArgument)
            if was_refused or not is_written:
                await self._discard(namespace, put, batch, is_over=was_refused)
            raise
        await self._remove(namespace, removals)

    async def _discard(
        self, namespace: Namespace, put: str, batch: _Batch, *, is_over: bool
    ) -> None:
        unused = [Cell(i, put, field) for i, _, _ in batch.samples for field in batch.rows]
        with contextlib.suppress(Error):
            await aio.call(own_steps()(namespace.remove), unused)
            self._ledger.settle([put] if is_over else [])

    async def _prepare_to_wait(self, namespace: Namespace, put: str, shortage: _Shortage) -> bool:
        """Frees what others have left, and says whether it is this put's turn."""
        if leftovers := await self._ledger.call("leftovers"):
            await self._try_to_remove(namespace, leftovers)
        return bool(await self._ledger.call("take_turn", put, shortage.seconds_left()))

    async def _write(
        self, namespace: Namespace, put: str, batch: _Batch, shortage: _Shortage
    ) -> None:
        """Only the put whose turn it is waits for room while it holds any."""
        has_turn = shortage.row is not None and await self._prepare_to_wait(
            namespace, put, shortage
        )

        def attempt(wait: float) -> None:
            rows = dict(enumerate(batch.keyed(namespace, put).items()))
            left = shortage.seconds_left()
            if shortage.row is not None and not has_turn:
                first = {shortage.row: rows.pop(shortage.row)}
                shortage.store(namespace, first, left)
            shortage.store(namespace, rows, left if has_turn else 0.0)
            self._job.check_owns(namespace)

        # A call with a `wait` takes none of the threads that clears need to make room.
        await aio.call(attempt, wait=self._wait)

    async def clear(self, how: str, *what: Any) -> list[Any]:
        """Gives what else the ledger has answered."""
        prefix, removals, *more = await self._ledger.finish(how, *what)
        await self._remove(self._job.at(prefix), removals)
        return [*more]

    async def _remove(self, namespace: Namespace, removals: dict[str, Rows]) -> None:
        """What is out of reach is left to a later clear, or to a put that lacks room."""
        with contextlib.suppress(Unavailable):
            while removals and not await self._try_to_remove(namespace, removals):
                await asyncio.sleep(_POLL_SECONDS)

    async def _try_to_remove(self, namespace: Namespace, removals: dict[str, Rows]) -> bool:
        """False if a save holds that off."""

        @own_steps()
        def attempt() -> bool:
            if namespace.client.contains(self._job.saving_key):
                return False
            self._job.check_owns(namespace)
            namespace.remove(cell for rows in removals.values() for cell in cells(rows))
            return True

        if is_done := await aio.call(attempt):
            self._ledger.settle([*removals])
        return is_done

    async def get(
        self, samples: list[Named], fields: list[str], reader: Reader = _columns.read
    ) -> dict[str, Any]:
        for _ in range(_READ_ATTEMPTS):
            read = _Read(self._job, samples, fields, reader)
            try:
                with contextlib.suppress(LeaseInvalid):
                    return await self._finish(read)
            finally:
                read.release()
        raise Unavailable(f"the samples could not be read in {_READ_ATTEMPTS} attempts")

    async def _finish(self, read: "_Read") -> dict[str, Any]:
        deadline = time.monotonic() + self._wait + _READ_TIME
        while time.monotonic() < deadline:
            prefix, puts = await self._ledger.call("look_up", read.samples, read.fields)
            if (columns := await aio.call(read.advance, self._job.at(prefix), puts)) is not None:
                return columns
        raise Unavailable("puts keep replacing some of the samples")


class _Read:
    """Holds all the rows as of one moment. A put may remove them before they are leased."""

    def __init__(self, job: Job, samples: list[Named], fields: list[str], reader: Reader) -> None:
        self._reader = reader
        self.samples = samples
        self.fields = fields
        self._job = job
        self._indexes = [index for index, _, _ in samples]
        self._keys: dict[int, list[str]] = {}
        self._leased = Leased(job.at(None).client)

    def advance(self, namespace: Namespace, puts: list[list[str]]) -> dict[str, Any] | None:
        """Takes the ledger's answer. Gives the columns once it has all."""
        keys = {
            index: [namespace.key(index, *each) for each in zip(own, self.fields, strict=True)]
            for index, own in zip(self._indexes, puts, strict=True)
        }
        self._leased.change_to(key for own in keys.values() for key in own)
        self._job.check_owns(namespace)
        held = self._leased.leases
        missing = {index: key for index, own in keys.items() for key in own if key not in held}
        for index, key in missing.items():
            if self._keys.get(index) == keys[index]:
                raise StorageKeyNotFoundError(f"{key} is not stored")
        self._keys = keys
        if missing:
            return None
        columns = zip(*(self._keys[index] for index in self._indexes), strict=True)
        try:
            return self._reader(self._leased, dict(zip(self.fields, columns, strict=True)))
        finally:
            self.release()

    def release(self) -> None:
        self._leased.release()
