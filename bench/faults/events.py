"""The events. Each acts on a cluster that is under load, and says what it saw."""

import copy
import itertools
import signal
import statistics
import subprocess
import threading
import time
import warnings
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import leasehold
from leasehold import weights
from tests.chaos.testbed import Program, end_all, wait_until

from .cluster import Cluster, address_of
from .load import Calls, Probe, repeating


@dataclass(frozen=True)
class Shape:
    nodes: int = 4
    kept: float = 0  # The share of memory that kept objects take.
    small_objects: int = 0  # Kept ones, on each node.
    flags: str = ""
    racks: int = 0


@dataclass(frozen=True)
class Scene:
    cluster: Cluster
    probe: Probe
    rate: float
    node_flags: str


@dataclass(frozen=True)
class Event:
    act: Callable[[Scene], str]
    seconds: float = 8  # Of load.
    shape: Shape = Shape()
    load: float = 0.8  # Of the peak.
    spoils: bool = False  # The cluster cannot be used again.


def _ms(seconds: float) -> str:
    return f"{1000 * seconds:.1f} ms" if seconds < 0.01 else f"{1000 * seconds:,.0f} ms"


def _crash(programs: list[Program], seconds: float, how: int = signal.SIGKILL) -> None:
    end_all(programs, how)
    time.sleep(seconds)
    for program in programs:
        program.start()


def _pause(program: Program, seconds: float) -> None:
    program.signal(signal.SIGSTOP)
    time.sleep(seconds)
    program.signal(signal.SIGCONT)


def _cut_from_peers(cluster: Cluster) -> None:
    node = cluster.node()
    peers = [peer.host for peer in cluster.nodes if peer is not node]
    node.host.ignore(peers)
    for peer in peers:
        peer.ignore([node.host])
    time.sleep(3)
    for host in (node.host, *peers):
        host.heal()


def _fill_etcd_in_handovers(cluster: Cluster) -> None:
    """Once a node that has restarted heads a chain, edits begin and end handovers in turn."""
    node, client = cluster.node(), cluster.client()

    def heads_a_chain() -> bool:
        placement = client.admin({"op": "placement"})
        heads = (placement["members"][chain[0]] for chain in placement["chains"])
        return address_of(node) in heads

    _crash([node], 0, signal.SIGTERM)
    wait_until("it to return", lambda: len(cluster.stats()) == len(cluster.nodes))
    wait_until("its first handover", heads_a_chain)
    for _ in range(3):
        with cluster.etcd_full_after_an_edit():
            time.sleep(3)


def _slowest_calls(fault: Callable[[Cluster], object]) -> Callable[[Scene], str]:
    def act(scene: Scene) -> str:
        with repeating(scene.probe.put) as puts, repeating(scene.probe.get) as gets:
            time.sleep(0.3)
            fault(scene.cluster)
            scene.cluster.wait_until_whole()
        return (
            f"slowest put {_ms(puts.slowest)}, slowest get {_ms(gets.slowest)}, "
            f"{puts.failed + gets.failed} failed"
        )

    return act


def _restart(how: int, away: float) -> Callable[[Scene], str]:
    def act(scene: Scene) -> str:
        cluster, node = scene.cluster, scene.cluster.node()
        held = cluster.total("objects") // len(cluster.nodes)
        left = time.monotonic()
        _crash([node], away, how)
        wait_until("it to return", lambda: len(cluster.stats()) == len(cluster.nodes))
        returned = time.monotonic()
        cluster.wait_until_whole()
        missed = scene.rate * (returned - left) * 2 / len(cluster.nodes)
        return (
            f"held {held:,} objects, missed about {missed:,.0f} puts, was sent "
            f"{cluster.total('repair_objects'):,}, whole {time.monotonic() - returned:.1f} s after "
            "its return"
        )

    return act


def _restart_each_rack(cluster: Cluster) -> None:
    """As the runbook upgrades a cluster."""
    waiting = list(cluster.nodes)
    while waiting:
        rack = cluster.rack_mates(waiting[0])
        _crash(rack, 0, signal.SIGTERM)
        cluster.wait_until_whole()
        waiting = [node for node in waiting if node not in rack]
    assert cluster.count_missing_kept() == 0


def _kill_stop_and_start(cluster: Cluster) -> None:
    """The cluster is stopped while others stand in for the node that was killed."""
    killed = cluster.node()
    end_all([killed])
    time.sleep(2)
    command = f"{cluster.program} stop --address {cluster.addresses} --secret-file {cluster.secret}"
    subprocess.run(command.split(), check=True)
    for node in cluster.nodes:
        if node is not killed:
            node.join(0)
        node.start()


