"""The faults of a run on one machine. The seed decides their order, targets and lengths.

Each is a generator: it injects its fault, yields, and then undoes it. The next one starts when the
cluster is whole again, so that no more than `copies - 1` machines are ever lost by accident.
"""

import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from contextlib import nullcontext
from dataclasses import asdict
from functools import partial

import leasehold

from .clocks import BootClock
from .network import Host
from .outages import Outages
from .record import Fault, Lines
from .testbed import Node, Program, StuckError, Testbed, end_all, wait_until

Injection = Iterator[None]
_STALL_PERIOD = 0.1


def _ips(programs: Sequence[Program]) -> list[str]:
    return [program.host.ip for program in programs]


class Injector:
    def __init__(self, bed: Testbed, rng: random.Random, fault: Fault) -> None:
        self.bed, self.rng, self.fault = bed, rng, fault
        self.order = rng.sample(bed.nodes, len(bed.nodes))
        self.outages = Outages(bed, fault)

    def _name(self, programs: Sequence[Program], note: str = "") -> None:
        self.fault.detail += " ".join([*(program.name for program in programs), note])

    def _machines(self, nodes: Sequence[Node], count: int) -> list[Node]:
        """Those of `nodes` that are on the first `count` machines among them."""
        machines = list(dict.fromkeys(node.machine for node in nodes))[:count]
        return [node for node in nodes if node.machine in machines]

    def _down(self, nodes: Sequence[Node], number: int = signal.SIGKILL) -> Injection:
        self._name(nodes)
        self.fault.killed += _ips(nodes)
        with self.outages.of_nodes(nodes) if number == signal.SIGKILL else nullcontext():
            end_all(nodes, number)
            yield
            for node in nodes:
                node.start()

    def kill(self, count: int | None = 1) -> Injection:
        return self._down(self.order[:count])

    def _editor(self) -> Node:
        def editors() -> list[str]:
            return [s["address"] for s in self.bed.stats() if s.get("cluster", {}).get("editor")]

        wait_until("an editor", lambda: bool(editors()))
        return next((node for node in self.order if node.address in editors()), self.order[0])

    def kill_editor(self) -> Injection:
        return self._down([self._editor()])

    def pause_editor(self) -> Injection:
        return self._pause_nodes([self._editor()])

    def wipe(self, count: int = 1) -> Injection:
        nodes = self._machines(self.order, count)
        self.fault.erased += _ips(nodes)
        self.fault.loss = count >= self.bed.args.copies or not self.bed.etcd
        self.fault.lost = self.outages.wholly_on(nodes) if self.bed.etcd else None
        for _ in self._down(nodes):
            for node in nodes:
                node.wipe()
            yield

    def old_segment(self) -> Injection:
        """A node comes back with its segment as it was some seconds, and a restart, earlier."""
        node = self.order[0]
        old = node.segment.with_suffix(".old")
        self.fault.erased.append(node.host.ip)
        with self.outages.of_nodes([node]):
            end_all([node])
            subprocess.run(["cp", "--preserve=mode", node.segment, old], check=True)
            node.start()
        self.bed.wait_until_whole()
        time.sleep(1)
        for _ in self._down([node]):
            old.replace(node.segment)
            yield

    def _admin(self, op: str, node: Node) -> None:
        self.order[1].client(timeout=10).admin({"op": op, "node": node.address})

    def _drain(self, node: Node) -> bool:
        """Small nodes refuse a drain while the others have no room for what is kept."""
        try:
            self._admin("drain", node)
        except leasehold.InvalidArgument:
            return False
        return True

    def _wait_for_member(self, node: Node, what: str, condition: Callable[..., bool]) -> None:
        def reached() -> bool:
            views = [s["cluster"] for s in self.bed.stats(self.order[1]) if s["up"]]
            members = [m for view in views for m in view["members"] if m["address"] == node.address]
            return bool(views) and all(map(condition, members))

        wait_until(f"{node.name} to be {what}", reached)

    def replace(self, drains: bool) -> Injection:
        """A machine leaves for good, and an empty one joins."""
        node = self.order[0]
        if drains:
            wait_until(f"room to drain {node.name}", partial(self._drain, node))
            self._wait_for_member(node, "drained", lambda member: not member["partitions"])
        self.fault.erased.append(node.host.ip)
        for _ in self._down([node], signal.SIGTERM if drains else signal.SIGKILL):
            node.wipe()
            yield
            self._forget(node)

    def _forget(self, node: Node) -> None:
        self._wait_for_member(node, "seen down", lambda member: not member["up"])
        self._admin("forget", node)
        self._wait_for_member(node, "forgotten", lambda _: False)

    def late_bounce(self) -> Injection:
        """Nodes come back at any point of their failover, or of the repair that follows it."""
        for _ in self.kill(self.rng.randint(1, len(self.order) - 1)):
            yield
            time.sleep(self.rng.uniform(0.5, 5))

    def restart_and_lose(self, late: bool) -> Injection:
        """Nodes restart, and `copies - 1` machines are lost before the cluster is whole again."""
        count, spare = len(self.order), self.bed.args.copies - 1
        restarted = self.order[: self.rng.choice((1, 2) if late else (spare + 1, count, count))]
        for _ in self._down(self.rng.sample(restarted, len(restarted))):
            time.sleep(self.rng.uniform(2.5, 5) if late else 0)
        # Most often the loss comes as they rejoin, which is when a copy could be thrown away.
        if self.rng.random() < 0.8:
            wait_until(
                "the nodes to serve",
                lambda: sum(bool(stats.get("ready")) for stats in self.bed.stats()) == count,
            )
        time.sleep(self.rng.choice((0.05, 0.3, 1.5)) * self.rng.random())
        self.rng.shuffle(self.order)
        lost = self._machines(self.order, spare)
        self.order = [node for node in self.order if node not in lost] + lost
        self.fault.detail += "then lost "
        self.fault.erased += _ips(lost)
        for _ in self._down(lost):
            for node in lost:
                node.wipe()
            yield
            for node in lost if self.rng.random() < 0.5 else ():
                self._forget(node)

    def rolling_restart(self) -> Injection:
        self.fault.killed += _ips(self.order)
        for node in self.order:
            end_all([node], signal.SIGTERM)
            node.start()
            self.bed.wait_until_whole()
        yield

    def roll_on_ready(self, segments: Sequence[bool]) -> Injection:
        """Restarts the nodes in turn, once for each of `segments`, waiting only for `ready`."""
        self.fault.killed += _ips(self.order)
        self.fault.erased += [] if all(segments) else _ips(self.order)
        for has_segment in segments:
            for node in self.order:
                end_all([node], signal.SIGTERM)
                if node.has_segment and not has_segment:
                    node.wipe()
                node.has_segment = has_segment
                node.start_until_ready()
        yield

    def lose_while_away(self, first: str = "kill", after: float = 0.5) -> Injection:
        """Machines are lost while an absent node's repair is put off, or is under way."""
        for _ in FAULTS[first](self):
            time.sleep(self.rng.uniform(after, after + 3.5))
            lost = self._machines(self.order[1:], self.bed.args.copies - 1)
            self.fault.detail += "then lost "
            self.fault.erased += _ips(lost)
            for _ in self._down(lost):
                for node in lost:
                    node.wipe()
                yield

    def _pause(self, programs: Sequence[Program]) -> Injection:
        self._name(programs)
        self.fault.silenced += _ips(programs)
        for program in programs:
            program.signal(signal.SIGSTOP)
        yield
        for program in programs:
            program.signal(signal.SIGCONT)

    def _pause_nodes(self, nodes: Sequence[Node]) -> Injection:
        with self.outages.of_nodes(nodes):
            yield from self._pause(nodes)

    def pause(self) -> Injection:
        return self._pause_nodes(self.order[:1])

    def stall(self) -> Injection:
        """A node runs for a tenth of the time, in pauses too short to cost it its membership."""
        node, undone = self.order[0], threading.Event()

        def stutter() -> None:
            while not undone.wait(_STALL_PERIOD / 10):
                node.signal(signal.SIGSTOP)
                time.sleep(_STALL_PERIOD * 9 / 10)
                node.signal(signal.SIGCONT)

        self._name([node])
        self.fault.silenced.append(node.host.ip)
        thread = threading.Thread(target=stutter, daemon=True)
        with self.outages.of_nodes([node]):
            thread.start()
            yield
            undone.set()
            thread.join()

    def cut(self, away: str, directions: str = "both", count: int = 1, mtu: int = 0) -> Injection:
        """Cuts nodes off from some of peers, peer, etcd and clients, for packets above `mtu`."""
        nodes, rest = self.order[:count], self.order[count:]
        groups = {
            "peers": [node.host for node in rest],
            "peer": [node.host for node in rest[:1]],
            "etcd": [member.host for member in self.bed.etcd],
            "clients": [self.bed.outside],
        }
        near = [node.host for node in nodes]
        far: list[Host] = [host for name in away.split() for host in groups[name]]
        self._name(nodes, f"from {away}")
        if away != "etcd":
            self.fault.silenced += _ips(nodes)
        with self.outages.of_nodes(nodes), self.outages.of_clients(nodes if "peer" in away else ()):
            for host in near if directions != "out" else ():
                host.ignore(far, mtu)
            for host in far if directions != "in" else ():
                host.ignore(near, mtu)
            yield
            for host in near + far:
                host.heal()

    def slow_link(self) -> Injection:
        node, mbit, loss = self.order[0], self.rng.choice((5, 50)), self.rng.choice((1, 10))
        self._name([node], f"{mbit} Mbit/s, {loss}% loss")
        self.fault.silenced.append(node.host.ip)
        with self.outages.of_nodes([node]), self.outages.of_clients([node]):
            node.host.slow(mbit, loss)
            yield
            node.host.unslow()

    def clock_step(self) -> Injection:
        """Steps one node's lease clock within the skew bound, and another's wall clock by a day."""
        sign = self.rng.choice((-1, 1))
        self.fault.detail, self.fault.harmless = "forward" if sign > 0 else "back", True
        steps = (sign * 0.4 * self.bed.args.skew, sign * 86400)
        before = self.bed.nodes[0].clock_offset()
        for clock, step in zip(self.bed.clocks, steps, strict=True):
            clock.shift(step)
        after = self.bed.nodes[0].clock_offset()
        lease_clock = self.bed.clocks[0]
        assert isinstance(lease_clock, BootClock)
        wait_until("the step reaches the node's lease clock", lease_clock.was_read)
        # It takes out a step back, and one forward that only repeats an earlier one.
        if after[1] < before[0] or after[0] - before[1] > max(steps[0], 0):
            raise StuckError("the node's time went back, or further than the step")
        yield
        for clock in self.bed.clocks:
            clock.shift(0)
        # That was a step too. Two within one lease could add up to more than the promises allow.
        time.sleep(self.bed.args.lease_ttl + self.bed.args.skew)

    def etcd_kill(self, count: int) -> Injection:
        members = self.rng.sample(self.bed.etcd, count)
        self._name(members)
        self.fault.harmless = count == 1
        with self.outages.of_etcd():
            end_all(members)
            yield
            for member in members:
                member.start()
            for member in members:
                url = f"http://{member.host.ip}:2379"
                wait_until(member.name, partial(_etcd_is_healthy, url))

    def etcd_pause(self) -> Injection:
        self.fault.harmless = True
        return self._pause([self.rng.choice(self.bed.etcd)])

    def client_crash(self) -> Injection:
        clients = self.rng.sample(self.bed.clients, (len(self.bed.clients) + 1) // 2)
        self._name(clients)
        self.fault.crashed = [client.name for client in clients]
        end_all(clients)
        yield
        # The run may end next, and a client that is still starting would die of that signal.
        for client in clients:
            client.start_until_ready()

    def client_stall(self) -> Injection:
        clients = [self.rng.choice(self.bed.clients)]
        with self.outages.of_clients(clients):
            yield from self._pause(clients)

    def pair(self) -> Injection:
        """Two faults that lose no memory, on different nodes, the second during the failover."""
        first, second = self.rng.sample(("kill", "pause", "isolate", "cut-etcd", "etcd-all"), 2)
        for _ in FAULTS[first](self):
            time.sleep(self.rng.uniform(0, 3))
            self.order.reverse()
            self.fault.detail += f"({first}), then {second} "
            yield from FAULTS[second](self)


def _etcd_is_healthy(url: str) -> bool:
    command = ["etcdctl", "--endpoints", url, "endpoint", "health"]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


FAULTS: dict[str, Callable[[Injector], Injection]] = {
    "kill": Injector.kill,
    "bounce": Injector.kill,
    "pause": Injector.pause,
    "wipe": Injector.wipe,
    "cut-clients": partial(Injector.cut, away="clients"),
    "slow-link": Injector.slow_link,
    "clock-step": Injector.clock_step,
    "client-crash": Injector.client_crash,
    "client-stall": Injector.client_stall,
    # The rest need a cluster.
    "kill-two": partial(Injector.kill, count=2),
    "restart-all": partial(Injector.kill, count=None),
    "rolling-restart": Injector.rolling_restart,
    "kill-editor": Injector.kill_editor,
    "pause-editor": Injector.pause_editor,
    "wipe-two": partial(Injector.wipe, count=2),
    "old-segment": Injector.old_segment,
    "drain-and-join": partial(Injector.replace, drains=True),
    "lose-and-join": partial(Injector.replace, drains=False),
    "isolate": partial(Injector.cut, away="peers etcd clients"),
    "cut-cluster": partial(Injector.cut, away="peers etcd"),
    "cut-in": partial(Injector.cut, away="peers etcd", directions="in"),
    "cut-out": partial(Injector.cut, away="peers etcd", directions="out"),
    "cut-peers": partial(Injector.cut, away="peers"),
    "cut-one-peer": partial(Injector.cut, away="peer", directions="out"),
    "small-mtu": partial(Injector.cut, away="peers", mtu=1000),
    "cut-etcd": partial(Injector.cut, away="etcd"),
    "split": partial(Injector.cut, away="peers etcd", count=2),
    "etcd-one": partial(Injector.etcd_kill, count=1),
    "etcd-pause": Injector.etcd_pause,
    "etcd-all": partial(Injector.etcd_kill, count=3),
    "pair": Injector.pair,
    "late-bounce": Injector.late_bounce,
    "restart-and-lose": partial(Injector.restart_and_lose, late=False),
    "return-and-lose": partial(Injector.restart_and_lose, late=True),
    "lose-while-away": Injector.lose_while_away,
    "roll-on-ready": partial(Injector.roll_on_ready, segments=[True]),
    "roll-no-segment": partial(Injector.roll_on_ready, segments=[False, True]),
    "stall": Injector.stall,
    "stall-and-lose": partial(Injector.lose_while_away, first="stall", after=3.5),
    "lose-late": partial(Injector.lose_while_away, after=8),
}
SINGLE_NODE_FAULTS = list(FAULTS)[: list(FAULTS).index("kill-two")]
# These are undone at once. The others are held past the membership lease.
_BRIEF = (
    "bounce",
    "restart-all",
    "rolling-restart",
    "client-crash",
    "drain-and-join",
    "late-bounce",
    "roll-on-ready",
    "roll-no-segment",
)


def inject(bed: Testbed, kind: str, rng: random.Random, log: Lines) -> Fault:
    """Injects one fault, undoes it, and waits until the cluster is whole."""
    hold = 0 if kind in _BRIEF else rng.uniform(3.5, bed.args.longest_fault)
    fault = Fault(kind, time.time())
    try:
        for _ in FAULTS[kind](Injector(bed, rng, fault)):
            fault.landed = time.time()
            time.sleep(hold)
        fault.end = time.time()
        bed.wait_until_whole()
        fault.healed = time.time()
        bed.outlast_trials()
    finally:
        log.add(asdict(fault))
    return fault
