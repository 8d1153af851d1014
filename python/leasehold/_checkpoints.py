"""Checkpoints of a TransferQueue job: a copy of its samples, or only a list of their versions.

Writes are paused from before the controller saves. A clear that has begun by then has already told
the controller, and an index that it frees is not written. So each sample that the controller has
as ready keeps its rows, and they are trusted to be its own whichever put it has recorded.
"""

import contextlib
import json
import os
import time
import uuid
import zipfile
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote, unquote

from leasehold import _columns
from leasehold._errors import Error, Full, InvalidArgument, Unavailable
from leasehold._listing import ObjectInfo, scan
from leasehold._pause import Pause
from leasehold._samples import Cell, Job, Namespace, Place
from leasehold._stamps import Row, Stamp, is_torn

_BATCH_BYTES = 64 << 20
_TRUSTED = "trusted.json"
_FIELD_SETS = "field-sets.json"
_LANDING_TIME = 5.0  # For the rest of a put that was under way when the pause began.
_POLL_SECONDS = 0.1
_T = TypeVar("_T")


class Save:
    """One checkpoint. Its list of versions comes after the controller's file, and then its copy."""

    def __init__(self, job: Job, folder: Path, *, wait: float) -> None:
        self.folder = folder
        self._job = job
        self._namespace = job.namespace()
        self._listed: dict[str, int] = {}
        # It may wait for room, which only a clear would make, so the pause comes after it.
        self._keeping_key = self._namespace.keep_for_checkpoint()
        try:
            self._pause = Pause(self._namespace.client, job.saving_key, wait=wait)
        except BaseException:
            self._let_samples_go()
            raise

    def begin(self) -> None:
        """Until now the pause would have run out, in case the caller was cancelled."""
        self._pause.stay()

    def write_versions(self, path: Path) -> None:
        namespace, rows = self._namespace, self._namespace.rows()
        self._check_pause()
        versions = {row.key.removeprefix(namespace.prefix): row.version for row in rows}
        trusted = [key.removeprefix(namespace.prefix) for key in _trusted_keys(namespace, rows)]
        self._listed = _versions(rows)
        with path.open("w") as file:
            json.dump(
                {"namespace": namespace.prefix, "versions": versions, "trusted": trusted}, file
            )
            file.flush()
            os.fsync(file.fileno())
        self._pause.linger(self.folder)

    def write_copy(self, path: Path) -> None:
        self._pause.stay()
        namespace, rows = self._namespace, self._namespace.rows()
        while True:  # Puts that were under way when the pause began may land meanwhile.
            stamps = _write_archive(namespace, path, rows, _trusted_keys(namespace, rows))
            under_way = self._job.announced()  # Any other put shows whole in the next listing.
            copied, rows = _versions(rows), namespace.rows()
            if not self._listed == copied == _versions(rows):
                self._check_pause()
            if not _versions(rows).items() <= copied.items():
                continue
            if (torn := _torn_sample(namespace, stamps, copied, under_way)) is None:
                return
            puts = under_way & {stamp.put for stamp in stamps.values()}
            rows = self._rows_once_changed(copied, puts, torn)

    def _rows_once_changed(
        self, versions: dict[str, int], puts: set[int], torn: int
    ) -> list[ObjectInfo]:
        """A put that waits for room cannot land, since the pause holds off the clears."""
        deadline = time.monotonic() + _LANDING_TIME
        while _versions(rows := self._namespace.rows()) == versions:
            if not puts <= self._job.announced():
                break
            if time.monotonic() > deadline:
                raise Unavailable(
                    f"a put has replaced only some fields of sample {torn}; save again once it "
                    "has ended"
                )
            time.sleep(_POLL_SECONDS)
        return rows

    def end_pause(self) -> None:
        self._pause.end()

    def end(self) -> None:
        """For a checkpoint that has failed, or has a copy: neither needs the samples to stay."""
        self.end_pause()
        self._let_samples_go()

    def _let_samples_go(self) -> None:
        with contextlib.suppress(Error):
            self._namespace.client.remove(self._keeping_key)

    def _check_pause(self) -> None:
        if not self._pause.has_held():
            raise Unavailable("the save was held up, and the job's writes went on; save again")


def _trusted_keys(namespace: Namespace, rows: list[ObjectInfo]) -> list[str]:
    return [row.key for row in rows if namespace.trusts(row.key, row.version)]


def _versions(rows: list[ObjectInfo]) -> dict[str, int]:
    return {row.key: row.version for row in rows}


def _torn_sample(
    namespace: Namespace, stamps: dict[str, Stamp], versions: dict[str, int], under_way: set[int]
) -> int | None:
    """One that a put may yet complete. What a failed put has left is saved as it is."""
    samples: defaultdict[int, list[Row]] = defaultdict(list)
    for key, stamp in stamps.items():
        row = namespace.row(key, stamp, versions[key])
        claim = row if stamp.put in under_way else row._replace(wrote=frozenset())
        samples[namespace.cell_of(key).sample].append(claim)
    return next((sample for sample, rows in samples.items() if is_torn(rows)), None)


def save_copy_alone(namespace: Namespace, path: Path) -> None:
    """For a controller's file that is saved at another time, so no row is trusted."""
    _write_archive(namespace, path, namespace.rows(), [])


