"""Checkpoints of a TransferQueue job: a copy of its samples, or only a note of where they are.

The controller's file names each sample's rows as of one moment. Removals are paused from before
that moment, so the copy finds them all.
"""

import functools
import json
import os
import time
import weakref
import zipfile
from pathlib import Path

from leasehold import _archive, _old_checkpoints, aio
from leasehold._errors import Error, Unavailable
from leasehold._ledger import Refused
from leasehold._ledger_link import LedgerLink
from leasehold._own_steps import own_steps
from leasehold._pause import Pause
from leasehold._samples import (
    Cell,
    Job,
    Namespace,
    Rows,
    cells,
    in_a_copy,
    may_have_expired,
    put_of,
)

COPY_FILE = "leasehold_samples.zip"
_NOTE_SUFFIX = ".leasehold.json"  # Beside the controller's file.
_NOTE_OF_A_DRAFT = f"*.tmp/controller_state.pkl{_NOTE_SUFFIX}"  # As tq.save_checkpoint makes it.
_MOST_WITHOUT_COPY = 16
_GONE_KEY = "gone"  # In a namespace. It lists the rows that its checkpoint could not restore.
_RESTORED_KEY = "restored"  # Likewise. It dates the rows that loads have stored, by their keys.
_ALL_ROWS = ""  # In place of a key.


class _Save:
    """One checkpoint. Its note comes after the controller's file, and then its copy."""

    def __init__(
        self, job: Job, namespace: Namespace, folder: Path, *, wait: float, ttl: float | None
    ) -> None:
        self._ttl = ttl
        self.folder = folder
        self.rows: Rows = {}
        self._note: int | None = None  # A descriptor, which follows it if its folder is renamed.
        self._namespace = namespace
        # It may wait for room, which only a clear would make, so the pause comes after it.
        self._keeping_key = namespace.keep_for_checkpoint()
        try:
            self.pause = Pause(namespace.client, job.saving_key, wait=wait)
        except BaseException:
            self._let_samples_go()
            raise

    def write_note(self, path: Path) -> None:
        self._check_whole(self._namespace.missing(self.rows))
        with path.open("w") as file:
            json.dump({"namespace": self._namespace.prefix}, file)
            file.flush()
            os.fsync(file.fileno())
        if path.match(_NOTE_OF_A_DRAFT):
            self._note = os.open(path, os.O_PATH)
            weakref.finalize(self, os.close, self._note)
        self.pause.linger(self.folder)

    def write_copy(self) -> None:
        self.pause.stay()
        _archive.write(self._namespace, self.rows, self.folder / COPY_FILE, self._check_whole)

    def _check_whole(self, lacked: set[Cell]) -> None:
        """A `ttl` or a load accounts for some missing rows, but one without any is of no use."""
        if not lacked:
            return
        gone = json.loads(self._namespace.client.get(self._namespace.prefix + _GONE_KEY) or "[]")
        wanted = {*cells(self.rows)} - {*map(tuple, gone)}
        self._check_nothing_is_given_up(lacked)
        if not (missing := wanted & lacked):
            return
        if not self.pause.has_held():
            raise Unavailable("the save was held up, and the job's writes went on; save again")
        if missing != wanted:
            missing = self._without_expired(missing)
        if missing:
            samples = sorted({index for index, _, _ in missing})
            raise Unavailable(
                f"the cluster no longer has {len(samples)} samples, such as those of the indexes "
                f"{samples[:8]}, so nothing was saved; clear them, or load a checkpoint"
            )

    def _without_expired(self, missing: set[Cell]) -> set[Cell]:
        dates = _dates_of_restored(self._namespace)
        unpacked = dates.get(_ALL_ROWS, 0)
        return {
            cell
            for cell in missing
            if not may_have_expired(
                cell[1], self._ttl, dates.get(self._namespace.key(*cell), unpacked)
            )
        }

    def _check_nothing_is_given_up(self, lacked: set[Cell]) -> None:
        """`tq.save_checkpoint` renames its draft over the checkpoint that is there."""
        replaced = self.folder.with_name(self.folder.name.removesuffix(".tmp"))
        if samples := sorted({cell[0] for cell in _those_in(replaced / COPY_FILE, lacked)}):
            raise Unavailable(
                f"the cluster no longer has {len(samples)} samples that {replaced} has, such as "
                f"those of the indexes {samples[:8]}; load it, clear them, or save elsewhere"
            )

    def end(self) -> None:
        """For a checkpoint that has failed, or has a copy: neither needs the samples to stay."""
        self.pause.end()
        self._let_samples_go()

    def end_without_copy(self) -> None:
        """The samples stay, unless `tq.save_checkpoint` stopped before it named the folder."""
        self.pause.end()
        if self._note and Path(f"/proc/self/fd/{self._note}").readlink().parent == self.folder:
            self._let_samples_go()

    def _let_samples_go(self) -> None:
        with own_steps(Error):
            self._namespace.client.remove(self._keeping_key)