def _lose_when_full(scene: Scene) -> str:
    cluster = scene.cluster
    end_all([cluster.nodes.pop()])
    wait_until("repair to stop", lambda: cluster.view()["partitions_no_room"] > 0)
    time.sleep(5)
    try:
        cluster.client().admin({"op": "drain", "node": address_of(cluster.nodes[0])})
        drain = "accepted"
    except leasehold.InvalidArgument:
        drain = "refused"
    return f"{cluster.view()['copies_missing']:,} copies reported missing, a drain is {drain}"


def _repair(scene: Scene) -> str:
    """The calm time lies between the failover and the end of `--rejoin-wait`."""
    cluster = scene.cluster
    end_all([cluster.nodes.pop()])
    time.sleep(1.5)
    with repeating(scene.probe.put) as calm:
        time.sleep(2)
    before = cluster.stats()
    sent = sum(each["repair_objects"] for each in before)
    wait_until("repair to begin", lambda: cluster.total("repair_objects") > sent)
    began = time.monotonic()
    with repeating(scene.probe.put) as puts:
        wait_until("repair to end", lambda: cluster.view()["copies_missing"] == 0, 300)
    took = time.monotonic() - began
    pairs = zip(before, cluster.stats(), strict=True)
    gb = [(new["repair_bytes"] - old["repair_bytes"]) / 1e9 for old, new in pairs]
    return (
        f"{cluster.total('repair_objects') - sent:,} objects of {sum(gb):.1f} GB in {took:.1f} s, "
        f"{max(gb) / sum(gb):.0%} from one node; put p99 {_ms(calm.quantile(0.99))} before and "
        f"{_ms(puts.quantile(0.99))} meanwhile, {calm.failed + puts.failed} failed"
    )


def _stall(scene: Scene) -> str:
    node, probe = scene.cluster.node(), scene.probe
    with repeating(probe.get_batch, threads=1, pause=0) as before:
        time.sleep(4)

    def stall_for(seconds: int) -> None:
        for _ in range(2 * seconds):
            _pause(node, 0.45)
            time.sleep(0.05)

    with repeating(probe.get_batch, threads=1, pause=0) as during, repeating(probe.get) as gets:
        with repeating(probe.put) as early:
            stall_for(4)
        with repeating(probe.put) as late:
            stall_for(4)
    return (
        f"batch reads keep {len(during.times) / 2 / len(before.times):.0%}, get p99 "
        f"{_ms(gets.quantile(0.99))}, slowest put {_ms(early.slowest)} in the first 4 s and "
        f"{_ms(late.slowest)} in the next"
    )


def _overload(scene: Scene) -> str:
    before = scene.cluster.view()["epoch"]
    time.sleep(10)
    return f"{scene.cluster.view()['epoch'] - before} edits of the map"


def _batch_beside_silence(scene: Scene) -> str:
    node, client = scene.cluster.node(), scene.cluster.client(timeout=1.5)
    keys = [f"batch/{n}" for n in range(256)]
    _, others = scene.cluster.split_by_holder(keys, node)
    values = dict.fromkeys(keys, b"value")
    client.put_many(values)
    node.signal(signal.SIGSTOP)
    results = client.put_many(values, return_exceptions=True)
    node.signal(signal.SIGCONT)
    failed = {key for key, got in zip(keys, results, strict=True) if isinstance(got, Exception)}
    spared = len(failed.intersection(others))
    return f"{len(failed) - spared} of its keys failed, and {spared} of the {len(others)} others"


def _replace_two(scene: Scene) -> str:
    cluster = scene.cluster
    placement = cluster.client().admin({"op": "placement"})
    pair = {placement["members"][member] for member in placement["chains"][0]}
    lost = [node for node in cluster.nodes if address_of(node) in pair]
    end_all(lost)
    cluster.nodes = [node for node in cluster.nodes if node not in lost]
    cluster.add_nodes(2, scene.node_flags)
    wait_until("the new nodes", lambda: len(cluster.stats()) == len(cluster.nodes))
    client, calls = cluster.client(), Calls()
    calls.time(lambda: weights.publish(client, "new", {"layer": bytes(8 << 20)}))
    with warnings.catch_warnings(record=True) as warned:
        warnings.simplefilter("always")
        calls.time(lambda: list(client.scan("probe/")))
    calls.time(lambda: client.remove_prefix("probe/"))
    for address in pair:  # Until then, readers wait for the keys that were lost.
        client.admin({"op": "forget", "node": address})
    publish, scan, remove = map(_ms, calls.times)
    return (
        f"publish {publish}, {'partial' if warned else 'whole'} scan {scan}, "
        f"remove_prefix {remove}, {calls.failed} failed"
    )


