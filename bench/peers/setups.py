"""The settings tried for each store, and the best of them on 32 cores."""

import os
from dataclasses import replace

from servers import Options, Setup


def scaled(count: int) -> int:
    """`count` is for 32 cores."""
    return max(1, round(count * len(os.sched_getaffinity(0)) / 32))


def clients(writers: int, readers: int, delete: bool = False) -> Options:
    return {"writers": scaled(writers), "readers": scaled(readers), "delete": delete}


CLIENT_CANDIDATES = [clients(6, 10), clients(10, 16), clients(16, 24), clients(10, 16, delete=True)]
FLAT_LRU = "--extended=no_lru_maintainer"


def candidates(same_host: bool) -> list[Setup]:
    return [
        *(Setup("leasehold", same_host, scaled(threads)) for threads in (12, 20, 31)),
        Setup("memcached", same_host, scaled(16)),
        Setup("memcached", same_host, scaled(16), extra=FLAT_LRU),
        Setup("memcached", same_host, scaled(24), extra=FLAT_LRU),
        Setup("memcached", same_host, scaled(56), extra=FLAT_LRU),
        Setup("memcached", same_host, scaled(8), 2, extra=FLAT_LRU),
        Setup("memcached", same_host, scaled(24), 2, extra=FLAT_LRU),
        Setup("memcached", same_host, scaled(12), 4, extra=FLAT_LRU),
        Setup("memcached", same_host, scaled(48), 2, extra=FLAT_LRU),
        Setup("memcached", same_host, scaled(96), extra=FLAT_LRU),
        Setup("memcached", same_host, scaled(4), 4),
        Setup("valkey", same_host, scaled(12)),
        Setup("valkey", same_host, scaled(4), 4),
        Setup("valkey", same_host, 1, scaled(14)),
        *(
            Setup("mooncake", same_host, threads, processes, lease_ttl)
            for threads, processes in (((24, 1),) if same_host else ((1, 6), (1, 12)))
            for lease_ttl in ("100ms", "1s")
        ),
    ]


def best(same_host: bool) -> list[Setup]:
    if same_host:
        leasehold = Setup("leasehold", True, 0, relay=clients(14, 18))
        mooncake = Setup("mooncake", True, scaled(24), relay=clients(10, 16))
    else:
        leasehold = Setup("leasehold", False, 0, relay=clients(16, 26))
        mooncake = Setup("mooncake", False, 1, scaled(12), relay=clients(6, 10))
    leasehold.relay.update(search_writers=scaled(32), search_readers=scaled(22))
    memcached = Setup("memcached", same_host, scaled(48), 2, extra=FLAT_LRU, relay=clients(20, 24))
    return [
        leasehold,
        replace(leasehold, name="leasehold reads=", relay=leasehold.relay | {"reads": True}),
        replace(leasehold, name="leasehold apart", apart=True),
        memcached,
        replace(memcached, name="memcached apart", apart=True),
        Setup("valkey", same_host, scaled(4), 4, relay=clients(10, 16, delete=True)),
        replace(mooncake, lease_ttl="1s", relay=mooncake.relay | {"delete": same_host}),
        replace(mooncake, name="mooncake 30s"),
    ]
