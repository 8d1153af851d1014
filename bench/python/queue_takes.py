"""Milliseconds for takes on this host: copied or mapped, and a cycle of plain items or of parts."""

import functools
import itertools
import statistics
import time
from collections.abc import Callable

import numpy as np

import leasehold
from leasehold import local

BYTES, ITEMS, SMALL, RUNS = 67_000_000, 256, bytes(4096), 31
numbers = itertools.count()


def large_take(queue: leasehold.Queue, count: int, view: bool) -> float:
    queue.put_many([np.ones(BYTES // 8 // count)] * count)
    began = time.perf_counter()
    with queue.take(count, at_least=count, wait=5, view=view) as batch:
        assert len(batch.values) == count
        took = time.perf_counter() - began
        batch.done()
    return took


def cycle(queue: leasehold.Queue, parts: list[str]) -> float:
    names = [str(next(numbers)) for _ in range(ITEMS)]
    began = time.perf_counter()
    if not parts:
        queue.put_many([SMALL] * ITEMS)
    for part in parts:
        queue.put_many([SMALL] * ITEMS, item=names, part=part, parts=len(parts))
    assert queue.take(ITEMS, at_least=ITEMS, wait=5).done() == [True] * ITEMS
    return time.perf_counter() - began


def main() -> None:
    with local.cluster(2, "1GiB") as cluster, leasehold.Client(cluster.addresses) as client:
        queue = client.queue("q")
        rows: dict[str, Callable[[], float]] = {
            f"67 MB in {count}, view={view}": functools.partial(large_take, queue, count, view)
            for count in (1, 32)
            for view in (False, True)
        }
        rows[f"{ITEMS} plain items"] = functools.partial(cycle, queue, [])
        rows[f"{ITEMS} items of two parts"] = functools.partial(cycle, queue, ["tokens", "reward"])
        runs = [[row() * 1e3 for row in rows.values()] for _ in range(RUNS + 1)][1:]
    for name, times in zip(rows, zip(*runs, strict=True), strict=True):
        print(f"{name}: median {statistics.median(times):.2f}, worst {max(times):.2f}")


if __name__ == "__main__":
    main()