def _endless_repair(scene: Scene) -> str:
    end_all([scene.cluster.nodes.pop()])
    client, prefixes, misses = scene.cluster.client(), Calls(), Calls()
    batches = ([f"absent/{n}/{i}" for i in range(3000)] for n in itertools.count())
    names = (f"step/{n}/" for n in itertools.count())
    for _ in range(200):
        prefixes.time(lambda: client.remove_prefix(next(names)))
        misses.time(lambda: client.contains_many(next(batches)))
    return (
        f"of 200 remove_prefix calls and 600,000 misses, {prefixes.failed + misses.failed} failed"
    )


def _lose_without_etcd(scene: Scene) -> str:
    cluster, probe, node = scene.cluster, scene.probe, scene.cluster.node()
    probe.narrow_to(cluster.split_by_holder(probe.keys, node)[1])
    with repeating(probe.rewrite) as puts, repeating(probe.get) as gets:
        end_all(cluster.etcd)
        time.sleep(1)
        _crash([node], 3)
    for member in cluster.etcd:
        member.start()
    return (
        f"on other partitions: slowest put {_ms(puts.slowest)}, slowest get {_ms(gets.slowest)}, "
        f"{puts.failed + gets.failed} failed"
    )


def _cut_rack_with_etcd_leader(editor: bool, scene: Scene) -> str:
    """Only the partitions that have a copy in the rack may wait."""
    cluster, hit, rest = scene.cluster, copy.copy(scene.probe), copy.copy(scene.probe)
    rack = cluster.rack_mates(cluster.node(editor))
    for node in rack:
        rest.narrow_to(cluster.split_by_holder(rest.keys, node)[1])
    hit.narrow_to(sorted(set(hit.keys) - set(rest.keys)))
    with (
        repeating(hit.rewrite) as waiting,
        repeating(rest.rewrite) as puts,
        repeating(rest.get) as gets,
    ):
        time.sleep(0.3)
        with cluster.cut_off([*rack, cluster.etcd_leader()]):
            time.sleep(8)
    cluster.wait_until_whole()
    return (
        f"the rack's partitions: slowest put {_ms(waiting.slowest)}; "
        f"the rest: put {_ms(puts.slowest)}, get {_ms(gets.slowest)}; "
        f"{waiting.failed + puts.failed + gets.failed} failed"
    )


def _if_absent_in_failover(scene: Scene) -> str:
    with repeating(scene.probe.put_if_absent) as calls:
        time.sleep(0.3)
        _crash([scene.cluster.node()], 3)
    return f'{len(calls.times) - calls.failed:,} said "exists", {calls.failed} failed'


def _late_wakes(orders: tuple[str, ...], scene: Scene) -> str:
    cluster = scene.cluster
    writer, reader, names = cluster.client(), cluster.client(), itertools.count()
    lateness = Calls()

    def wait_for_a_put() -> None:
        key, stored = f"awaited/{next(names)}", []

        def put() -> None:
            writer.put(key, b"value", ttl=10, keep=True)
            stored.append(time.monotonic())

        later = threading.Timer(0.3, put)
        later.start()
        assert reader.get(key, wait=10) == b"value"
        woke = time.monotonic()
        later.join()
        lateness.times.append(max(woke - stored[0], 0))

    node, first = address_of(cluster.node()), cluster.view()["epoch"]
    with repeating(wait_for_a_put, threads=16):
        for order in orders:
            cluster.client().admin({"op": order, "node": node})
            time.sleep(5)
        time.sleep(10 - 5 * len(orders))
    return (
        f"{len(lateness.times)} waits over {cluster.view()['epoch'] - first} edits: late by "
        f"{_ms(lateness.quantile(0.99))} at p99, {_ms(lateness.slowest)} at most"
    )


def _list_a_prefix(scene: Scene) -> str:
    client, scans, removals = scene.cluster.client(), Calls(), Calls()
    values = {f"kept/5-{n}": b"value" for n in range(100)}  # Among the others, in key order.

    def scan() -> None:
        assert len(list(client.scan("kept/5-"))) == len(values)

    def remove() -> None:
        assert client.remove_prefix("kept/5-") == len(values)

    for _ in range(41):
        client.put_many(values, keep=True)
        scans.time(scan)
        removals.time(remove)
    scan_time, remove_time = (_ms(statistics.median(each.times)) for each in (scans, removals))
    return f"scan {scan_time}, remove_prefix {remove_time}"


