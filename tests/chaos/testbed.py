"""The processes of a run on one machine: etcd, nodes and clients, each on a host of the network."""

import argparse
import contextlib
import itertools
import json
import secrets
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import leasehold

from ..processes import pause
from ..rig.etcd import etcd_command
from ..rig.nodes import init_command, serve_command
from .clocks import BootClock, WallClock, wrapper_of
from .network import Host, Network

_PORT = 7400
_LONGEST_TRIAL_SECONDS = 3  # Of a demotion. See docs/failures.md.
_PATIENCE_SECONDS = 60
# The share of each copy's room that clients may fill with kept rollouts.
_KEPT_SHARE = 0.12

Stats = dict[str, Any]


class StuckError(Exception):
    """Something that must happen by itself did not."""


def wait_until(what: str, condition: Callable[[], bool], limit: float = _PATIENCE_SECONDS) -> None:
    deadline = time.monotonic() + limit
    while not condition():
        if time.monotonic() > deadline:
            raise StuckError(f"waited {limit:.0f} s for {what}")
        time.sleep(0.05)


class Program:
    """A process on a host, which can be ended and started again with the same log."""

    def __init__(
        self, name: str, host: Host, folder: Path, command: Callable[[], Sequence[object]]
    ):
        self.name, self.host, self._command = name, host, command
        self.log = folder / f"{name}.log"
        self._process: subprocess.Popen[bytes] | None = None

    def start(self) -> None:
        with self.log.open("a") as log:
            command = [*self.host.enter, *map(str, self._command())]
            # In the shell's session, a stopped process would get SIGHUP when the shell ends.
            self._process = subprocess.Popen(
                command, stdout=log, stderr=log, start_new_session=True
            )

    def start_until_ready(self) -> None:
        """Starts it, and returns as soon as it prints that it is ready."""
        printed = self.log.stat().st_size if self.log.exists() else 0

        def ready() -> bool:
            self.check()
            lines = self.log.read_bytes()[printed:].splitlines()
            return any(line.startswith(b"ready ") for line in lines)

        self.start()
        wait_until(f"{self.name} to be ready", ready)

    @property
    def pid(self) -> int:
        assert self._process
        return self._process.pid

    def signal(self, number: int) -> None:
        assert self._process
        if number == signal.SIGSTOP and self._process.poll() is None:
            pause(self.pid)
        else:
            self._process.send_signal(number)

    def check(self) -> None:
        if self._process and self._process.poll() is not None:
            raise StuckError(f"{self.name} ended by itself with {self._process.returncode}")

    def join(self, expected: int = 0) -> None:
        assert self._process
        process, self._process = self._process, None
        wait_until(f"{self.name} to end", lambda: process.poll() is not None)
        if process.returncode != expected:
            raise StuckError(f"{self.name} ended with {process.returncode}")


def end_all(programs: Sequence[Program], number: int = signal.SIGKILL) -> None:
    for program in programs:
        program.signal(number)
    for program in programs:
        program.join(-number if number == signal.SIGKILL else 0)


def found(program: str, etcd_urls: str, host: Host) -> None:
    command = [*host.enter, *init_command(program, etcd=etcd_urls)]
    # A release that is run for comparison may have no such command, and need none.
    subprocess.run(command, stdout=subprocess.DEVNULL, timeout=_PATIENCE_SECONDS, check=False)


