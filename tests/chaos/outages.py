"""Works out which errors a fault justifies: on which partitions, for which clients, and how long.

A repair justifies none. Nor does a clean stop, or a fault of etcd alone.
"""

import math
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import contextmanager

from .partitions import PARTITIONS
from .record import Fault, Outage
from .testbed import Program, Testbed

# docs/guarantees.md: puts go on this long after one node is killed or goes silent.
_FAILOVER_SECONDS = 2
# For a process to start, or TCP to try again, once a fault is undone.
_RECOVERY_SECONDS = 2
_LOOK_EVERY = 0.25
_FAILS_OVER = (
    *("kill", "kill-editor", "pause", "pause-editor", "wipe", "lose-and-join"),
    *("isolate", "cut-cluster", "cut-in", "cut-out", "cut-etcd"),
)


class Outages:
    def __init__(self, bed: Testbed, fault: Fault) -> None:
        self._bed, self._fault = bed, fault
        # If no node says, every partition counts as on all of them.
        anywhere = [{node.host.ip for node in bed.nodes}] * PARTITIONS
        self._placement = bed.placement(bed.nodes) or anywhere
        self._struck: set[str] = set()  # So far in this fault. They may not have caught up since.
        fault.outages = []

    def _add(self, outage: Outage) -> Outage:
        assert self._fault.outages is not None
        self._fault.outages.append(outage)
        return outage

    def wholly_on(self, nodes: Sequence[Program]) -> list[int]:
        """The partitions that had `copies` copies on those nodes when the fault began."""
        hosts, copies = {node.host.ip for node in nodes}, self._bed.args.copies
        return [n for n, holders in enumerate(self._placement) if len(holders & hosts) >= copies]

    @contextmanager
    def _until_undone(self, outage: Outage) -> Iterator[None]:
        self._add(outage)
        yield
        outage.end = min(outage.end, time.time() + _RECOVERY_SECONDS)

    @contextmanager
    def of_clients(self, programs: Sequence[Program]) -> Iterator[None]:
        hosts = [program.host.ip for program in programs]
        with self._until_undone(Outage(time.time(), partitions=[], client_hosts=hosts)):
            yield

    @contextmanager
    def of_etcd(self) -> Iterator[None]:
        """With no etcd, the nodes serve only while each answers the others."""
        partitions: list[int] | None = None if self._fault.kind == "pair" else []
        with self._until_undone(Outage(time.time(), partitions=partitions)):
            yield

    @contextmanager
    def of_nodes(self, nodes: Sequence[Program]) -> Iterator[None]:
        now, hosts = time.time(), {node.host.ip for node in nodes}
        self._struck |= hosts
        rest = [node for node in self._bed.nodes if node.host.ip not in self._struck]
        if len({node.machine for node in rest}) < self._bed.args.copies:
            self._add(Outage(now))
            yield
            return
        # The keys of a partition that has lost every copy are out until they are restored.
        lost = [n for n, holders in enumerate(self._placement) if holders <= self._struck]
        self._add(Outage(now, partitions=lost))
        limit = now + _FAILOVER_SECONDS if self._fault.kind in _FAILS_OVER else math.inf
        touched = self._add(Outage(now, limit, _held_by(hosts, self._placement)))
        undone = threading.Event()

        def follow_moves() -> None:
            while not undone.is_set():
                held = _held_by(hosts, self._bed.placement(rest))
                touched.partitions = sorted({*held, *(touched.partitions or ())})
                undone.wait(_LOOK_EVERY)

        threading.Thread(target=follow_moves, daemon=True).start()
        yield
        undone.set()
        touched.end = min(touched.end, time.time() + _RECOVERY_SECONDS)


def _held_by(hosts: set[str], placement: Sequence[set[str]]) -> list[int]:
    return [number for number, holders in enumerate(placement) if holders & hosts]