def _rejoin_and_clear(scene: Scene) -> str:
    cluster, node = scene.cluster, scene.cluster.node()
    client, calls = cluster.client(timeout=300), Calls()

    def scan() -> None:
        assert len(list(client.scan("probe/"))) == len(scene.probe.keys)

    def rejoin() -> None:
        node.start()
        cluster.wait_until_whole()

    end_all([node], signal.SIGTERM)
    calls.time(rejoin)
    cluster.wait_until_still()
    end_all([node])
    time.sleep(2)
    calls.time(scan)
    rejoin()
    cluster.wait_until_still()
    removed: list[int] = []
    calls.time(lambda: removed.append(client.remove_prefix("kept/")))
    whole, listed, cleared = calls.times
    return (
        f"whole {whole:.1f} s after a restart, first listing with a node down {listed:.1f} s, "
        f"remove_prefix of {sum(removed):,} keys {cleared:.1f} s, {calls.failed} failed"
    )


def _beside(others: int) -> Event:
    return Event(_list_a_prefix, 5, Shape(small_objects=others // 2))


_SIX = Shape(nodes=6)
_RACKS = Shape(nodes=8, racks=4)
_PAIRS = Shape(6, kept=0.6, flags="--rejoin-wait 5s")
_PAIRS_OF_SMALL = Shape(6, small_objects=2_000_000, flags="--rejoin-wait 5s")
_IDLE = 0.002

EVENTS = {
    "none": Event(_slowest_calls(lambda _: time.sleep(3)), 5),
    "kill": Event(_slowest_calls(lambda c: _crash([c.node()], 2))),
    "kill-editor": Event(_slowest_calls(lambda c: _crash([c.node(editor=True)], 2))),
    "silence": Event(_slowest_calls(lambda c: _pause(c.node(), 3))),
    "silence-editor": Event(_slowest_calls(lambda c: _pause(c.node(editor=True), 3))),
    "cut-from-peers": Event(_slowest_calls(_cut_from_peers), 10),
    "stall": Event(_stall, 18),
    "twice-the-peak": Event(_overload, 12, load=2),
    "batch-beside-silence": Event(_batch_beside_silence, 5),
    "if-absent": Event(_if_absent_in_failover, 6),
    "pause-etcd-leader": Event(_slowest_calls(lambda c: _pause(c.etcd_leader(), 4))),
    "cut-rack": Event(partial(_cut_rack_with_etcd_leader, False), 10, _RACKS, _IDLE),
    "cut-editors-rack": Event(partial(_cut_rack_with_etcd_leader, True), 10, _RACKS, _IDLE),
    "restart-racks": Event(
        _slowest_calls(_restart_each_rack), 30, Shape(9, kept=0.6, racks=3), 0.5
    ),
    "kill-etcd": Event(_slowest_calls(lambda c: _crash(c.etcd, 4))),
    "fill-etcd": Event(_slowest_calls(_fill_etcd_in_handovers), 15),
    "kill-stop-and-start": Event(_slowest_calls(_kill_stop_and_start), 15, load=0.3),
    "wait-at-rest": Event(partial(_late_wakes, ()), 12),
    "wait-while-moving": Event(partial(_late_wakes, ("drain", "undrain")), 12, spoils=True),
    "restart-when-full": Event(_restart(signal.SIGTERM, 0), 8, Shape(kept=0.85), spoils=True),
    "crash-with-15-million": Event(
        _restart(signal.SIGKILL, 5), 20, Shape(small_objects=15_000_000), spoils=True
    ),
    "lose-when-full": Event(
        _lose_when_full, 12, Shape(6, kept=0.88, flags="--rejoin-wait 1s"), spoils=True
    ),
    "repair-idle": Event(_repair, 12, _PAIRS, _IDLE, spoils=True),
    "repair-busy": Event(_repair, 15, _PAIRS, 0.2, spoils=True),
    "repair-small": Event(_repair, 12, _PAIRS_OF_SMALL, _IDLE, spoils=True),
    "rejoin-and-clear": Event(
        _rejoin_and_clear, 5, Shape(3, small_objects=5_000_000), _IDLE, spoils=True
    ),
    "lose-without-etcd": Event(_lose_without_etcd, 10, _SIX, spoils=True),
    "replace-two": Event(_replace_two, 10, _SIX, spoils=True),
    "endless-repair": Event(_endless_repair, 20, Shape(flags="--rejoin-wait 1h"), spoils=True),
    "prefix-beside-100-thousand": _beside(100_000),
    "prefix-beside-1-million": _beside(1_000_000),
    "prefix-beside-10-million": _beside(10_000_000),
}