def _write_archive(
    namespace: Namespace, path: Path, rows: list[ObjectInfo], trusted: list[str]
) -> dict[str, Stamp]:
    """A ZIP archive, with each row under the name INDEX[GENERATION]/FIELD.bin, oldest first."""
    stamps = {}
    with path.open("wb") as file:
        with zipfile.ZipFile(file, "w") as archive:
            for keys in _batches((r.key, r.size) for r in sorted(rows, key=lambda r: r.version)):
                for key, data in zip(keys, namespace.client.get_many(keys), strict=True):
                    if data is not None:  # Otherwise it has just been cleared.
                        archive.writestr(_name_of(namespace.cell_of(key)), data)
                        stamps[key] = _columns.stamp_of(data)
            names = {_name_of(namespace.cell_of(key)) for key in trusted}
            archive.writestr(_TRUSTED, json.dumps([*names.intersection(archive.namelist())]))
            archive.writestr(_FIELD_SETS, json.dumps(namespace.field_sets.all()))
        file.flush()
        os.fsync(file.fileno())
    return stamps


def _name_of(cell: Cell) -> str:
    return f"{cell.sample}{cell.generation}/{quote(cell.field, safe='')}.bin"


def _unpack_copy(job: Job, path: Path) -> tuple[Namespace, dict[str, int]]:
    """Stores the samples in a new namespace, so many jobs can load one copy."""
    with zipfile.ZipFile(path) as archive:
        if damaged := archive.testzip():
            raise InvalidArgument(f"{path} is damaged at {damaged}")
        sizes = {each.filename: each.file_size for each in archive.infolist()}
        trusted = json.loads(archive.read(_TRUSTED)) if sizes.pop(_TRUSTED, 0) else []
        field_sets = json.loads(archive.read(_FIELD_SETS)) if sizes.pop(_FIELD_SETS, 0) else []
        cells = {name: Cell.parse(unquote(name.removesuffix(".bin"))) for name in sizes}
        generations = {cell.generation for cell in cells.values()}
        namespace = job.at(Place.after(f"{job.prefix}-{uuid.uuid4().hex[:8]}/", generations))
        keys = {name: namespace.key(*cell) for name, cell in cells.items()}
        versions: dict[str, int] = {}
        try:
            for field in dict.fromkeys(cell.field for cell in cells.values()):
                namespace.fields.number_of(field)
            for field_set in field_sets:
                namespace.field_sets.number_of(field_set)
            for each in _in_rounds(cells):
                for names in _batches((name, sizes[name]) for name in each):
                    stored = namespace.put((keys[name], archive.read(name)) for name in names)
                    versions.update(zip(names, stored, strict=True))
        except BaseException:
            _discard(namespace)
            raise
    return namespace, {
        keys[name].removeprefix(namespace.prefix): versions[name] for name in trusted
    }


def _discard(namespace: Namespace) -> None:
    with contextlib.suppress(Error):
        namespace.leave()


def _in_rounds(cells: dict[str, Cell]) -> Iterable[list[str]]:
    """The first name of each sample, then the second, and so on. Its rows keep their order so."""
    rounds: defaultdict[int, list[str]] = defaultdict(list)
    seen: Counter[int] = Counter()
    for name, cell in cells.items():
        rounds[seen[cell.sample]].append(name)
        seen[cell.sample] += 1
    return rounds.values()


class Load:
    """Moves a job to a checkpoint's samples. Nothing is removed until the controller has loaded.

    The job's calls fail from `begin` until `undo` or `finish`.
    """

    def __init__(self, job: Job, versions_path: Path, copy_path: Path) -> None:
        self._job = job
        self._old, self._was_ours = job.look_up()
        self._versions: dict[str, int] | None = None
        if copy_path.exists():
            self._new, trusted = _unpack_copy(job, copy_path)
        else:
            saved = json.loads(versions_path.read_text())
            self._versions, old = saved["versions"], job.at(Place(saved["namespace"]))
            trusted = {key: saved["versions"][key] for key in saved.get("trusted", [])}
            generations = {old.cell_of(old.prefix + key).generation for key in saved["versions"]}
            self._new = job.at(Place.after(old.prefix, generations))
        try:
            self._new.note(self._new.trusted_key, json.dumps(trusted))
        except BaseException:
            self.discard()
            raise

    def begin(self) -> None:
        self._job.move_to(self._old.place._replace(is_loading=True))

    def undo(self) -> None:
        """Only for a controller that is known not to have loaded."""
        self.discard()
        self._job.move_to(self._old.place)

    def discard(self) -> None:
        if self._versions is None:
            _discard(self._new)
        else:
            with contextlib.suppress(Error):
                self._new.client.remove(self._new.trusted_key)

    def finish(self) -> None:
        new = self._new
        try:
            self._job.take(new)
            self._job.move_to(new.place)
        except Full:  # The job has not moved, and the next load needs the copy's room.
            self.discard()
            raise
        if self._was_ours and self._old.prefix != new.prefix:
            self._old.leave()
        if (versions := self._versions) is not None:
            later = [
                info.key
                for info in new.scan()
                if versions.get(info.key.removeprefix(new.prefix)) != info.version
                and new.cell_of(info.key).generation != new.generation
            ]
            lists = scan(new.client, new.trusted_key.removesuffix(new.generation))
            new.client.remove_many(
                later + [each.key for each in lists if each.key != new.trusted_key]
            )


def _batches(items: Iterable[tuple[_T, int]]) -> Iterator[list[_T]]:
    """Runs of the items, which are given with their sizes."""
    batch: list[_T] = []
    total = 0
    for item, size in items:
        batch.append(item)
        total += size
        if total >= _BATCH_BYTES:
            yield batch
            batch, total = [], 0
    yield batch
