"""A copy of a TransferQueue job's samples: a ZIP file, with each row as INDEX@PUT/FIELD.bin."""

import json
import os
import zipfile
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import quote, unquote

from leasehold._errors import InvalidArgument
from leasehold._samples import Cell, Namespace, Rows, cells

_BATCH_BYTES = 64 << 20


def name_of(cell: Cell) -> str:
    return f"{cell.sample}{cell.put}/{quote(cell.field, safe='')}.bin"


def write(namespace: Namespace, rows: Rows, path: Path) -> bool:
    """Copies those that are stored, and says whether all were."""
    stored, wanted = namespace.scan(), [*cells(rows)]
    with path.open("wb") as file:
        with zipfile.ZipFile(file, "w") as archive:
            for batch in _batches((cell, stored[cell].size) for cell in wanted if cell in stored):
                found = namespace.client.get_many([stored[cell].key for cell in batch])
                for cell, data in zip(batch, found, strict=True):
                    if data is not None:
                        archive.writestr(name_of(cell), data)
        file.flush()
        os.fsync(file.fileno())
    return len(archive.infolist()) == len(wanted)


class Archive:
    """One that is open for reading."""

    def __init__(self, file: zipfile.ZipFile) -> None:
        if damaged := file.testzip():
            raise InvalidArgument(f"{file.filename} is damaged at {damaged}")
        self._file = file
        self.sizes = {
            Cell.parse(unquote(each.filename.removesuffix(".bin"))): each.file_size
            for each in file.infolist()
            if each.filename.endswith(".bin")
        }

    def head(self, cell: Cell, size: int) -> bytes:
        with self._file.open(name_of(cell)) as row:
            return row.read(size)

    def listed(self, name: str) -> Any:
        return json.loads(self._file.read(name)) if name in self._file.namelist() else []

    def unpack(self, rows: Rows, namespace: Namespace) -> None:
        for batch in _batches((c, self.sizes[c]) for c in cells(rows) if c in self.sizes):
            namespace.put((namespace.key(*cell), self._file.read(name_of(cell))) for cell in batch)


def _batches(sized: Iterable[tuple[Cell, int]]) -> Iterator[list[Cell]]:
    batch: list[Cell] = []
    total = 0
    for cell, size in sized:
        batch.append(cell)
        total += size
        if total >= _BATCH_BYTES:
            yield batch
            batch, total = [], 0
    yield batch
