"""What moves cost, and whether every answer stays right: python -m bench.faults.moves [MOVE...]

The moves follow one another on one cluster of full nodes in racks, under `relay` at a fixed rate,
plain, with `reads=`, and with placed puts that have `reads=`. Removes, counted reads and a queue
run beside it, and so do single named puts and gets of kept keys. A row's rate and waits are of the
calls that were due from the move's start until the map stood still, and `relay`'s waits include
queueing. It exits with 1 if anything was wrong, lost or failed.

It needs root or user namespaces. Over 30 nodes need net.ipv4.neigh.default.gc_thresh3 to be the
square of their number.
"""

import argparse
import json
import math
import signal
import sys
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from tests.chaos.testbed import Program, end_all

from .audits import FINDINGS, Audit
from .cluster import KEPT_SIZE, Cluster, address_of, formed, own_network
from .load import LEAD_IN_WINDOW, RELAYS, Figures, Probe, fill, peak_of, relaying, repeating

_FAULT_SECONDS = 4
_STILL_SECONDS = 3  # Longer than the editor's pauses between the rounds of a move.
_LONGEST_MOVE = 300


@dataclass(frozen=True)
class Rig:
    cluster: Cluster
    args: argparse.Namespace
    node_flags: str
    rate: float
    probe: Probe

    @property
    def quarter(self) -> int:
        return max(int(self.args.nodes) // 4, 1)


def _cap_links(nodes: list[Program], mbit: int | None) -> None:
    if mbit:
        for node in nodes:
            node.host.cap(mbit)


def _join(rig: Rig) -> None:
    rig.cluster.add_nodes(rig.quarter, rig.node_flags)
    _cap_links(rig.cluster.nodes[-rig.quarter :], rig.args.mbit)


def _drain(rig: Rig) -> None:
    for node in rig.cluster.nodes[-rig.quarter :]:
        rig.cluster.order("drain", node)


def _kill(rig: Rig) -> None:
    """It is forgotten, so its copies are repaired."""
    node = rig.cluster.node()
    rig.cluster.nodes.remove(node)
    end_all([node])
    time.sleep(_FAULT_SECONDS)
    rig.cluster.order("forget", node)


def _crash(rig: Rig) -> None:
    """It is killed, and comes back with its segment."""
    node = rig.cluster.node()
    end_all([node])
    time.sleep(_FAULT_SECONDS)
    node.start()


def _pause(rig: Rig) -> None:
    node = rig.cluster.node()
    node.signal(signal.SIGSTOP)
    time.sleep(_FAULT_SECONDS)
    node.signal(signal.SIGCONT)


def _cut_a_rack(rig: Rig) -> None:
    """etcd's leader is cut off with it."""
    cluster = rig.cluster
    with cluster.cut_off([*cluster.rack_mates(cluster.node()), cluster.etcd_leader()]):
        time.sleep(2 * _FAULT_SECONDS)


MOVES: dict[str, Callable[[Rig], None]] = {
    "calm": lambda _: time.sleep(2 * _FAULT_SECONDS),
    "join": _join,
    "drain": _drain,
    "kill": _kill,
    "crash": _crash,
    "pause": _pause,
    "cut-rack": _cut_a_rack,
}


def _await_stillness(cluster: Cluster) -> float:
    """Gives the time of the last sign of a move."""
    began = moved = time.monotonic()
    epoch = None
    while time.monotonic() - moved < _STILL_SECONDS:
        if moved - began > _LONGEST_MOVE:
            sys.exit(f"the move has not ended in {_LONGEST_MOVE} s")
        stats = cluster.stats()
        view = stats[0]["cluster"] if len(stats) == len(cluster.nodes) else None
        if not view or view["copies_missing"] or view["partitions_repairing"]:
            epoch, moved = None, time.monotonic()
        elif view["epoch"] != epoch:
            epoch, moved = view["epoch"], time.monotonic()
        time.sleep(0.5)
    return moved


def _retire_the_drained(cluster: Cluster) -> None:
    """So that the next move begins with a cluster in which every member has its share."""
    draining = {each["address"] for each in cluster.view()["members"] if each["draining"]}
    drained = [node for node in cluster.nodes if address_of(node) in draining]
    end_all(drained, signal.SIGTERM)
    cluster.nodes = [node for node in cluster.nodes if node not in drained]
    for node in drained:
        cluster.order("forget", node)
    if drained:
        _await_stillness(cluster)


def _in_ms(*seconds: float) -> str:
    return ", ".join(f"{1e3 * each:.0f}" for each in seconds)


@dataclass(frozen=True)
class Cost:
    rate: float
    put_p99: float
    read_p99: float
    slowest: tuple[float, float]  # Put, read.

    @staticmethod
    def during(relay: Figures, seconds: int) -> "Cost":
        """A put adds to the rate if it also ended in that time."""

        def waits(call: str) -> list[tuple[float, int, int]]:
            timeline = relay["timelines"][f"{call}_wait"][LEAD_IN_WINDOW:][:seconds]
            return sorted((ns / 1e9, n, at) for at, each in enumerate(timeline) for ns, n in each)

        def p99(call: str) -> float:
            slower = sum(count for _, count, _ in waits(call)) / 100
            return next(wait for wait, n, _ in reversed(waits(call)) if (slower := slower - n) < 0)

        ended = sum(n * min(max(seconds - at - wait, 0), 1) for wait, n, at in waits("put"))
        slowest = (waits("put")[-1][0], waits("read")[-1][0])
        return Cost(ended / seconds, p99("put"), p99("read"), slowest)

    def cells(self, calm: "Cost") -> list[str]:
        return [
            f"{self.rate:,.0f} ({self.rate / calm.rate:.0%})",
            f"{1e3 * self.put_p99:,.0f} ({self.put_p99 / calm.put_p99:.1f}x)",
            f"{1e3 * self.read_p99:,.0f} ({self.read_p99 / calm.read_p99:.1f}x)",
            _in_ms(*self.slowest),
        ]


def _measure(rig: Rig, name: str, kind: str, calm: Cost | None) -> tuple[Cost, bool]:
    """Prints a row, and says whether every answer was right."""
    cluster, audit, epoch = rig.cluster, Audit(rig.cluster), rig.cluster.view()["epoch"]
    window = 2 * _FAULT_SECONDS if name == "calm" else rig.args.seconds
    with (
        audit.running(rig.args.audits),
        relaying(cluster, rig.rate, LEAD_IN_WINDOW + window, kind) as relay,
        repeating(rig.probe.rewrite, threads=2) as puts,
        repeating(rig.probe.get, threads=2) as gets,
    ):
        began = time.monotonic()
        MOVES[name](rig)
        took = _await_stillness(cluster) - began
    edits = cluster.view()["epoch"] - epoch
    audit.conclude()
    findings = audit.findings + Counter({each: int(relay.get(each, 0)) for each in FINDINGS})
    findings["lost"] += cluster.count_missing_kept()
    findings["failed"] += puts.failed + gets.failed
    cost = Cost.during(relay, min(math.ceil(took), window))
    cells = [
        f"{name}, {kind}",
        f"{took:.0f}" + (f" ({window} under `relay`)" if took > window + 1 else ""),
        f"{edits}",
        *cost.cells(calm or cost),
        _in_ms(puts.slowest, gets.slowest),
        f"{relay['puts_never_accepted']:,}",
        audit.checked,
        ", ".join(f"{count} {finding}" for finding, count in findings.items() if count) or "None",
    ]
    print(f"| {' | '.join(cells)} |", flush=True)
    (rig.args.logs / f"{name}-{kind}.json").write_text(json.dumps(relay))
    _retire_the_drained(cluster)
    return cost, findings.total() == 0


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("moves", nargs="*", metavar="MOVE", help=f"{', '.join(MOVES)}; default: join drain kill")
    add("--leasehold", default="build/leasehold")
    add("--nodes", type=int, default=20)
    add("--racks", type=int, default=5)
    add("--mib", type=int, default=512, help="each node's memory")
    add("--kept", type=float, default=0.5, help="the share of it that kept objects take")
    add("--mbit", type=int, help="caps what each node receives, so that links have backlogs")
    add("--node-flags", default="", help="more for `serve`, such as ='--repair-rate 16MiB'")
    add("--relay", choices=RELAYS, action="append", help="may be repeated; default: each")
    add("--load", type=float, default=0.7, help="relay's rate, as a share of its peak")
    add("--rate", type=float, help="or else in puts a second")
    add("--seconds", type=int, default=45, help="of relay, which should outlast each move")
    add("--audits", type=int, default=4, help="threads for each load beside relay")
    add("--logs", type=Path, default=Path("build/moves"))
    args = parser.parse_args()
    if unknown := set(args.moves) - set(MOVES):
        parser.error(f"there is no move {unknown.pop()}")
    return args


def main() -> None:
    args = _parse_arguments()
    network = own_network(args.logs)
    flags = (
        f"--memory {args.mib}MiB --lease-ttl 3s --threads 1 --fetch-threads 1 "
        f"--rejoin-wait {3 * _FAULT_SECONDS}s {args.node_flags}"
    )
    with formed(args.leasehold, network, args.logs, args.nodes, flags, args.racks) as cluster:
        kept = int(args.kept * (args.mib << 20)) * args.nodes // 2 // KEPT_SIZE
        cluster.keep(range(kept), KEPT_SIZE)
        probe = Probe(cluster)
        fill(cluster)
        _cap_links(cluster.nodes, args.mbit)
        with Audit(cluster).running(args.audits):
            peak = peak_of(cluster)
        rig = Rig(cluster, args, flags, args.rate or args.load * peak, probe)
        print(f"{args.nodes} nodes, {rig.rate:,.0f} puts a second of a peak of {peak:,.0f}\n")
        print("| Move | Seconds | Edits | Puts a second | Put p99, ms | Read p99, ms | ", end="")
        print("Slowest put, read, ms | Slowest named put, kept get, ms | ", end="")
        print("Puts left at the end | Removed, consumed, done | Findings |")
        print("|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|---|")
        verdicts = []
        for kind in args.relay or RELAYS:
            calm, is_right = _measure(rig, "calm", kind, None)
            moves = args.moves or ("join", "drain", "kill")
            verdicts += [is_right, *(_measure(rig, name, kind, calm)[1] for name in moves)]
    sys.exit(0 if all(verdicts) else 1)


if __name__ == "__main__":
    main()
