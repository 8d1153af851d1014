"""Dumps chosen samples as TransferQueue's built-in backend does, which alone may load them."""

import collections
import os
import pickle
from collections.abc import Hashable, Iterable, Iterator
from pathlib import Path
from typing import Any

import torch

from leasehold import _columns, aio
from leasehold._ledger_link import LedgerLink
from leasehold._rows import Samples

_FILE = "leasehold.pkl"
_SAMPLES_AT_ONCE = 128


def _alike(items: Iterable[tuple[Hashable, Any]]) -> Iterator[tuple[Any, list[Any]]]:
    """Batches of the items that have one kind, with that kind."""
    kinds = collections.defaultdict(list)
    for kind, item in items:
        kinds[kind].append(item)
    for kind, own in kinds.items():
        for at in range(0, len(own), _SAMPLES_AT_ONCE):
            yield kind, own[at : at + _SAMPLES_AT_ONCE]


async def dump(
    samples: Samples, ledger: LedgerLink, folder: Path, wanted: dict[int, list[str]]
) -> dict[str, Any]:
    named = await ledger.call("identify", [*wanted])
    offsets, schemas = {}, {}
    folder.mkdir(parents=True, exist_ok=True)
    with (folder / _FILE).open("wb") as file:
        for fields, batch in _alike((tuple(wanted[each[0]]), each) for each in named):
            columns = await samples.get(batch, [*fields], _columns.read_rows)
            for at, (index, _, _) in enumerate(batch):
                values = {field: rows[at] for field, rows in columns.items()}
                schemas[index] = {
                    field: (value.dtype, tuple(value.shape)) if torch.is_tensor(value) else None
                    for field, value in values.items()
                }
                record = pickle.dumps({"global_index": index, "fields": values})
                offsets[index] = [file.tell(), file.write(record)]
        file.flush()
        await aio.call(os.fsync, file.fileno())
    shard = {"file": _FILE, "rows": len(offsets), "row_offsets": offsets}
    return {"shards": [shard], "row_schema": schemas}