class Node(Program):
    def __init__(self, bed: "Testbed", number: int) -> None:
        name, self._bed = f"cache{number}", bed
        super().__init__(name, bed.network.add_host(), bed.records, self._serve)
        self.address = f"{self.host.ip}:{_PORT}"
        self.segment = bed.scratch / f"{name}.segment"
        self.evictions = bed.records / f"{name}.evictions"
        # Named for its first node's host, whose clients then take it for their own.
        first = number - number % bed.args.nodes_per_machine
        self.machine = self.host.name if first == number else bed.nodes[first].machine
        self.wrapper: list[str] = []
        self.has_segment = True

    def _serve(self) -> list[str]:
        bed, args = self._bed, self._bed.args
        membership = {"etcd": bed.etcd_urls, "copies": args.copies, "host": self.machine}
        return self.wrapper + serve_command(
            args.leasehold,
            listen=self.address,
            memory=f"{args.mib}MiB",
            lease_ttl=f"{args.lease_ttl}s",
            max_clock_skew=f"{args.skew}s",
            segment=self.segment if self.has_segment else "none",
            secret_file=bed.secret,
            socket_dir="none",  # Or other hosts would reach it by shared memory.
            eviction_log=self.evictions,
            threads=2,
            fetch_threads=2,
            repair_rate=args.repair_rate or None,
            rejoin_wait=args.rejoin_wait or None,
            **(membership if bed.etcd_urls else {}),
        )

    def wipe(self) -> None:
        command = [self._bed.args.leasehold, "wipe", "--segment", self.segment]
        subprocess.run(command, check=True, capture_output=True)

    def client(self, timeout: float) -> leasehold.Client:
        secret = self._bed.secret
        return leasehold.Client(self.address, transport="tcp", timeout=timeout, secret_file=secret)

    def clock_offset(self) -> tuple[float, float]:
        """Bounds on the node's uptime less this process's clock. Only a step changes that."""
        asked = time.monotonic()
        members = self.client(timeout=10).stats()
        (uptime,) = (s["uptime_seconds"] for s in members if s["address"] == self.address)
        return uptime - time.monotonic(), uptime - asked


