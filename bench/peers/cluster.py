"""`relay` in the cluster's shape, on one machine: 60 servers and two copies.

With named keys, every client uses TCP. By reference, each server stands for a host, and a client
uses shared memory with its own host's node. memcached is then placed alike.
"""

from collections.abc import Iterator
from dataclasses import replace

from context import Context, Figures, Lines
from servers import Options, Setup, running
from setups import clients, scaled

SERVERS = 60
MODELS = ("model", "indexed-model")  # See bench/roofline. They run only if --only names them.
PLACING_STORES = ("leasehold", "memcached")
FLAT_LRU = "--extended=hashpower=17,no_lru_maintainer,no_lru_crawler,slab_automove=0"


def shape(store: str, threads: int, relay: Options, extra: str = "") -> Setup:
    servers = 2 * scaled(SERVERS // 2)
    return Setup(store, False, threads, servers, copies=2, extra=extra, relay=relay)


def best() -> list[Setup]:
    return [
        shape("leasehold", 1, clients(16, 32), "--fetch-threads 1"),
        shape("memcached", 1, clients(16, 32), FLAT_LRU),
        shape("valkey", 1, clients(16, 32)),
    ]


def relay(
    context: Context, setup: Setup, runs: dict[str, Options]
) -> Iterator[tuple[str, Figures]]:
    """Starts the servers and fills them once, for all of `runs`."""
    program = setup.program or context.program
    with running(replace(setup, program=program), context.memory) as reach:
        options = setup.relay | reach
        chosen = context.options if setup.store == "leasehold" and not setup.program else {}
        for label, run in runs.items():
            rows = replace(context, program=program).bench("relay", options | run | chosen)
            options["fill"] = "none"
            outcome, figures = rows[-1]
            yield label, {} if outcome == "none sustained" else figures


def variants(context: Context, setup: Setup, run: Options) -> dict[str, Options]:
    runs = {}
    if "thin" in context.variants:
        runs["thin reads"] = run | dict.fromkeys(("readers", "search_readers"), scaled(192))
    if "reads" in context.variants and setup.store == "leasehold":
        runs["reads="] = run | {"reads": True}
    return runs


def named(context: Context, setup: Setup, run: Options, grouped: Options) -> Lines:
    runs = {"independent keys": run} if 1 in context.groups else {}
    if not setup.program:
        runs |= {f"groups of {n}": grouped | {"group": n} for n in context.groups if n > 1}
    return relay(context, setup, runs | variants(context, setup, run))


def by_reference(context: Context, setup: Setup, run: Options) -> Lines:
    """Every host has a writer, as every machine of a cluster has."""
    writers = max(setup.processes, int(str((setup.relay | run)["writers"])))
    run = run | {"by_reference": True, "writers": writers}
    runs = {f"by reference, {label}": each for label, each in variants(context, setup, run).items()}
    if "single" in context.variants:
        runs["by reference, one copy"] = run | {"one_copy": True}
    return relay(context, replace(setup, hosts=True), {"by reference": run} | runs)


def shapes(context: Context, setup: Setup, run: Options, grouped: Options) -> Lines:
    if "named" in context.keys:
        yield from named(context, setup, run, grouped)
    if "reference" in context.keys and setup.store in PLACING_STORES and not setup.program:
        yield from by_reference(context, setup, run)


def with_older(context: Context, stores: list[Setup]) -> list[Setup]:
    """The stores that are wanted, and each older build, set up as the first of them."""
    return [setup for setup in stores if context.wants(setup)] + [
        replace(stores[0], name=f"older build {n}", program=program, extra=extra or stores[0].extra)
        for n, (program, extra) in enumerate(context.older, 1)
    ]


def in_turn(context: Context, stores: list[Setup], run: Options, grouped: Options) -> Lines:
    """Every store in every shape, as many times over as there are turns."""
    for turn in range(context.turns):
        for setup in stores:
            for label, figures in shapes(context, setup, run, grouped):
                again = f", turn {turn + 1}" if context.turns > 1 else ""
                yield f"{setup.name or setup.store}, {label}{again}", figures


def sixty(context: Context) -> list[Setup]:
    models = [name for name in MODELS if name in context.only.split(",")]
    return with_older(context, best()) + [shape(name, 1, clients(16, 32)) for name in models]


def closed_loop(context: Context) -> Lines:
    return in_turn(context, sixty(context), {"duration": "5s"}, {"duration": "5s"})


def sustained(context: Context) -> Lines:
    """Few readers make larger calls, but 8 cannot keep up."""
    run: Options = {"search": True, "duration": context.duration, "search_writers": scaled(64)}
    runs = (run | {"search_readers": scaled(readers)} for readers in (12, 16))
    return in_turn(context, sixty(context), *runs)


def fixed_rates(context: Context) -> Lines:
    """The clients of `sustained`. One unlucky trial can mislead a search, but not these."""
    for rate in (scaled(thousands * 1000) for thousands in (40, 80, 120)):
        run = clients(64, 12) | {"rate": rate, "duration": "5s"}
        for label, figures in in_turn(context, sixty(context), run, run | clients(64, 16)):
            yield f"{rate}/s, {label}", figures
