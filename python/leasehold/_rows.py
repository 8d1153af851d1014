"""Puts, reads and clears the samples of a TransferQueue job.

A put stores its rows where the system likes, and then has the ledger record their places. A row is
removed only once the ledger has let go of it, and no save is under way, which may have recorded it
earlier.
"""

import asyncio
import contextlib
import itertools
import random
import time
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

from transfer_queue.storage.simple_storage import StorageKeyNotFoundError

from leasehold import _columns, aio
from leasehold._errors import Error, Full, InvalidArgument, LeaseInvalid, Unavailable
from leasehold._leased import Leased
from leasehold._ledger import Named, Removals, Swept, TagChange
from leasehold._ledger_link import LedgerLink
from leasehold._native import _OverwriteRoom
from leasehold._overwrite_plan import OverwritePlan
from leasehold._own_steps import own_steps
from leasehold._samples import Job, Namespace

_READ_ATTEMPTS = 8
_READ_TIME = 10.0  # For finding rows that puts keep replacing, beyond their wait for room.
_POLL_SECONDS = 0.1
_LONGEST_PAUSE = 1.0  # Between the attempts of a put that lacks room.
_PATIENCE = (
    60.0  # Of an overwrite that has begun. A dead reader's lease may hold an old row's room.
)
_ROWS_AT_ONCE = 1 << 14
_SHAPES = "per_sample_shapes"

Reader = Callable[[Leased, dict[str, Any]], dict[str, Any]]
Tags = Sequence[TagChange]  # By sample. With none, the samples keep theirs.


def _left_until(deadline: float) -> float:
    return max(deadline - time.monotonic(), 0.0)


class _Batch(NamedTuple):
    samples: list[Named]
    schema: dict[str, Any]
    rows: dict[str, list[Any]]  # By field.
    tags: Tags
    names: dict[str, list[str]] | None = None  # Of the rows, unless the system is to choose them.

    def part(self, chosen: Sequence[int]) -> "_Batch":
        def cut(items: Sequence[Any]) -> list[Any]:
            return [items[at] for at in chosen] if items else []

        schema = {
            field: own | {_SHAPES: cut(own[_SHAPES])} if own.get(_SHAPES) else own
            for field, own in self.schema.items()
        }
        rows = {field: cut(own) for field, own in self.rows.items()}
        names = self.names and {field: cut(own) for field, own in self.names.items()}
        return _Batch(cut(self.samples), schema, rows, cut(self.tags), names)

    def in_order(self, by_field: dict[str, list[Any]]) -> list[Any]:
        """Sample after sample, so that a sample's rows mostly share their nodes."""
        return [each for own in zip(*by_field.values(), strict=True) for each in own]


