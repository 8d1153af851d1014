"""Puts, reads and clears the samples of a TransferQueue job.

A put stores its rows, and then has the ledger record them. A row is removed only once the ledger
has let go of it, and no save is under way, which may have recorded it earlier.
"""

import asyncio
import contextlib
import time
from typing import Any

from transfer_queue.storage.simple_storage import StorageKeyNotFoundError

from leasehold import _columns, aio
from leasehold._errors import Error, Full, InvalidArgument, LeaseInvalid, Unavailable
from leasehold._leased import Leased
from leasehold._ledger import Named
from leasehold._ledger_link import LedgerLink
from leasehold._samples import Cell, Job, Namespace, Rows, cells

_READ_ATTEMPTS = 8
_READ_TIME = 10.0  # For finding rows that puts keep replacing, beyond their wait for room.
_POLL_SECONDS = 0.1


class Samples:
    def __init__(self, job: Job, ledger: LedgerLink, wait: float) -> None:
        self._job = job
        self._ledger = ledger
        self._wait = wait

    async def put(self, samples: list[Named], schema: Any, columns: dict[str, Any]) -> None:
        prefix, put = await self._ledger.call("begin", samples, [*columns])
        namespace, indexes = self._job.at(prefix), [index for index, _, _ in samples]
        is_written = False
        try:
            await self._write(namespace, put, indexes, columns)
            is_written = True
            removals = await self._ledger.call("commit", put, samples, schema)
        except (Exception, asyncio.CancelledError) as error:
            # Unless it was refused, a commit or a row may yet arrive. The ledger sees to those.
            was_refused = isinstance(error, Full | InvalidArgument)
            if was_refused or not is_written:
                unused = [Cell(index, put, field) for index in indexes for field in columns]
                with contextlib.suppress(Error):
                    await aio.call(namespace.remove, unused)
                    self._ledger.settle([put] if was_refused else [])
            raise
        await self._remove(namespace, removals)

    async def _write(
        self, namespace: Namespace, put: str, indexes: list[int], columns: dict[str, Any]
    ) -> None:
        def attempt(wait: float) -> None:
            namespace.put(_keyed(namespace, put, indexes, columns).items())
            self._job.check_owns(namespace)

        while True:
            try:
                # A call with a `wait` takes none of the threads that clears need to make room.
                return await aio.call(attempt, wait=self._wait)
            except Full:
                if not await self._await_save(namespace):  # Otherwise the clears were held off.
                    raise

    async def clear(self, how: str, what: Any) -> None:
        prefix, removals = await self._ledger.call(how, what)
        await self._remove(self._job.at(prefix), removals)

    async def _remove(self, namespace: Namespace, removals: dict[str, Rows]) -> None:
        """What is out of reach is left to a later clear."""

        def attempt() -> bool:
            if namespace.client.contains(self._job.saving_key):
                return False
            self._job.check_owns(namespace)
            namespace.remove(cell for rows in removals.values() for cell in cells(rows))
            return True

        with contextlib.suppress(Unavailable):
            while removals and not await aio.call(attempt):
                await asyncio.sleep(_POLL_SECONDS)
            self._ledger.settle([*removals])

    async def _await_save(self, namespace: Namespace) -> bool:
        """Waits while any process saves a checkpoint, and says whether one did."""
        has_waited = False
        while await aio.call(namespace.client.contains, self._job.saving_key):
            has_waited = True
            await asyncio.sleep(_POLL_SECONDS)
        return has_waited

    async def get(self, samples: list[Named], fields: list[str]) -> dict[str, Any]:
        for _ in range(_READ_ATTEMPTS):
            read = _Read(self._job, samples, fields)
            try:
                with contextlib.suppress(LeaseInvalid):
                    return await self._finish(read)
            finally:
                read.release()
        raise Unavailable(f"the samples could not be read in {_READ_ATTEMPTS} attempts")

    async def _finish(self, read: "_Read") -> dict[str, Any]:
        deadline = time.monotonic() + self._wait + _READ_TIME
        while time.monotonic() < deadline:
            prefix, puts = await self._ledger.call("look_up", read.wanted, read.fields)
            if (columns := await aio.call(read.advance, self._job.at(prefix), puts)) is not None:
                return columns
        raise Unavailable(f"puts keep replacing sample {read.wanted[0][0]}")


class _Read:
    """Holds each sample's rows as of one moment. A put may remove them before they are leased."""

    def __init__(self, job: Job, samples: list[Named], fields: list[str]) -> None:
        self.wanted = samples
        self.fields = fields
        self._job = job
        self._indexes = [index for index, _, _ in samples]
        self._keys: dict[int, list[str]] = {}
        self._leased = Leased(job.at(None).client)

    def advance(self, namespace: Namespace, puts: list[list[str]]) -> dict[str, Any] | None:
        """Takes the ledger's answer for the wanted samples. Gives the columns once it has all."""
        keys = {
            index: [namespace.key(index, *each) for each in zip(own, self.fields, strict=True)]
            for (index, _, _), own in zip(self.wanted, puts, strict=True)
        }
        self._leased.add(key for own in keys.values() for key in own)
        self._job.check_owns(namespace)
        held = self._leased.leases
        missing = {index: key for index, own in keys.items() for key in own if key not in held}
        for index, key in missing.items():
            if self._keys.get(index) == keys[index]:
                raise StorageKeyNotFoundError(f"{key} is not stored")
        self._keys |= keys
        self.wanted = [sample for sample in self.wanted if sample[0] in missing]
        if self.wanted:
            return None
        columns = zip(*(self._keys[index] for index in self._indexes), strict=True)
        try:
            return _columns.read(self._leased, dict(zip(self.fields, columns, strict=True)))
        finally:
            self.release()

    def release(self) -> None:
        self._leased.release()


def _keyed(
    namespace: Namespace, put: str, indexes: list[int], columns: dict[str, Any]
) -> dict[str, Any]:
    split = {field: _columns.split(column) for field, column in columns.items()}
    for field, rows in split.items():
        if len(rows) != len(indexes):
            raise InvalidArgument(f"{field!r} has {len(rows)} rows for {len(indexes)} samples")
    return {
        namespace.key(index, put, field): rows[at]
        for at, index in enumerate(indexes)
        for field, rows in split.items()
    }