class Testbed:
    def __init__(self, args: argparse.Namespace, scratch: Path, fakes_clocks: bool) -> None:
        self.args, self.scratch = args, scratch
        self.records: Path = args.records
        self.secret = scratch / "secret"
        self.secret.touch(0o600)
        self.secret.write_text(secrets.token_hex())
        self.network = Network(scratch)
        self.nodes: list[Node] = []
        self.nodes.extend(Node(self, number) for number in range(args.nodes))
        self.clocks: list[BootClock | WallClock] = []
        if fakes_clocks:
            self.clocks = [BootClock(scratch), WallClock(scratch)]
        # With queues, every node has one of these, so that the run can end with old receipts.
        self.boot_clocks: list[BootClock] = []
        self._give_clocks()
        self.etcd = self._make_etcd(3) if args.nodes > 1 else []
        self.etcd_urls = ",".join(f"http://{member.host.ip}:2379" for member in self.etcd)
        self.outside = self.network.add_host()  # It has clients only.
        for host in self.network.hosts if args.link_mbit else ():
            host.cap(args.link_mbit)
        self._client_numbers = itertools.count(1)
        # A client on a node's host reads that node by shared memory, and shares its partitions.
        hosts = itertools.cycle([self.outside, *(node.host for node in self.nodes)])
        self.clients = [
            self.make_client(f"client{n}", next(hosts), args.roles, awaits=n % 2 == 0)
            for n in range(args.clients)
        ]
        self.prober = self.make_client("probe", self.outside, "probe")
        self.last_stats: list[Stats] = []
        self._markers: list[subprocess.Popen[bytes]] = []
        self._observers = [node.client(timeout=0.5) for node in self.nodes]

    def _give_clocks(self) -> None:
        self.boot_clocks = [clock for clock in self.clocks if isinstance(clock, BootClock)]
        spare = []
        if "queue" in self.args.roles.split(","):
            (folder := self.scratch / "spare-clock").mkdir()
            spare = [BootClock(folder)]
        for number, node in enumerate(self.nodes):
            own = self.clocks[number : number + 1]
            node.wrapper = wrapper_of(own if own and own == self.boot_clocks else [*spare, *own])
        self.boot_clocks += spare

    def _make_etcd(self, count: int) -> list[Program]:
        hosts = {f"etcd{number}": self.network.add_host() for number in range(count)}
        peers = {name: f"http://{host.ip}:2380" for name, host in hosts.items()}

        def member(name: str, host: Host) -> Program:
            command = etcd_command(f"http://{host.ip}:2379", self.scratch / name, peers, name)
            return Program(name, host, self.records, lambda: command)

        return [member(name, host) for name, host in hosts.items()]

    def make_client(self, slot: str, host: Host, roles: str, awaits: bool = False) -> Program:
        args = self.args
        room = (args.mib << 20) * args.nodes // min(args.copies, args.nodes)
        command = [
            *(sys.executable, "-m", __package__, "client", self.records, "--roles", roles),
            *("--address", ",".join(node.address for node in self.nodes), "--host", host.ip),
            *("--secret-file", self.secret, "--slot", slot, "--seed", args.seed),
            *("--transport", "tcp" if host is self.outside else "auto"),
            *(["--asyncio"] if awaits else []),
            *("--rate", args.rate / args.clients, "--lease-ttl", args.lease_ttl),
            *("--keep-bytes", int(room * _KEPT_SHARE / args.clients), "--seconds", 24 * 3600),
        ]
        return Program(
            slot, host, self.records, lambda: [*command, "--number", next(self._client_numbers)]
        )

    def start(self) -> None:
        for node in self.nodes:
            node.evictions.touch()
            command = [sys.executable, "-m", str(__package__), "mark", str(node.evictions)]
            self._markers.append(subprocess.Popen(command))
        for program in (*self.etcd, *self.nodes):
            program.start()
        if self.etcd:
            found(self.args.leasehold, self.etcd_urls, self.etcd[0].host)
        self.wait_until_whole()
        for program in (*self.clients, self.prober):
            program.start()

    def check_processes(self) -> None:
        for program in (*self.etcd, *self.nodes, *self.clients, self.prober):
            program.check()

    def stats(self, through: Node | None = None) -> list[Stats]:
        """Each member's statistics, or none if the node that is asked does not answer."""
        self.check_processes()
        try:
            self.last_stats = self._observers[self.nodes.index(through or self.nodes[0])].stats()
        except leasehold.Unavailable:
            return []
        return self.last_stats

    def placement(self, through: Sequence[Node]) -> list[set[str]]:
        """The hosts in each partition's chain, or nothing if none of those nodes says."""
        for node in through if self.etcd else ():
            with contextlib.suppress(leasehold.Error):
                found = node.client(timeout=0.5).admin({"op": "placement"})
                hosts = [address.split(":")[0] for address in found["members"]]
                return [{hosts[member] for member in chain} for chain in found["chains"]]
        return []

    def wait_until_whole(self) -> None:
        """Waits until every node serves, and every partition has all its copies in place."""

        def whole(stats: Stats) -> bool:
            if not stats.get("ready") or not self.etcd:
                return bool(stats.get("ready"))
            cluster = stats["cluster"]
            members = cluster["members"]
            troubles = ("copies_missing", "partitions_repairing", "partitions_unavailable")
            return (
                cluster["etcd_reachable"]
                and not any(cluster[trouble] for trouble in troubles)
                and len(members) == len(self.nodes)
                and all(m["up"] and m["partitions"] and not m["draining"] for m in members)
            )

        wait_until(
            "the cluster to be whole", lambda: sum(map(whole, self.stats())) == len(self.nodes)
        )

    def outlast_trials(self) -> None:
        """Writes that queued during a fault may have a demoted node left out just after it."""
        if any(stats.get("cluster", {}).get("nodes_demoted") for stats in self.last_stats):
            time.sleep(_LONGEST_TRIAL_SECONDS)
            self.wait_until_whole()

    def lost_partitions(self) -> int:
        return int(max(s.get("cluster", {}).get("lost_partitions", 0) for s in self.last_stats))

    def save_stats(self, name: str) -> None:
        (self.records / name).write_text(json.dumps(self.last_stats, indent=1))