class _Attempt:
    """The rows that one put has stored, or may have."""

    def __init__(self, namespace: Namespace, put: str, batch: _Batch) -> None:
        self.namespace = namespace
        self.put = put
        self.batch = batch
        self.rows = batch.in_order(batch.rows)
        named = [f"{namespace.prefix}{put}/{name}" for name in batch.in_order(batch.names or {})]
        self.keys = named or [""] * len(self.rows)
        self.by_sample = False

    async def store(self, chosen: Sequence[int], shortage: "_Shortage", wait: float) -> None:
        for first in range(0, len(chosen), _ROWS_AT_ONCE):
            some = chosen[first : first + _ROWS_AT_ONCE]
            store = self._place if self.batch.names is None else self._put_by_name
            errors = await store(some, shortage.room, wait and min(wait, shortage.seconds_left()))
            for at, error in errors.items():
                if isinstance(error, Full):
                    shortage.row = at
                raise error

    async def _place(self, chosen: Sequence[int], _: object, wait: float) -> dict[int, Error]:
        if not self.by_sample:
            return await self._place_under(self.put, chosen, wait)
        deadline = time.monotonic() + wait
        for number, own in itertools.groupby(chosen, lambda at: at // len(self.batch.rows)):
            under = f"{self.put}/{self.batch.samples[number][0]}"
            if errors := await self._place_under(under, [*own], _left_until(deadline)):
                return errors
        return {}

    async def _place_under(
        self, under: str, chosen: Sequence[int], wait: float
    ) -> dict[int, Error]:
        errors = {}
        outcomes = await self.namespace.place(under, [self.rows[at] for at in chosen], wait)
        for at, outcome in zip(chosen, outcomes, strict=True):
            if type(outcome) is str:
                self.keys[at] = outcome
            else:
                errors[at] = outcome
        return errors

    async def _put_by_name(
        self, chosen: Sequence[int], room: _OverwriteRoom | None, wait: float
    ) -> dict[int, Error]:
        rows = [(self.keys[at], self.rows[at]) for at in chosen]
        try:
            await aio.call(self.namespace.put, rows, room=room, wait=wait)
        except Full as error:
            outcomes = zip(chosen, error.results or [], strict=False)
            return {next((at for at, each in outcomes if isinstance(each, Full)), chosen[0]): error}
        return {}

    def places(self) -> dict[str, list[str]]:
        start, fields = len(self.namespace.prefix), self.batch.rows
        places = [key[start:] for key in self.keys]
        return {field: places[number :: len(fields)] for number, field in enumerate(fields)}


class _Shortage:
    """What one put knows of its lack of room."""

    def __init__(self, deadline: float) -> None:
        self.deadline = deadline
        self.row: int | None = None  # The place of one that has been refused.
        self.room: _OverwriteRoom | None = None  # What the nodes have promised it.
        self._pause = 0.001

    def seconds_left(self) -> float:
        return _left_until(self.deadline)

    async def back_off(self) -> None:
        await asyncio.sleep(min(random.uniform(0, self._pause), self.seconds_left()))
        self._pause = min(2 * self._pause, _LONGEST_PAUSE)


class Samples:
    def __init__(self, job: Job, ledger: LedgerLink, wait: float, *, in_parts: bool) -> None:
        """Parts go to keys of our choice, which cannot have one copy."""
        self._in_parts = in_parts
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
        if len(last := {sample[0]: at for at, sample in enumerate(samples)}) < len(samples):
            whole = whole.part([*last.values()])
        shortage = _Shortage(time.monotonic() + self._wait)
        if await self._put_whole(whole, shortage):
            return
        try:
            await self._put_in_parts(await self._claim_room(whole, shortage), shortage)
        finally:
            if shortage.room is not None:
                await aio.call(own_steps()(shortage.room.close))

    async def _put_whole(self, batch: _Batch, shortage: _Shortage) -> bool:
        """False if it has no room, but might have in parts."""
        while True:
            prefix, put, replaces = await self._ledger.call(
                "begin", batch.samples, [*batch.rows], batch.names is not None
            )
            namespace = self._job.at(prefix)
            try:
                await self._put(_Attempt(namespace, put, batch), shortage)
                return True
            except Full:
                is_overwrite = replaces or shortage.room is not None
                may_split = self._in_parts and is_overwrite and len(batch.samples) > 1
                if not may_split and shortage.seconds_left() > 0:
                    await shortage.back_off()
                    continue
                shortage.row = None
                if await self._has_outwaited_a_save(namespace, shortage):
                    continue
                if may_split:
                    return False
                raise

    async def _claim_room(self, batch: _Batch, shortage: _Shortage) -> _Batch:
        """The nodes promise room to keys, so this gives the batch with names."""
        prefix, put, _ = await self._ledger.call("begin", batch.samples, [*batch.rows], True)
        namespace, is_over = self._job.at(prefix), False
        shortage.room = namespace.room_for(put)
        indexes = [index for index, _, _ in batch.samples]
        plan = OverwritePlan(namespace, put, shortage.room, indexes, batch.rows)
        try:
            while not await self._try_to_claim(namespace, put, batch, plan, shortage):
                pass
            is_over = True
        except Full:
            is_over = True
            raise
        finally:
            await self._discard(namespace, put, plan.stored, is_over=is_over)
        return batch._replace(names=plan.names)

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
            return plan.claim(old, shortage.seconds_left() if has_turn else None)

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
            part = whole.part(range(done, min(done + size, total)))
            try:
                is_put = await self._put_whole(part, shortage)
            except StorageKeyNotFoundError:  # The put counts as earlier than a clear in its time.
                done, size = (done + 1, 1) if size == 1 else (done, size // 2)
                continue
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

    async def _put(self, attempt: _Attempt, shortage: _Shortage) -> None:
        namespace, put, batch = attempt.namespace, attempt.put, attempt.batch
        is_written, removals = False, None
        try:
            await self._write(attempt, shortage)
            is_written = True
            while removals is None:
                removals = await self._ledger.call(
                    "commit", put, batch.samples, attempt.places(), batch.schema, batch.tags
                )
        except Swept:
            await self._discard(namespace, put, attempt.keys, is_over=False)
            attempt.by_sample, shortage.row = True, 0  # Others may have taken its room.
            return await self._put(attempt, shortage)
        except (Exception, asyncio.CancelledError) as error:
            # Unless it was refused, a commit or a row may yet arrive. The ledger sees to those.
            was_refused = isinstance(error, Full | InvalidArgument)
            if was_refused or not is_written:
                await self._discard(namespace, put, attempt.keys, is_over=was_refused)
            raise
        await self._remove(namespace, removals)

    async def _discard(
        self, namespace: Namespace, put: str, keys: list[str], *, is_over: bool
    ) -> None:
        with contextlib.suppress(Error):
            if stored := [*filter(None, keys)]:
                await aio.call(own_steps()(namespace.remove), stored)
            self._ledger.settle([put] if is_over else [])

    async def _prepare_to_wait(self, namespace: Namespace, put: str, shortage: _Shortage) -> bool:
        """Frees what others have left, and says whether it is this put's turn."""
        if leftovers := await self._ledger.call("leftovers"):
            with contextlib.suppress(Unavailable):  # Other nodes may have room for this put.
                await self._try_to_remove(namespace, leftovers)
        return bool(await self._ledger.call("take_turn", put, shortage.seconds_left()))

    async def _write(self, attempt: _Attempt, shortage: _Shortage) -> None:
        """Only the put whose turn it is waits for room while it holds any."""
        namespace, put = attempt.namespace, attempt.put
        rows: Sequence[int] = range(len(attempt.rows))
        if (refused := shortage.row) is None:
            await attempt.store(rows, shortage, 0.0)
        elif await self._prepare_to_wait(namespace, put, shortage):
            await attempt.store(rows, shortage, shortage.seconds_left())
        else:
            await attempt.store([refused], shortage, shortage.seconds_left())
            await attempt.store([at for at in rows if at != refused], shortage, 0.0)
        await self._job.await_check_owns(namespace)

    async def clear(self, how: str, *what: Any) -> list[Any]:
        """Gives what else the ledger has answered."""
        prefix, removals, *more = await self._ledger.finish(how, *what)
        await self._remove(self._job.at(prefix), removals)
        return [*more]

    async def _remove(self, namespace: Namespace, removals: Removals) -> None:
        """What is out of reach is left to a later clear, or to a put that lacks room."""
        with contextlib.suppress(Unavailable):
            while removals and not await self._try_to_remove(namespace, removals):
                await asyncio.sleep(_POLL_SECONDS)

    async def _try_to_remove(self, namespace: Namespace, removals: Removals) -> bool:
        """False if a save holds that off."""

        @own_steps()
        def attempt() -> bool:
            if namespace.client.contains(self._job.saving_key):
                return False
            self._job.check_owns(namespace)
            keys = [key for rows, _ in removals.values() for key in namespace.keys(rows)]
            namespace.remove(keys)
            for _, sweeps in removals.values():
                for put, spared in sweeps.items():
                    namespace.sweep(put, spared)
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
            prefix, places = await self._ledger.call("look_up", read.samples, read.fields)
            if (columns := await aio.call(read.advance, self._job.at(prefix), places)) is not None:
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
        self._missed: set[str] = set()
        self._leased = Leased(job.at(None).client)

    def advance(self, namespace: Namespace, places: list[list[str]]) -> dict[str, Any] | None:
        """Takes the ledger's answer. Gives the columns once it has all."""
        keys = {
            field: [*map(namespace.key, self._indexes, own, itertools.repeat(field))]
            for field, own in zip(self.fields, places, strict=True)
        }
        missing = self._leased.change_to(itertools.chain.from_iterable(keys.values()))
        self._job.check_owns(namespace)
        for field, own in keys.items() if (gone := missing & self._missed) else ():
            for index, key in zip(self._indexes, own, strict=True):
                if key in gone:
                    raise StorageKeyNotFoundError(f"{field!r} of sample {index} is not at {key}")
        self._missed = missing
        if missing:
            return None
        try:
            return self._reader(self._leased, keys)
        finally:
            self.release()

    def release(self) -> None:
        self._leased.release()
