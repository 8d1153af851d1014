"""A copy of a TransferQueue job's samples, as a ZIP file.

Its members 0.rows, 1.rows and so on each hold many rows end to end. rows.json has a list for each,
with the index, put, field and size of its rows. Earlier releases made each row a member of its own,
INDEX@PUT/FIELD.bin, which costs more than the row's bytes do.
"""

import itertools
import json
import os
import uuid
import zipfile
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, TypeVar
from urllib.parse import quote, unquote

from leasehold._errors import InvalidArgument
from leasehold._samples import Cell, Namespace, Rows, cells, in_a_copy, parse_cell, put_of

_T = TypeVar("_T")

_BATCH_BYTES = 64 << 20
_BATCH_ROWS = 1 << 14
_CONTENTS = "rows.json"


def name_of(cell: Cell) -> str:
    """That of its member in an earlier release's copy."""
    index, put, field = cell
    return f"{index}{put}/{quote(field, safe='')}.bin"


def write(namespace: Namespace, rows: Rows, path: Path, check: Callable[[set[Cell]], None]) -> None:
    """Copies those that are stored. If `check` raises for the others, the last copy stays."""
    listed, keys = [*cells(rows)], namespace.keys(rows)
    contents: list[list[tuple[int, str, str, int]]] = []
    sizes = namespace.sizes(keys)
    lacked = {cell for cell, size in zip(listed, sizes, strict=True) if size is None}
    draft = path.with_name(f"{path.name}.{uuid.uuid4().hex}")
    try:
        with draft.open("xb") as file:
            with zipfile.ZipFile(file, "w") as archive:
                for batch in _batches((at, n) for at, n in enumerate(sizes) if n is not None):
                    found = namespace.client.get_many([keys[at] for at in batch])
                    contents.append([])
                    for at, data in zip(batch, found, strict=True):
                        index, place, field = listed[at]
                        if data is None:
                            lacked.add(listed[at])
                        else:
                            contents[-1].append((index, put_of(place), field, len(data)))
                    name = f"{len(contents) - 1}.rows"
                    with archive.open(name, "w", force_zip64=True) as member:
                        member.writelines(filter(None, found))
                archive.writestr(_CONTENTS, json.dumps(contents))
            file.flush()
            os.fsync(file.fileno())
        check(lacked)
        draft.replace(path)
    finally:
        draft.unlink(missing_ok=True)


def members_of(file: zipfile.ZipFile) -> dict[str, dict[Cell, int]]:
    """The rows in each, in order, with their sizes."""
    if names := {name for name in file.namelist() if name == _CONTENTS or name.endswith(".rows")}:
        try:
            members = {
                f"{number}.rows": {(index, put, field): size for index, put, field, size in own}
                for number, own in enumerate(json.loads(file.read(_CONTENTS)))
            }
        except (zipfile.BadZipFile, KeyError, TypeError, ValueError):
            raise InvalidArgument(f"{file.filename} is damaged at {_CONTENTS}") from None
        if odd := names ^ {_CONTENTS, *members}:
            raise InvalidArgument(f"{file.filename} is damaged at {min(odd)}")
        return members
    return {
        each.filename: {parse_cell(unquote(each.filename.removesuffix(".bin"))): each.file_size}
        for each in file.infolist()
        if each.filename.endswith(".bin")
    }


class Archive:
    """One that is open for reading."""

    def __init__(self, file: zipfile.ZipFile) -> None:
        if damaged := file.testzip():
            raise InvalidArgument(f"{file.filename} is damaged at {damaged}")
        self._file = file
        self._members = members_of(file)
        self.sizes = {cell: size for own in self._members.values() for cell, size in own.items()}

    def head(self, cell: Cell, size: int) -> bytes:
        member = name_of(cell)
        if member not in self._members:
            member = next(name for name, own in self._members.items() if cell in own)
        return bytes(dict(self._rows_in(member))[cell][:size])

    def listed(self, name: str) -> Any:
        return json.loads(self._file.read(name)) if name in self._file.namelist() else []

    def rows(self, wanted: Iterable[Cell]) -> Iterator[dict[Cell, memoryview]]:
        """Those that it has, a batch at a time."""
        chosen = {in_a_copy(cell): cell for cell in wanted}
        needed = (name for name, own in self._members.items() if not chosen.keys().isdisjoint(own))
        sizes = ((name, self._file.getinfo(name).file_size) for name in needed)
        for batch in _batches(sizes, 1 if _CONTENTS in self._file.namelist() else _BATCH_ROWS):
            rows = (row for name in batch for row in self._rows_in(name))
            yield {chosen[cell]: data for cell, data in rows if cell in chosen}

    def _rows_in(self, member: str) -> Iterator[tuple[Cell, memoryview]]:
        data, sizes = memoryview(self._file.read(member)), self._members[member]
        if sum(sizes.values()) != len(data):
            raise InvalidArgument(f"{self._file.filename} is damaged at {member}")
        bounds = itertools.pairwise(itertools.accumulate(sizes.values(), initial=0))
        return zip(sizes, (data[start:end] for start, end in bounds), strict=True)


def _batches(sized: Iterable[tuple[_T, int]], most: int = _BATCH_ROWS) -> Iterator[list[_T]]:
    batch: list[_T] = []
    total = 0
    for each, size in sized:
        batch.append(each)
        total += size
        if total >= _BATCH_BYTES or len(batch) == most:
            yield batch
            batch, total = [], 0
    yield batch
