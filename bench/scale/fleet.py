"""One etcd and many small nodes on the loopback of a network namespace, and their counters."""

import collections
import contextlib
import json
import os
import re
import secrets
import subprocess
import time
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import leasehold
from tests.rig.etcd import etcd_command
from tests.rig.nodes import init_command, serve_command

_ETCD = "http://127.0.0.1:2379"
_RACK_SIZE = 16


def until(condition: Callable[[], bool], limit: float) -> bool:
    deadline = time.monotonic() + limit
    while not (met := condition()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return met


class Node:
    def __init__(self, number: int, command: list[str], scratch: Path, logs: Path) -> None:
        self.address = f"127.0.0.1:{10000 + number}"
        self.log = logs / f"{number}.log"
        self._command = [
            *command,
            f"--listen={self.address}",
            f"--host=host{number}",
            f"--rack=rack{number // _RACK_SIZE}",
            f"--segment={scratch}/{number}.segment",
        ]
        self.start()

    def start(self) -> None:
        self._ready = False
        with self.log.open("w") as log:
            self.process = subprocess.Popen(self._command, stdout=subprocess.PIPE, stderr=log)
        assert self.process.stdout
        os.set_blocking(self.process.stdout.fileno(), False)

    def is_ready(self) -> bool:
        assert self.process.stdout
        self._ready = self._ready or bool(self.process.stdout.read())
        return self._ready


class Fleet:
    def __init__(self, program: str, scratch: Path, logs: Path) -> None:
        self._program, self._scratch, self._logs = program, scratch, logs
        self.secret = scratch / "secret"
        self.secret.touch(0o600)
        self.secret.write_text(secrets.token_hex())
        self.nodes: list[Node] = []
        command = etcd_command(_ETCD, scratch / "etcd", {"default": "http://127.0.0.1:2380"})
        with (logs / "etcd.log").open("w") as log:
            self.etcd = subprocess.Popen(command, stdout=log, stderr=log)
        init = init_command(program, etcd=_ETCD)
        assert until(lambda: subprocess.call(init, stdout=subprocess.DEVNULL) == 0, 30)

    def add_nodes(self, count: int, flags: str) -> None:
        command = serve_command(
            self._program, etcd=_ETCD, secret_file=self.secret, socket_dir="none"
        )
        command += flags.split()
        for _ in range(count):
            self.nodes.append(Node(len(self.nodes), command, self._scratch, self._logs))

    @property
    def addresses(self) -> str:
        return ",".join(node.address for node in self.nodes)

    def client(self) -> leasehold.Client:
        return leasehold.Client(self.addresses, transport="tcp", secret_file=self.secret)

    def run(self, *words: str) -> bytes:
        access = f"--address={self.nodes[0].address}", f"--secret-file={self.secret}"
        return subprocess.check_output([self._program, *words, *access, "--transport=tcp"])

    def view(self) -> dict[str, Any]:
        nodes = json.loads(self.run("stat", "--json"))
        views = [each["cluster"] for each in nodes if "members" in each.get("cluster", ())]
        return dict(max(views, key=lambda view: view["epoch"]))

    def counters(self) -> dict[str, float]:
        with urllib.request.urlopen(f"{_ETCD}/metrics") as reply:
            metrics = reply.read().decode()

        def of_etcd(name: str) -> float:
            return sum(map(float, re.findall(rf"^{name}\S* (\S+)$", metrics, re.MULTILINE)))

        loopback = Path("/proc/net/dev").read_text().split("lo:")[1].split()
        running = [node.process.pid for node in self.nodes if node.process.poll() is None]
        return {
            "CPU s": sum(map(_cpu_seconds, running)) + sum(os.times()[2:4]),
            "Packets": int(loopback[1]),
            "MB": int(loopback[0]) / 1e6,
            "etcd's CPU s": _cpu_seconds(self.etcd.pid),
            "Its requests": of_etcd("grpc_server_msg_received_total"),
            "Its MB": of_etcd("etcd_network_client_grpc_sent_bytes_total") / 1e6,
        }

    def threads(self) -> dict[tuple[str, str], float]:
        """Of the mean node, by the threads' name: their number, wake-ups and microseconds."""
        sums: dict[tuple[str, str], float] = collections.defaultdict(float)
        for node in self.nodes:
            for task in Path(f"/proc/{node.process.pid}/task").iterdir():
                with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                    name = (task / "comm").read_text().strip()
                    ran, _, slices = map(int, (task / "schedstat").read_text().split())
                    for figure, amount in ("threads", 1), ("wakes", slices), ("us", ran / 1e3):
                        sums[name, figure] += amount / len(self.nodes)
        return sums

    def times_of(self, thread: str, since: list[float] | None = None) -> list[float]:
        """For each node, the seconds that its threads of that name have run."""
        times = [
            sum(
                int((task / "schedstat").read_text().split()[0]) / 1e9
                for task in Path(f"/proc/{node.process.pid}/task").iterdir()
                if _name_of(task) == thread
            )
            for node in self.nodes
        ]
        return times if since is None else [b - a for a, b in zip(since, times, strict=False)]


def _name_of(task: Path) -> str:
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return (task / "comm").read_text().strip()
    return ""


def _cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def connections_made() -> int:
    lines = Path("/proc/net/snmp").read_text().splitlines()
    names, figures = (line.split() for line in lines if line.startswith("Tcp:"))
    return int(figures[names.index("ActiveOpens")])


@contextlib.contextmanager
def short_link(mbit: int) -> Iterator[None]:
    """Puts all packets through one queue, which is deep enough to lose none."""
    add = f"tc qdisc add dev lo root tbf rate {mbit}mbit burst 128kb limit 30mb"
    subprocess.run(add.split(), check=True)
    yield
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)


@contextlib.contextmanager
def short_etcd_link(mbit: int) -> Iterator[None]:
    """Caps what etcd sends."""
    for words in (
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {mbit}mbit burst 1mb cburst 1mb "
        "quantum 65536",
        f"qdisc add dev lo parent 1:1 bfifo limit {mbit * 2500 + 2**20}",
        "filter add dev lo parent 1: priority 1 u32 match ip sport 2379 0xffff flowid 1:1",
    ):
        subprocess.run(["tc", *words.split()], check=True)
    yield
    subprocess.run(["tc", "qdisc", "del", "dev", "lo", "root"], check=True)
