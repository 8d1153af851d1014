"""Checkpoints of a TransferQueue job: a copy of its samples, or only a list of their versions.

Workers may clear a sample and reuse its index while one is saved. A row is trusted to be its
sample's own if it did not change meanwhile. Any other needs the put id in the controller's file.
"""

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
from leasehold._listing import scan
from leasehold._samples import Cell, Job, Namespace, Place

_BATCH_BYTES = 64 << 20
_TRUSTED = "trusted.json"
_T = TypeVar("_T")


def save_copy(namespace: Namespace, path: Path, trusted: dict[str, int]) -> None:
    """Writes a ZIP archive, with each cell's bytes under the name INDEX[GENERATION]/FIELD.bin."""
    with path.open("wb") as file:
        with zipfile.ZipFile(file, "w") as archive:
            for keys in _batches((info.key, info.size) for info in namespace.scan()):
                for key, data in zip(keys, namespace.client.get_many(keys), strict=True):
                    if data is not None:  # Otherwise it has just been cleared.
                        archive.writestr(_name_of(namespace.cell_of(key)), data)
            unchanged = trusted.items() & namespace.versions().items()
            names = [_name_of(namespace.cell_of(namespace.prefix + key)) for key, _ in unchanged]
            archive.writestr(_TRUSTED, json.dumps(names))
        file.flush()
        os.fsync(file.fileno())


def _name_of(cell: Cell) -> str:
    return f"{cell.sample}{cell.generation}/{quote(cell.field, safe='')}.bin"


def _unpack_copy(job: Job, path: Path) -> tuple[Namespace, dict[str, int]]:
    """Stores the samples in a new namespace, so many jobs can load one copy."""
    with zipfile.ZipFile(path) as archive:
        if damaged := archive.testzip():
            raise InvalidArgument(f"{path} is damaged at {damaged}")
        sizes = {each.filename: each.file_size for each in archive.infolist()}
        trusted = json.loads(archive.read(_TRUSTED)) if sizes.pop(_TRUSTED, 0) else []
        cells = {name: Cell.parse(unquote(name.removesuffix(".bin"))) for name in sizes}
        generations = {cell.generation for cell in cells.values()}
        namespace = job.at(Place.after(f"{job.prefix}-{uuid.uuid4().hex[:8]}/", generations))
        keys = {name: namespace.key(*cell) for name, cell in cells.items()}
        versions: dict[str, int] = {}
        try:
            for field in {cell.field for cell in cells.values()}:
                namespace.number_of(field)
            for names in _batches(sizes.items()):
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


def save_versions(namespace: Namespace, path: Path, trusted: dict[str, int]) -> None:
    """`trusted` is from before the controller saved."""
    versions = namespace.versions()
    unchanged = [key for key, _ in trusted.items() & versions.items()]
    with path.open("w") as file:
        json.dump({"namespace": namespace.prefix, "versions": versions, "trusted": unchanged}, file)
        file.flush()
        os.fsync(file.fileno())


class Load:
    """Moves a job to a checkpoint's samples. Nothing is removed until the controller has loaded.

    The job's calls fail from `begin` until `undo` or `finish`.
    """

    def __init__(self, job: Job, versions_path: Path, copy_path: Path) -> None:
        self._job = job
        self._old, self._was_ours = job.look_up()
        self._versions: dict[str, int] | None = None
        if copy_path.exists():
            self._new, self._trusted = _unpack_copy(job, copy_path)
        else:
            saved = json.loads(versions_path.read_text())
            self._versions, old = saved["versions"], job.at(Place(saved["namespace"]))
            self._trusted = {key: saved["versions"][key] for key in saved.get("trusted", [])}
            generations = {old.cell_of(old.prefix + key).generation for key in saved["versions"]}
            self._new = job.at(Place.after(old.prefix, generations))

    def begin(self) -> None:
        self._job.move_to(self._old.place._replace(is_loading=True))

    def undo(self) -> None:
        """Only for a controller that is known not to have loaded."""
        self.discard()
        self._job.move_to(self._old.place)

    def discard(self) -> None:
        if self._versions is None:
            _discard(self._new)

    def finish(self) -> None:
        new = self._new
        new.note(new.trusted_key, json.dumps(self._trusted))
        self._job.take(new)
        self._job.move_to(new.place)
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
