"""Checkpoints of a TransferQueue job: a copy of its samples, or only a note of where they are.

The controller's file names each sample's rows as of one moment. Removals are paused from before
that moment, so the copy finds them all.
"""

import json
import os
import zipfile
from pathlib import Path

from leasehold import _archive, _old_checkpoints, aio
from leasehold._errors import Error, Unavailable
from leasehold._ledger_link import LedgerLink, Refused
from leasehold._own_steps import own_steps
from leasehold._pause import Pause
from leasehold._samples import Job, Namespace, Rows, cells

COPY_FILE = "leasehold_samples.zip"
_NOTE_SUFFIX = ".leasehold.json"  # Beside the controller's file.


class _Save:
    """One checkpoint. Its note comes after the controller's file, and then its copy."""

    def __init__(self, job: Job, namespace: Namespace, folder: Path, *, wait: float) -> None:
        self.folder = folder
        self.rows: Rows = {}
        self._namespace = namespace
        # It may wait for room, which only a clear would make, so the pause comes after it.
        self._keeping_key = namespace.keep_for_checkpoint()
        try:
            self.pause = Pause(namespace.client, job.saving_key, wait=wait)
        except BaseException:
            self._let_samples_go()
            raise

    def write_note(self, path: Path) -> None:
        with path.open("w") as file:
            json.dump({"namespace": self._namespace.prefix}, file)
            file.flush()
            os.fsync(file.fileno())
        self.pause.linger(self.folder)

    def write_copy(self) -> None:
        """A row that is missing though the pause has held was lost before, as to its `ttl`."""
        self.pause.stay()
        is_whole = _archive.write(self._namespace, self.rows, self.folder / COPY_FILE)
        if not is_whole and not self.pause.has_held():
            raise Unavailable("the save was held up, and the job's writes went on; save again")

    def end(self) -> None:
        """For a checkpoint that has failed, or has a copy: neither needs the samples to stay."""
        self.pause.end()
        self._let_samples_go()

    def _let_samples_go(self) -> None:
        with own_steps(Error):
            self._namespace.client.remove(self._keeping_key)


class Saver:
    """TransferQueue saves a checkpoint in two calls, and may leave out either."""

    def __init__(self, job: Job, ledger: LedgerLink, wait: float) -> None:
        self._job = job
        self._ledger = ledger
        self._wait = wait
        self._last: tuple[_Save, list[str]] | None = None

    async def save_controller(self, path: str) -> None:
        await aio.call(self.end_pause)  # The last one's folder may have been made anew.
        prefix, generation = place = await self._ledger.call("place")
        namespace = self._job.at(prefix)
        await aio.call(self._job.check_owns, namespace)
        save = await aio.call(_Save, self._job, namespace, Path(path).parent, wait=self._wait)
        try:
            save.pause.stay()  # Until now it would have run out, in case this was cancelled.
            save.rows = await self._ledger.call("save", path, generation)
            await aio.call(save.write_note, Path(path + _NOTE_SUFFIX))
        except BaseException:
            await aio.call(save.end)
            raise
        self._last = save, place

    async def save_copy(self, folder: Path) -> None:
        if self._last is not None and self._last[0].folder == folder:
            (save, place), self._last = self._last, None
            try:
                await aio.call(save.write_copy)
            finally:
                await aio.call(save.end)
        else:
            place, rows = await self._ledger.call("rows")
            await aio.call(_archive.write, self._job.at(place[0]), rows, folder / COPY_FILE)
        # A load removes rows without waiting for the pause.
        await aio.call(self._job.check_owns, self._job.at(place[0]))
        if await self._ledger.call("place") != place:
            raise Unavailable("a checkpoint was loaded during the save; save again")

    def end_pause(self) -> None:
        last, self._last = self._last, None
        if last is not None:
            last[0].pause.end()


async def load(job: Job, ledger: LedgerLink, path: str) -> None:
    """All that needs room comes before the controller's one step, and all removals after it."""
    recorded, is_old = await ledger.call("inspect", path)
    old, _ = await ledger.call("place")
    copy = Path(path).with_name(COPY_FILE)
    has_copy = copy.exists()
    source, prepare = (copy, _unpack) if has_copy else (Path(path + _NOTE_SUFFIX), _take_over)
    new, rows = await aio.call(prepare, job, source, recorded, is_old)
    try:
        generation = await ledger.call("load", path, new.prefix, rows if is_old else None)
    except Refused:  # With no answer it may have loaded, so the copy stays until the job ends.
        if has_copy:
            await aio.call(_discard, job, new)
        raise
    if job.at(old).prefix != new.prefix:
        await aio.call(job.leave, job.at(old))
    if not has_copy:
        later = (await aio.call(new.scan)).keys() - set(cells(rows))
        # After another load, the listing may have rows of that one's generation.
        if (await ledger.call("place"))[1] == generation and await aio.call(job.owns, new):
            await aio.call(new.remove, [c for c in later if not c.put.startswith(generation)])


def _unpack(job: Job, path: Path, recorded: Rows, is_old: bool) -> tuple[Namespace, Rows]:
    """Stores the samples in a new namespace, so many jobs can load one copy."""
    with zipfile.ZipFile(path) as file:
        archive = _archive.Archive(file)
        rows = _old_checkpoints.in_copy(archive, recorded) if is_old else recorded
        namespace = job.enter()
        try:
            archive.unpack(rows, namespace)
        except BaseException:
            _discard(job, namespace)
            raise
    return namespace, rows


def _take_over(job: Job, path: Path, recorded: Rows, is_old: bool) -> tuple[Namespace, Rows]:
    note = json.loads(path.read_text())
    namespace = job.enter(note["namespace"])
    rows = _old_checkpoints.in_place(namespace, note, recorded) if is_old else recorded
    job.take(namespace)
    return namespace, rows


def _discard(job: Job, namespace: Namespace) -> None:
    with own_steps(Error):
        job.leave(namespace)
