"""`relay` in the cluster's shape, on one machine: 60 servers, two copies, and clients by TCP."""

from collections.abc import Iterator
from dataclasses import replace

from context import Context, Figures, Lines
from servers import Options, Setup, running
from setups import clients, scaled

SERVERS = 60
MODELS = ("model", "indexed-model")  # See bench/roofline. They run only if --only names them.
OPERATIONS_PER_OBJECT = 2.5  # One put, and one read or two.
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
            if "client_cpu_us_per_object" not in figures and figures:  # From an older program.
                cpu = figures["client_cpu_us_per_op"] + figures["node_cpu_us_per_op"]
                figures["cpu_us_per_object"] = OPERATIONS_PER_OBJECT * cpu
            yield label, {} if outcome == "none sustained" else figures


def variants(context: Context, setup: Setup, run: Options) -> dict[str, Options]:
    runs = {}
    if "thin" in context.variants:
        runs["thin reads"] = run | dict.fromkeys(("readers", "search_readers"), scaled(192))
    if "reads" in context.variants and setup.store == "leasehold":
        runs["reads="] = run | {"reads": True}
    return runs


def in_turn(context: Context, run: Options, grouped: Options) -> Lines:
    """Every store with every size of group, as many times over as there are turns."""
    stores = [setup for setup in best() if context.wants(setup)]
    stores += [
        shape(name, 1, clients(16, 32)) for name in MODELS if name in context.only.split(",")
    ]
    stores += [
        replace(best()[0], name=f"older build {n}", program=program, extra=extra)
        for n, (program, extra) in enumerate(context.older, 1)
    ]
    for turn in range(context.turns):
        for setup in stores:
            runs = {"independent keys": run} if 1 in context.groups else {}
            if not setup.program:
                runs |= {f"groups of {n}": grouped | {"group": n} for n in context.groups if n > 1}
            # Releases up to 0.3.0 start a host agent by default, which lengthens their tail.
            direct: Options = {"agent": False} if setup.program and run.get("search") else {}
            own = replace(context, options=direct | context.options)
            for label, figures in relay(own, setup, runs | variants(context, setup, run)):
                again = f", turn {turn + 1}" if context.turns > 1 else ""
                yield f"{setup.name or setup.store}, {label}{again}", figures


def closed_loop(context: Context) -> Lines:
    return in_turn(context, {"duration": "5s"}, {"duration": "5s"})


def sustained(context: Context) -> Lines:
    """Few readers make larger calls, but 8 cannot keep up."""
    run: Options = {"search": True, "duration": context.duration, "search_writers": scaled(64)}
    return in_turn(
        context, run | {"search_readers": scaled(12)}, run | {"search_readers": scaled(16)}
    )


def fixed_rates(context: Context) -> Lines:
    """The clients of `sustained`. One unlucky trial can mislead a search, but not these."""
    for rate in (scaled(thousands * 1000) for thousands in (40, 80, 120)):
        run = clients(64, 12) | {"rate": rate, "duration": "5s"}
        for label, figures in in_turn(context, run, run | clients(64, 16)):
            yield f"{rate}/s, {label}", figures
