"""Checkpoints of a TransferQueue job: a copy of its samples, or only a list of their versions."""

import contextlib
import json
import os
import uuid
import zipfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote, unquote

from leasehold._errors import Error, InvalidArgument
from leasehold._samples import Cell, Job, Namespace, Place

_BATCH_BYTES = 64 << 20
_T = TypeVar("_T")


def save_copy(namespace: Namespace, path: Path) -> None:
    """Writes a ZIP archive, with each cell's bytes under the name INDEX[GENERATION]/FIELD.bin."""
    with path.open("wb") as file:
        with zipfile.ZipFile(file, "w") as archive:
            for keys in _batches((info.key, info.size) for info in namespace.scan()):
                for key, data in zip(keys, namespace.client.get_many(keys), strict=True):
                    index, generation, field = namespace.cell_of(key)
                    if data is not None:  # Otherwise it has just been cleared.
                        archive.writestr(f"{index}{generation}/{quote(field, safe='')}.bin", data)
        file.flush()
        os.fsync(file.fileno())


def unpack_copy(job: Job, path: Path) -> Namespace:
    """Stores the samples in a new namespace, so many jobs can load one copy."""
    with zipfile.ZipFile(path) as archive:
        if damaged := archive.testzip():
            raise InvalidArgument(f"{path} is damaged at {damaged}")
        cells = {
            name: Cell.parse(unquote(name.removesuffix(".bin"))) for name in archive.namelist()
        }
        generations = {cell.generation for cell in cells.values()}
        namespace = job.at(Place.after(f"{job.prefix}-{uuid.uuid4().hex[:8]}/", generations))
        try:
            for field in {cell.field for cell in cells.values()}:
                namespace.number_of(field)
            for names in _batches((each.filename, each.file_size) for each in archive.infolist()):
                namespace.put((namespace.key(*cells[name]), archive.read(name)) for name in names)
        except BaseException:
            discard(namespace)
            raise
    return namespace


def discard(namespace: Namespace) -> None:
    with contextlib.suppress(Error):
        namespace.leave()


def save_versions(namespace: Namespace, path: Path) -> None:
    versions = {info.key.removeprefix(namespace.prefix): info.version for info in namespace.scan()}
    with path.open("w") as file:
        json.dump({"namespace": namespace.prefix, "versions": versions}, file)
        file.flush()
        os.fsync(file.fileno())


class Load:
    """Moves a job to a checkpoint's samples. Nothing is removed until the controller has loaded.

    The job moves first. Its controller then names rows of other generations, so whatever fails,
    no read gives another sample.
    """

    def __init__(self, job: Job, versions_path: Path, copy: Namespace | None) -> None:
        self._job, self._copy = job, copy
        self._versions: dict[str, int] | None = None
        if copy:
            self._new = copy
        else:
            saved = json.loads(versions_path.read_text())
            self._versions, old = saved["versions"], job.at(Place(saved["namespace"]))
            generations = {old.cell_of(old.prefix + key).generation for key in saved["versions"]}
            self._new = job.at(Place.after(old.prefix, generations))
        self._old, self._was_ours = job.look_up()

    def begin(self) -> None:
        self._job.move_to(self._new.place)

    def undo(self) -> None:
        """The controller may have loaded after all, so this too begins a generation."""
        self._job.move_to(Place.after(*self._old.place))
        if self._copy:
            discard(self._copy)

    def finish(self) -> None:
        new = self._new
        self._job.take(new)
        if self._was_ours and self._old.prefix != new.prefix:
            self._old.leave()
        if (versions := self._versions) is not None:
            new.client.remove_many(
                info.key
                for info in [*new.scan()]
                if versions.get(info.key.removeprefix(new.prefix)) != info.version
                and new.cell_of(info.key).generation != new.generation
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
