"""Each step gives a remark for its row. It raises if an answer is wrong."""

import argparse
import multiprocessing
import os
import random
import re
import statistics
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from multiprocessing.queues import SimpleQueue
from multiprocessing.synchronize import Barrier
from pathlib import Path

import leasehold

from .fleet import Fleet, connections_made, short_etcd_link, short_link, until

_KEYS = [f"kept/{number}" for number in range(20_000)]
_IDLE_SECONDS = 5
_PROCESSES = 64
_BATCH = 16


def _await_ready(fleet: Fleet, args: argparse.Namespace) -> str:
    until(lambda: all(node.is_ready() for node in fleet.nodes), args.limit)
    return f"{sum(node.is_ready() for node in fleet.nodes)} ready"


def form(fleet: Fleet, args: argparse.Namespace) -> str:
    fleet.add_nodes(args.nodes, args.flags)
    return _await_ready(fleet, args)


def fill(fleet: Fleet, _: argparse.Namespace) -> str:
    with fleet.client() as client:
        client.put_many({key: key.encode() for key in _KEYS}, keep=True)
    return f"{len(_KEYS):,} keys"


def _read(client: leasehold.Client, keys: list[str]) -> None:
    assert client.get_many(keys) == [key.encode() for key in keys]


def check(fleet: Fleet, _: argparse.Namespace) -> str:
    with fleet.client() as client:
        _read(client, _KEYS)
    return "All right"


def idle(fleet: Fleet, _: argparse.Namespace) -> str:
    before = fleet.threads()
    began = time.monotonic()
    time.sleep(_IDLE_SECONDS)
    after = fleet.threads()
    rates = {name: (after[name] - before[name]) / (time.monotonic() - began) for name in after}
    files = [len(list(Path(f"/proc/{node.process.pid}/fd").iterdir())) for node in fleet.nodes]
    parts = [
        f"{name} {after[name, 'threads']:.0f}, {rates[name, 'wakes']:.0f}, {rates[name, 'us']:.0f}"
        for name in sorted({name for name, _ in after})
    ]
    return (
        f"A node has {statistics.median(files):.0f} descriptors. "
        f"Threads, and wake-ups and microseconds a second: {'; '.join(parts)}"
    )


def stat(fleet: Fleet, _: argparse.Namespace) -> str:
    view = fleet.view()
    return f"Map {view['epoch']}, {view['copies_missing']} copies missing"


def kill(fleet: Fleet, args: argparse.Namespace) -> str:
    with fleet.client() as client:
        batch = {f"plain/{number}": b"" for number in range(4096)}
        client.put_many(batch)
        fleet.nodes[-1].process.kill()
        began = time.monotonic()
        client.put_many(batch)
        took = time.monotonic() - began
    fleet.nodes[-1].process.wait()
    fleet.nodes[-1].start()
    return f"Puts to every node took {took:.2f} s; {_await_ready(fleet, args)}"


def join(fleet: Fleet, args: argparse.Namespace) -> str:
    """A tenth more nodes. The cost of an edit leaves out the editor, by taking the median."""
    before = fleet.times_of("membership")
    time.sleep(1)
    idle_rate = statistics.median(fleet.times_of("membership", since=before))
    first = fleet.view()["epoch"]
    began, before = time.monotonic(), fleet.times_of("membership")
    fleet.add_nodes(max(args.nodes // 10, 2), args.flags)
    _await_ready(fleet, args)
    epochs = [first, fleet.view()["epoch"]]
    while epochs[-1] != epochs[-2]:
        time.sleep(2)
        epochs.append(fleet.view()["epoch"])
    spent = statistics.median(fleet.times_of("membership", since=before))
    spent -= idle_rate * (time.monotonic() - began)
    edits = epochs[-1] - first
    return f"{edits} edits cost a node {1000 * spent / edits:.2f} ms each"


def _await_exits(fleet: Fleet, args: argparse.Namespace) -> str:
    return f"{sum(node.process.wait(args.limit) == 0 for node in fleet.nodes)} ended cleanly"


def stop(fleet: Fleet, args: argparse.Namespace) -> str:
    fleet.run("stop")
    return _await_exits(fleet, args)


def terminate(fleet: Fleet, args: argparse.Namespace) -> str:
    for node in fleet.nodes:
        node.process.terminate()
    return _await_exits(fleet, args)


def start(fleet: Fleet, args: argparse.Namespace) -> str:
    for node in fleet.nodes:
        node.start()
    return _await_ready(fleet, args)


def slow_start(fleet: Fleet, args: argparse.Namespace) -> str:
    with short_etcd_link(args.etcd_mbit):
        return start(fleet, args)


def _crowd_process(
    fleet: Fleet, args: argparse.Namespace, gate: Barrier, results: "SimpleQueue[tuple[int, float]]"
) -> None:
    def fails(client: leasehold.Client) -> bool:
        try:
            _read(client, random.sample(_KEYS, _BATCH))
            client.put(f"plain/{os.getpid()}/{id(client)}", b"")
        except leasehold.Unavailable as error:
            with (args.logs / "clients.log").open("a") as log:
                print(error, file=log)
            return True
        return False

    clients = [fleet.client() for _ in range(args.clients // _PROCESSES)]
    gate.wait()
    began = time.monotonic()
    with ThreadPoolExecutor(args.at_once // _PROCESSES) as pool:
        results.put((sum(pool.map(fails, clients)), time.monotonic() - began))
    gate.wait()


def crowd(fleet: Fleet, args: argparse.Namespace) -> str:
    """Each client's first calls are a batch of gets and a put. None closes until all are done."""
    forks = multiprocessing.get_context("fork")
    gate = forks.Barrier(_PROCESSES, timeout=3 * args.limit)
    results: SimpleQueue[tuple[int, float]] = forks.SimpleQueue()
    processes = [
        forks.Process(target=_crowd_process, args=(fleet, args, gate, results))
        for _ in range(_PROCESSES)
    ]
    for process in processes:
        process.start()
    for process in processes:
        process.join()
        assert process.exitcode == 0
    failed, took = zip(*(results.get() for _ in processes), strict=True)
    clients = args.clients // _PROCESSES * _PROCESSES
    return f"{clients:,} clients were served in {max(took):.1f} s, and {sum(failed)} failed"


def _times_marked_down(fleet: Fleet) -> int:
    """At least so often, since a node logs only the first few changes of each map."""
    return max(len(re.findall(r":\d+ is down", node.log.read_text())) for node in fleet.nodes)


def storm(fleet: Fleet, args: argparse.Namespace) -> str:
    """160 processes each dial every node at once, over a short link."""
    relay = "bench relay --writers=80 --readers=80 --duration=500ms --warmup=100ms --fill=none"
    before, marked_down = connections_made(), _times_marked_down(fleet)
    with short_link(args.storm_mbit):
        try:
            fleet.run(*relay.split(), "--rate=100", "--sizes=100B", "--by-reference=true")
            outcome = "All were served"
        except subprocess.CalledProcessError:
            outcome = "Some FAILED"
    return (
        f"{outcome}, with {connections_made() - before:,} connections. "
        f"Nodes were marked down {_times_marked_down(fleet) - marked_down} times"
    )


_OF_NODES = form, fill, check, idle, stat, kill, join, stop, terminate, start, slow_start
STEPS: dict[str, Callable[[Fleet, argparse.Namespace], str]] = {
    step.__name__: step for step in (*_OF_NODES, crowd, storm)
}
