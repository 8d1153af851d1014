"""A copy of a TransferQueue job's samples: a ZIP file, with each row as INDEX@PUT/FIELD.bin."""

import json
import os
import uuid
import zipfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import quote, unquote

from leasehold._errors import InvalidArgument
from leasehold._samples import Cell, Namespace, Rows, cells

_BATCH_BYTES = 64 << 20


def name_of(cell: Cell) -> str:
    return f"{cell.sample}{cell.put}/{quote(cell.field, safe='')}.bin"


def write(namespace: Namespace, rows: Rows, path: Path, check: Callable[[set[Cell]], None]) -> None:
    """Copies those that are stored. If `check` raises for them, the last copy stays."""
    stored, copied = namespace.scan(), set()
    draft = path.with_name(f"{path.name}.{uuid.uuid4().hex}")
    try:
        with draft.open("xb") as file:
            with zipfile.ZipFile(file, "w") as archive:
                for batch in _batches((c, stored[c].size) for c in cells(rows) if c in stored):
                    found = namespace.client.get_many([stored[cell].key for cell in batch])
                    for cell, data in zip(batch, found, strict=True):
                        if data is not None:
                            archive.writestr(name_of(cell), data)
                            copied.add(cell)
            file.flush()
            os.fsync(file.fileno())
        check(copied)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)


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

    def unpack(self, wanted: Iterable[Cell], namespace: Namespace) -> None:
        for batch in _batches((c, self.sizes[c]) for c in wanted if c in self.sizes):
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
