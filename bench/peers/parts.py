"""The parts of the comparison. Each yields a label and its figures for every line of its table."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import cluster
import queues
import rollouts
import setups
from context import Context, Lines
from servers import Options, running

GIB = 1 << 30

FAULTS = ("wrong", "failed", "lost")
# Some stored results have only their sum.
FAULT_COLUMNS = {kind: kind.capitalize() for kind in FAULTS} | {"faults": "Wrong, failed or lost"}


def tune(context: Context) -> Lines:
    """The closed-loop relay rate of every candidate setting."""
    for setup in context.chosen(setups.candidates):
        with running(setup, context.memory // 2) as options:
            rates = {}
            for index, clients in enumerate(setups.CLIENT_CANDIDATES):
                figures = context.bench("relay", options | clients | {"duration": "3s"})[0][1]
                rates[f"clients_{index}"] = figures.get("relayed_per_second")
                rates |= {kind: rates.get(kind, 0) + figures.get(kind, 0) for kind in FAULTS}
                if setup.store != "leasehold":
                    options["fill"] = "none"
        shape = f"{setup.processes}x{setup.threads} {setup.lease_ttl} {setup.extra}"
        yield f"{setup.label} {shape.strip()}", rates


def relay(context: Context) -> Lines:
    for setup in context.chosen():
        search = {"search": True, "duration": context.duration}
        if context.duration == "0":
            search = {"duration": "3s"}
        with running(setup, context.memory) as options:
            rows = context.bench("relay", options | setup.relay | search)
        label, figures = rows[-1]
        closed = rows[0][1]
        peak = {"closed_loop": closed.get("relayed_per_second")}
        faults = {
            kind: sum(each.get(kind, 0) for _, each in rows) for kind in FAULTS if kind in closed
        }
        yield setup.label, peak | (figures if label == "sustained" else {}) | faults


def each_store(context: Context, workload: str, memory: int, extra: Options) -> Lines:
    for setup in context.chosen():
        if setup.name:  # A variant that matters only to `relay`.
            continue
        if workload == "hot" and setup.store == "mooncake":  # Its put does not overwrite.
            continue
        suited = replace(setup, lease_ttl="30s")  # A large read may outlast a short lease.
        if setup.store == "valkey":  # Handing a small call to an I/O thread only delays it.
            suited = replace(setup, threads=1, processes=setups.scaled(14))
        with running(suited, min(memory, context.memory)) as options:
            transport = {"transport": "shm" if setup.same_host else "tcp"}
            rows = context.bench(workload, options | transport | extra)
        for label, figures in rows:
            if "share_of_limit" in figures or workload != "large":
                yield setup.label + ("" if label == workload else f", {label}"), figures


def leasehold_only(context: Context, workload: str, extra: Options) -> Lines:
    for setup in context.chosen():
        if setup.store == "leasehold" and not setup.name:
            transport = "shm" if setup.same_host else "tcp"
            for label, figures in context.bench(workload, extra | {"transport": transport}):
                yield transport + ("" if label == workload else f", {label}"), figures


def squeeze_beside_relay(context: Context) -> Lines:
    """Beside 80% of the rate that a short search finds."""
    for transport in ("shm", "tcp"):
        best = setups.best(transport == "shm")[0].relay
        writers = best.get("search_writers", setups.scaled(32))
        readers = best.get("search_readers", best["readers"])
        options: Options = {"memory": context.memory, "transport": transport, "readers": readers}
        search: Options = {"search": True, "duration": "5s"}
        search |= {"search_writers": writers, "search_readers": readers}
        peak = context.bench("relay", options | search)[-1][1]
        rate = int(0.8 * peak["offered_per_second"])
        beside = options | {"rate": rate, "writers": writers, "holders": 1000}
        yield transport, context.bench("squeeze", beside)[0][1]


def second_copy(context: Context) -> Lines:
    for transport in ("shm", "tcp"):
        for copies in (1, 2):
            options: Options = {"nodes": 3, "copies": copies, "memory": context.memory // 3}
            options |= {"transport": transport, "duration": "5s", "node_threads": setups.scaled(4)}
            options |= setups.clients(12, 16)
            yield f"{transport}, copies {copies}", context.bench("relay", options)[0][1]


@dataclass
class Part:
    run: Callable[[Context], Lines]
    columns: dict[str, str]  # A heading for each figure.


CPU = {"node_cpu_us_per_op": "Server CPU µs/op", "client_cpu_us_per_op": "Client CPU µs/op"}
PUTS = {"puts_per_second": "Puts/s", "put_wait_p99_us": "Put p99 µs"}
GETS = {"get_p50_us": "p50 µs", "get_p99_us": "p99 µs"}
SQUEEZE = {
    "release_to_put_p50_us": "p50 µs",
    "release_to_put_p99_us": "p99 µs",
    "release_to_put_p999_us": "p99.9 µs",
    "release_to_put_max_us": "Max µs",
    "share_over_5ms": "Share over 5 ms",
}

COSTS = {
    "messages_per_object": "Messages",
    "switches_per_object": "Switches",
    "cpu_us_per_object": "CPU µs",
    "client_cpu_us_per_object": "Of it, clients'",
    "machine_busy_share": "Machine busy",
}

PARTS = {
    "cluster": Part(cluster.closed_loop, {"relayed_per_second": "Relayed/s"} | COSTS),
    "sustained": Part(cluster.sustained, PUTS | COSTS),
    "rates": Part(cluster.fixed_rates, PUTS | {"read_wait_p99_us": "Read p99 µs"} | COSTS),
    "queue": Part(queues.closed_loop, {"relayed_per_second": "Relayed/s"} | COSTS),
    "rollouts": Part(rollouts.closed_loop, {"put_gb_per_second": "GB/s"} | COSTS),
    "tune": Part(
        tune,
        {
            f"clients_{index}": "{writers}+{readers}, delete {delete}".format_map(clients)
            for index, clients in enumerate(setups.CLIENT_CANDIDATES)
        },
    ),
    "relay": Part(
        relay, PUTS | {"put_gb_per_second": "GB/s", "closed_loop": "Closed loop puts/s"} | CPU
    ),
    "get": Part(lambda c: each_store(c, "get", 4 * GIB, {}), GETS | {"reads_per_second": "Gets/s"}),
    "large": Part(
        lambda c: each_store(c, "large", 8 * GIB, {"size": "1MiB,16MiB", "working_set": "1GiB"}),
        {"copy_mb_per_second": "MB/s", "share_of_limit": "Share of memcpy or plain TCP"},
    ),
    "hot": Part(
        lambda c: each_store(c, "hot", 2 * GIB, {"operations": 2_000_000, "memory": 2 * GIB}),
        {
            "reads_per_second": "Reads/s",
            "read_wait_p99_us": "p99 µs",
            "hit_ratio": "Hit ratio",
            "lru_hit_ratio": "LRU's",
        },
    ),
    "holders": Part(
        lambda c: leasehold_only(c, "holders", {}),
        {"pairs_per_second": "Pairs/s", "grant_p50_us": "Grant p50 µs", "grant_p99_us": "p99 µs"},
    ),
    "squeeze": Part(lambda c: leasehold_only(c, "squeeze", {"rounds": 3000}), SQUEEZE),
    "loaded": Part(squeeze_beside_relay, SQUEEZE | PUTS),
    "sweep": Part(
        lambda c: leasehold_only(c, "sweep", {}),
        PUTS | {"refusals": "Refusals", "candidates_per_eviction": "Candidates per eviction"},
    ),
    "drift": Part(
        lambda c: iter(c.bench("drift", {})),
        {
            "share_used_at_refusal": "Memory used at refusal",
            "lowest_share_used": "Lowest while evicting",
            "evicted_per_byte_put": "Bytes evicted per byte put",
        },
    ),
    "weights": Part(
        lambda c: leasehold_only(c, "weights", {}),
        {"publish_seconds": "Publish s", "slowest_reader_seconds": "Slowest reader s"} | PUTS,
    ),
    "census": Part(
        lambda c: iter(c.bench("census", {"warmup": "4s"})),
        {
            "bytes_per_client": "Bytes per client",
            "idle_share_of_core": "Idle share of a core",
            "metadata_per_object_beyond_key": "Metadata B",
            **GETS,
            "load_batch_max_us": "Slowest put batch µs",
            "restart_seconds": "Restart s",
        },
    ),
    "copies": Part(second_copy, {"relayed_per_second": "Closed loop puts/s"} | CPU),
}
for part in PARTS.values():
    part.columns.update(FAULT_COLUMNS)
