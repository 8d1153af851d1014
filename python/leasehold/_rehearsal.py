"""Finds out whether an overwrite has room to go through in parts, before it changes any sample.

Each group of samples takes as much room as it would at its peak, and then keeps what it would grow
by. It does so on its own nodes, with rows that are never recorded. What earlier groups would have
freed on all of those nodes need not be taken.
"""

import itertools
import time
from collections import Counter
from collections.abc import Iterable
from typing import Any

from leasehold._samples import Cell, Namespace, Rows, cells, group_of

Sample = dict[Cell, tuple[bytes, Any]]  # Its new rows.


def rehearse(namespace: Namespace, samples: list[Sample], old: Rows, deadline: float) -> None:
    """Raises `Full` if not. The caller removes the samples' cells, whatever happens."""

    def put(rows: Iterable[tuple[Cell, Any]]) -> None:
        keyed = [(namespace.key(*cell), row) for cell, row in rows]
        namespace.put(keyed, wait=max(deadline - time.monotonic(), 0.0))

    sizes = _sizes_of(namespace, [*cells(old)])
    freed: Counter[str] = Counter()  # By node: what the overwrite would have, and this has not.
    for _, run in itertools.groupby(samples, lambda sample: group_of(next(iter(sample)).sample)):
        group = [*run]
        nodes = namespace.client._holders_of(namespace.key(*next(iter(group[0]))))
        spare = min((freed[node] for node in nodes), default=0)
        added: dict[Cell, Any] = {}
        stand_ins: list[Cell] = []
        growth = peak = used = 0
        for sample in group:
            replacing = [cell for cell in sample if (cell.sample, cell.field) in sizes]
            for cell in sample.keys() - replacing:
                size = sum(len(part) for part in sample[cell])
                covered = min(spare - used, size)
                added[cell] = bytes(size - covered) if covered else sample[cell]
                used += covered
            stand_ins = max(stand_ins, replacing, key=len)
            growth += sum(len(part) for cell in replacing for part in sample[cell])
            peak = max(peak, growth)
            growth -= sum(sizes[cell.sample, cell.field] for cell in replacing)
        put(added.items())
        put(_filled(stand_ins, max(peak + used - spare, 0)))
        namespace.remove(stand_ins)
        if (kept := max(growth + used - spare, 0)) > 0:
            put(_filled(stand_ins[:1], kept))
        for node in nodes:
            freed[node] += kept - growth - used


def _sizes_of(namespace: Namespace, rows: list[Cell]) -> dict[tuple[int, str], int]:
    leases = namespace.client.lease_many([namespace.key(*cell) for cell in rows])
    found = zip(rows, leases, strict=True)
    sizes = {(cell.sample, cell.field): lease.size for cell, lease in found if lease is not None}
    namespace.client.release_many(leases)
    return sizes


def _filled(rows: list[Cell], total: int) -> Iterable[tuple[Cell, bytes]]:
    return ((cell, bytes(-(-total // len(rows)))) for cell in rows)
