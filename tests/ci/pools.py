"""The caller's cores, in pools of four.

A job reserves its share of a pool and runs on all of it, so that a node which wakes finds an idle
core. A job that would keep every core busy reserves whole pools.
"""

import os

POOL_CORES = 4
_BYTES_FOR_EACH_CORE = 3 * 10**9


def pools_of(most_cores: int | None = None) -> list[tuple[int, ...]]:
    """Cores that are left over join other pools. With under four in all, there is one pool."""
    memory = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
    cores = sorted(os.sched_getaffinity(0))[:most_cores]
    cores = cores[: max(memory // _BYTES_FOR_EACH_CORE, POOL_CORES)]
    count = max(len(cores) // POOL_CORES, 1)
    edges = [len(cores) * pool // count for pool in range(count + 1)]
    return [tuple(cores[edges[pool] : edges[pool + 1]]) for pool in range(count)]
