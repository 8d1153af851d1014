"""Chooses the rows of a checkpoint that a release up to 0.3.0 has saved.

Those overwrote rows in place, under keys that name a generation where ours name a put. So a row may
be another sample's, or be left from before an overwrite that failed half way. In 0.3.0, its header
has the id of its put, and the job's number for the set of fields that the put wrote.
"""

import itertools
import json
import struct
from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from leasehold._archive import Archive, name_of
from leasehold._errors import InvalidArgument, Unavailable
from leasehold._leased import Leased
from leasehold._samples import Namespace, Rows

_STAMP = struct.Struct("<16xQ7s")
_BATCH = 4096


class _Row(NamedTuple):
    sample: int
    place: str
    field: str
    put: int
    wrote: list[str]  # The fields of that put.
    order: int | None  # In which a sample's rows landed, if that is known.
    is_trusted: bool  # To be its sample's own, whichever put the controller has recorded.


def in_copy(archive: Archive, recorded: Rows) -> Rows:
    trusted, sets = set(archive.listed("trusted.json")), archive.listed("field-sets.json")
    rows = (
        _Row(*cell, *_stamp(archive.head(cell, _STAMP.size), sets), order, name_of(cell) in trusted)
        for order, cell in enumerate(archive.sizes)
    )
    return _sound(rows, recorded)


def in_place(namespace: Namespace, saved: dict[str, Any], recorded: Rows) -> Rows:
    """The checkpoint knows its rows by their versions, which `leasehold load` renews."""
    stored = [*_stored_rows(namespace, saved)]
    unchanged = [row for row, has_its_version in stored if has_its_version]
    changed = [row for row, has_its_version in stored if not has_its_version]
    moved = [row._replace(order=None) for row in changed if _is_recorded(row, recorded)]
    # Once rows may have been moved, a new version does not show that one has been overwritten.
    if (moved or not unchanged) and (in_doubt := len(changed) - len(moved)):
        raise InvalidArgument(
            f"{in_doubt} rows under {namespace.prefix} have been loaded or written since an "
            "earlier release saved this checkpoint, and it cannot tell which. Nothing was changed. "
            "Load it on the cluster that it was saved on, and save a new one there"
        )
    return _sound(unchanged + moved, recorded)


def _is_recorded(row: _Row, recorded: Rows) -> bool:
    put = recorded.get(row.sample, {}).get(row.field)
    return put is not None and int(put, 16) == row.put


def _stored_rows(namespace: Namespace, saved: dict[str, Any]) -> Iterator[tuple[_Row, bool]]:
    """Those whose keys the checkpoint lists, and whether each has the listed version."""
    client, prefix = namespace.client, namespace.prefix
    versions = {prefix + key: version for key, version in saved.get("versions", {}).items()}
    trusted = {prefix + key for key in saved.get("trusted", [])}
    numbered = (client.get(f"{prefix}field-sets/{number}") for number in itertools.count())
    sets = [*itertools.takewhile(bool, numbered)]
    views = [node["cluster"] for node in client.stats() if "cluster" in node]
    is_ordered = all(view.get("groups", True) for view in views)
    listed = [(cell, info.key) for cell, info in namespace.scan().items() if info.key in versions]
    for first in range(0, len(listed), _BATCH):
        cells, leased = {key: cell for cell, key in listed[first : first + _BATCH]}, Leased(client)
        try:
            leased.add(cells)
            found = {key: lease.version for key, lease in leased.leases.items()}
            heads = [bytearray(_STAMP.size) for _ in found]
            leased.read([*found], heads)
        finally:
            leased.release()
        for key, head in zip(found, heads, strict=True):
            order = versions[key] if is_ordered else None
            row = _Row(*cells[key], *_stamp(head, sets), order, key in trusted)
            yield row, found[key] == versions[key]


def _stamp(head: bytes | bytearray, sets: list[Any]) -> tuple[int, list[str]]:
    put, packed = _STAMP.unpack(head)
    if (number := int.from_bytes(packed, "little")) > len(sets):
        raise Unavailable("the record of which fields were put together is gone")
    return put, json.loads(sets[number - 1]) if number else []


def _sound(rows: Iterable[_Row], recorded: Rows) -> Rows:
    samples: dict[int, list[_Row]] = {index: [] for index in recorded}
    for row in rows:
        if (record := recorded.get(row.sample)) is None:
            continue
        if row.is_trusted or row.field not in record or _is_recorded(row, recorded):
            samples[row.sample].append(row)
    return {
        index: {r.field: r.place for r in own if not any(_is_behind(r, o) for o in own)}
        for index, own in samples.items()
    }


def _is_behind(row: _Row, other: _Row) -> bool:
    """Whether the put that wrote `other` failed to replace `row`."""
    if row.put == other.put or row.field not in other.wrote:
        return False
    if row.order is None or other.order is None:
        return other.field in row.wrote
    return row.order < other.order
