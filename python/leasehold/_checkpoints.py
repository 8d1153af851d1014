"""Checkpoints of a TransferQueue job: a copy of its samples, or only a list of their versions."""

import json
import os
import uuid
import zipfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar
from urllib.parse import quote, unquote

from leasehold._errors import InvalidArgument
from leasehold._samples import Job, Namespace

_BATCH_BYTES = 64 << 20
_T = TypeVar("_T")


def save_copy(namespace: Namespace, path: Path) -> None:
    """Writes a ZIP archive, with each cell's bytes under the name INDEX/FIELD.bin."""
    with path.open("wb") as file:
        with zipfile.ZipFile(file, "w") as archive:
            for keys in _batches((info.key, info.size) for info in namespace.scan()):
                for key, data in zip(keys, namespace.client.get_many(keys), strict=True):
                    field, index = namespace.cell_of(key)
                    if data is not None:  # Otherwise it has just been cleared.
                        archive.writestr(f"{index}/{quote(field, safe='')}.bin", data)
        file.flush()
        os.fsync(file.fileno())


def load_copy(job: Job, path: Path) -> None:
    """Replaces the job's samples. They get a new namespace, so many jobs can load one copy."""
    with zipfile.ZipFile(path) as archive:
        if damaged := archive.testzip():
            raise InvalidArgument(f"{path} is damaged at {damaged}")
        namespace = job.move_to(f"{job.prefix}-{uuid.uuid4().hex[:8]}/")
        for names in _batches((entry.filename, entry.file_size) for entry in archive.infolist()):
            cells = [name.removesuffix(".bin").split("/") for name in names]
            keys = [namespace.keys(unquote(field), [int(index)])[0] for index, field in cells]
            fields = {unquote(field) for _, field in cells}
            namespace.put(fields, zip(keys, map(archive.read, names), strict=True))


def save_versions(namespace: Namespace, path: Path) -> None:
    versions = {info.key.removeprefix(namespace.prefix): info.version for info in namespace.scan()}
    with path.open("w") as file:
        json.dump({"namespace": namespace.prefix, "versions": versions}, file)
        file.flush()
        os.fsync(file.fileno())


def load_versions(job: Job, path: Path) -> None:
    """Moves the job to the samples of the checkpoint, and removes whatever was written after it.

    An index that was cleared since may have been given to another sample.
    """
    saved = json.loads(path.read_text())
    namespace = job.move_to(saved["namespace"])
    later = [
        info.key
        for info in namespace.scan()
        if saved["versions"].get(info.key.removeprefix(namespace.prefix)) != info.version
    ]
    namespace.client.remove_many(later)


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