class Saver:
    """TransferQueue saves a checkpoint in two calls, and may leave out either."""

    def __init__(self, job: Job, ledger: LedgerLink, wait: float, *, ttl: float | None) -> None:
        self._job = job
        self._ledger = ledger
        self._new_save = functools.partial(_Save, job, wait=wait, ttl=ttl)
        self._without_copy: dict[Path, tuple[_Save, list[str]]] = {}  # By folder.

    async def save_controller(self, path: str) -> None:
        save, place = await self._begin(Path(path).parent.resolve())
        try:
            save.pause.stay()  # Until now it would have run out, in case this was cancelled.
            save.rows = await self._ledger.call("save", path, place[1])
            await aio.call(save.write_note, Path(path + _NOTE_SUFFIX))
        except BaseException:
            await aio.call(save.end)
            raise
        self._without_copy[save.folder] = save, place

    async def save_copy(self, folder: Path) -> None:
        begun = self._without_copy.pop(folder.resolve(), None)
        save, place = begun or await self._begin(folder.resolve())
        try:
            if begun is None:
                _, save.rows = await self._ledger.call("rows")
            await aio.call(save.write_copy)
        finally:
            await aio.call(save.end)
        # A load removes rows without waiting for the pause.
        await aio.call(self._job.check_owns, self._job.at(place[0]))
        if await self._ledger.call("place") != place:
            raise Unavailable("a checkpoint was loaded during the save; save again")

    def end_pause(self) -> None:
        self._forget([*self._without_copy])

    async def _begin(self, folder: Path) -> tuple[_Save, list[str]]:
        """Another thread's save may still get its copy, unless its folder has gone."""
        earlier = [*self._without_copy]
        over = [folder, *earlier[:-_MOST_WITHOUT_COPY], *(e for e in earlier if not e.exists())]
        await aio.call(self._forget, over)
        place = await self._ledger.call("place")
        namespace = self._job.at(place[0])
        await aio.call(self._job.check_owns, namespace)
        return await aio.call(self._new_save, namespace, folder), place

    def _forget(self, folders: list[Path]) -> None:
        for folder in folders:
            if begun := self._without_copy.pop(folder, None):
                begun[0].end_without_copy()


class Loader:
    """TransferQueue loads a checkpoint in two calls, in either order and from any two folders."""

    def __init__(self, job: Job, ledger: LedgerLink) -> None:
        self._job = job
        self._ledger = ledger
        self._offered: Path | None = None  # A copy, for a controller's file with none beside it.
        self._lacks_copy = False

    async def load_copy(self, folder: Path) -> None:
        """A copy that comes first is loaded with the controller's file, so both or neither are."""
        copy = folder.resolve() / COPY_FILE
        copy.stat()
        if self._lacks_copy and not any(folder.glob(f"*{_NOTE_SUFFIX}")):
            place, rows = await self._ledger.call("rows")
            await aio.call(_fill, self._job.at(place[0]), rows, copy)
        self._offered, self._lacks_copy = copy, False

    async def load_controller(self, path: str) -> None:
        """Samples are stored before the controller's one step, and taken or removed after it."""
        job, ledger = self._job, self._ledger
        offered, self._offered = self._offered, None
        recorded, is_old = await ledger.call("inspect", path)
        old, _ = await ledger.call("place")
        copy, note = Path(path).with_name(COPY_FILE), Path(path + _NOTE_SUFFIX)
        if offered and not copy.exists() and await aio.call(_has_all, offered, recorded):
            copy = offered
        if has_copy := copy.exists():
            new, rows = await aio.call(_unpack, job, copy, recorded, is_old)
        else:
            new, rows = await aio.call(_find_in_place, job, note, recorded, is_old, offered)
        try:
            generation = await ledger.call("load", path, new.prefix, rows, is_old)
        except Refused:  # With no answer it may have loaded, so the copy stays until the job ends.
            if has_copy:
                await aio.call(_discard, job, new)
            raise
        self._lacks_copy = not has_copy
        await aio.call(job.take, new)
        if job.at(old).prefix != new.prefix:
            await aio.call(job.leave, job.at(old))
        if not has_copy:
            puts = await aio.call(new.scan_puts)
            later = puts.keys() - new.keys(rows)
            # After another load, the listing may have rows of that one's generation.
            if (await ledger.call("place"))[1] == generation and await aio.call(job.owns, new):
                await aio.call(new.remove, [k for k in later if not puts[k].startswith(generation)])


