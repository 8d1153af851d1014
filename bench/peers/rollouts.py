"""`relay` with rollouts of several MiB: six servers and two copies, in the shapes of cluster.py."""

from dataclasses import replace

from cluster import FLAT_LRU, in_turn, with_older
from context import Context, Lines
from servers import Options, Setup
from setups import clients, scaled

SERVERS = 6
LOAD: Options = {
    "sizes": "100% lognormal 4MiB 0.8",
    "max_size": "64MiB",
    "batch": 4,
    "duration": "4s",
}


def closed_loop(context: Context) -> Lines:
    stores = [
        Setup(store, False, scaled(4), SERVERS, copies=2, extra=extra, relay=clients(12, 16))
        for store, extra in (("leasehold", ""), ("memcached", FLAT_LRU))
    ]
    # It cannot release a lease, so a longer one would soon hold all of its memory.
    stores.append(replace(stores[0], store="mooncake", lease_ttl="1s"))
    plain = replace(context, groups=[1], variants=[])
    return in_turn(plain, with_older(context, stores), LOAD, LOAD)