def _those_in(copy: Path, wanted: set[Cell]) -> set[Cell]:
    """A row of an earlier release names no put, so the copy's may be another value."""
    if not zipfile.is_zipfile(copy):
        return set()
    with zipfile.ZipFile(copy) as file:
        members = _archive.members_of(file).values()
    copied = {cell for own in members for cell in own}
    return {cell for cell in wanted if cell[1] and in_a_copy(cell) in copied}


def _has_all(copy: Path, rows: Rows) -> bool:
    wanted = {*cells(rows)}
    return bool(wanted) and _those_in(copy, wanted) == wanted


def _fill(namespace: Namespace, rows: Rows, copy: Path | None) -> None:
    """Restores the missing rows that the copy has, and notes the others for later saves."""
    missing = namespace.missing(rows)
    if missing and copy and copy.exists():
        with zipfile.ZipFile(copy) as file:
            archive = _archive.Archive(file)
            restored = {cell for cell in missing if cell[1] and in_a_copy(cell) in archive.sizes}
            _note_restored(namespace, [namespace.key(*cell) for cell in restored])
            for batch in archive.rows(restored):
                namespace.put([(namespace.key(*cell), data) for cell, data in batch.items()])
        missing -= restored
    _note_gone(namespace, missing)


def _note_gone(namespace: Namespace, gone: set[Cell]) -> None:
    if gone:
        namespace.note(namespace.prefix + _GONE_KEY, json.dumps([*gone]))


def _dates_of_restored(namespace: Namespace) -> dict[str, int]:
    note = namespace.client.get(namespace.prefix + _RESTORED_KEY)
    dates: dict[str, int] = json.loads(note or "{}")
    return dates


def _note_restored(namespace: Namespace, keys: list[str]) -> None:
    """Call it first, so that no row's `ttl` starts before its date."""
    if keys and namespace.has_ttl:
        dates = _dates_of_restored(namespace) | dict.fromkeys(keys, int(time.time()))
        namespace.note(namespace.prefix + _RESTORED_KEY, json.dumps(dates))


def _unpack(job: Job, path: Path, recorded: Rows, is_old: bool) -> tuple[Namespace, Rows]:
    """Stores the samples in a new namespace, so many jobs can load one copy."""
    with zipfile.ZipFile(path) as file:
        archive = _archive.Archive(file)
        rows = {i: {f: put_of(at) for f, at in own.items()} for i, own in recorded.items()}
        rows = _old_checkpoints.in_copy(archive, recorded) if is_old else rows
        namespace = job.enter()
        try:
            wanted = {*cells(rows)}
            _note_restored(namespace, [_ALL_ROWS])
            for batch in archive.rows(wanted):
                for (index, _, field), place in namespace.restore(batch):
                    rows[index][field] = place
            _note_gone(namespace, wanted - archive.sizes.keys())
        except BaseException:
            _discard(job, namespace)
            raise
    return namespace, rows


def _find_in_place(
    job: Job, path: Path, recorded: Rows, is_old: bool, copy: Path | None = None
) -> tuple[Namespace, Rows]:
    note = json.loads(path.read_text())
    namespace = job.enter(note["namespace"])
    rows = _old_checkpoints.in_place(namespace, note, recorded) if is_old else recorded
    _fill(namespace, rows, copy)
    return namespace, rows


def _discard(job: Job, namespace: Namespace) -> None:
    with own_steps(Error):
        job.leave(namespace)
