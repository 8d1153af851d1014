"""A cluster on one machine. Each node and etcd member is a host with a network of its own."""

import base64
import contextlib
import http.client
import json
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import leasehold
from tests.chaos.network import Network
from tests.chaos.partitions import partition_of
from tests.chaos.testbed import Program, found, wait_until
from tests.rig.etcd import etcd_command
from tests.rig.nodes import serve_command

KEPT_SIZE = 256 << 10

_MAP_HEAD = b"/leasehold/default/map/head"


class Cluster:
    """It must be made in a network namespace of its own. New nodes go to each rack in turn."""

    def __init__(
        self, program: str, network: Network, scratch: Path, logs: Path, racks: int
    ) -> None:
        self._racks = racks
        self._rack_of: dict[Program, int] = {}
        self._kept = range(0)
        self.program, self._network, self._scratch, self._logs = program, network, scratch, logs
        self.secret = scratch / "secret"
        self.secret.touch(0o600)
        self.secret.write_text(secrets.token_hex())
        self.nodes: list[Program] = []
        self._started: list[Program] = []
        hosts = [network.add_host() for _ in range(3)]
        peers = {host.ip: f"http://{host.ip}:2380" for host in hosts}
        self.etcd: list[Program] = []
        for host in hosts:
            command = etcd_command(f"http://{host.ip}:2379", f"{scratch}/{host.ip}", peers, host.ip)
            self.etcd.append(self._make(command, host))

    def _make(self, command: list[str], host: Any) -> Program:
        program = Program(host.ip, host, self._logs, lambda: command)
        program.start()
        self._started.append(program)
        return program

    def add_nodes(self, count: int, flags: str) -> None:
        urls = ",".join(f"http://{member.host.ip}:2379" for member in self.etcd)
        if not self.nodes:
            found(self.program, urls, self.etcd[0].host)
        for host in [self._network.add_host() for _ in range(count)]:
            rack = len(self._rack_of) % max(self._racks, 1)
            place = {"host": host.name, "rack": f"rack{rack}"} if self._racks else {}
            command = serve_command(
                self.program,
                listen=f"{host.ip}:7400",
                etcd=urls,
                socket_dir="none",
                segment=f"{self._scratch}/{host.ip}.segment",
                secret_file=self.secret,
                **place,
            )
            self.nodes.append(self._make(command + flags.split(), host))
            self._rack_of[self.nodes[-1]] = rack

    def rack_mates(self, node: Program) -> list[Program]:
        return [each for each in self.nodes if self._rack_of[each] == self._rack_of[node]]

    @contextlib.contextmanager
    def cut_off(self, nodes: Sequence[Program]) -> Iterator[None]:
        """They reach only each other meanwhile."""

        def plug_into(bridge: str) -> str:
            return "".join(f"link set {node.host.name} master {bridge}\n" for node in nodes)

        _ip("link add island up type bridge\n" + plug_into("island"))
        yield
        _ip(plug_into("hub") + "link delete island\n")

    def order(self, verb: str, node: Program) -> None:
        self.client(timeout=60).admin({"op": verb, "node": address_of(node)})

    def close(self) -> None:
        for program in self._started:
            with contextlib.suppress(AssertionError):  # It has ended already.
                program.signal(signal.SIGKILL)
                program.join(-signal.SIGKILL)

    @property
    def addresses(self) -> str:
        return ",".join(map(address_of, self.nodes))

    def client(self, timeout: float = 10) -> leasehold.Client:
        return leasehold.Client(
            self.addresses, transport="tcp", timeout=timeout, secret_file=self.secret
        )

    def stats(self) -> list[dict[str, Any]]:
        with contextlib.suppress(leasehold.Unavailable):
            return [each for each in self.client(timeout=2).stats() if each["up"]]
        return []

    def total(self, field: str) -> int:
        return sum(each[field] for each in self.stats())

    def view(self) -> dict[str, Any]:
        return dict(self.stats()[0]["cluster"])

    def is_whole(self) -> bool:
        views = [each["cluster"] for each in self.stats()]
        return len(views) == len(self.nodes) and all(
            view["copies_missing"] == view["partitions_repairing"] == 0
            and view["etcd_reachable"]
            and all(member["up"] and member["partitions"] for member in view["members"])
            for view in views
        )

    def wait_until_whole(self) -> None:
        wait_until("the cluster to be whole", self.is_whole, 300)

    def wait_until_still(self) -> None:
        """Until it is whole, and the map has not changed for a second."""

        def still() -> bool:
            epoch = self.view()["epoch"]
            time.sleep(1)
            return self.is_whole() and self.view()["epoch"] == epoch

        wait_until("the map to stand still", still, 300)

    def node(self, editor: bool = False) -> Program:
        chosen = {each["address"] for each in self.stats() if each["cluster"]["editor"] == editor}
        return next(node for node in reversed(self.nodes) if address_of(node) in chosen)

    def etcd_leader(self) -> Program:
        def leads(member: Program) -> bool:
            status = json.load(_ask_etcd(member, "maintenance/status"))
            return bool(status["leader"] == status["header"]["member_id"])

        return next(filter(leads, self.etcd))

    @contextlib.contextmanager
    def etcd_full_after_an_edit(self) -> Iterator[None]:
        """Raises the alarm that etcd raises when it has reached its quota."""
        member, key = self.etcd[0], base64.b64encode(_MAP_HEAD).decode()
        with _ask_etcd(member, "watch", create_request={"key": key}) as events:
            next(line for line in events if b'"events"' in line)
        _ask_etcd(member, "maintenance/alarm", action="ACTIVATE", alarm="NOSPACE", memberID=1)
        yield
        _ask_etcd(member, "maintenance/alarm", action="DEACTIVATE", alarm="NOSPACE", memberID=1)

    def split_by_holder(self, keys: Sequence[str], node: Program) -> tuple[list[str], list[str]]:
        """The keys that have a copy on that node, and the rest."""
        placement = self.client().admin({"op": "placement"})
        member = placement["members"].index(address_of(node))
        held = {key for key in keys if member in placement["chains"][partition_of(key)]}
        return [key for key in keys if key in held], [key for key in keys if key not in held]

    def keep(self, numbers: range, size: int) -> None:
        """Stores a kept object for each number."""
        client, value = self.client(timeout=60), secrets.token_bytes(size)
        batch = min(10_000, (16 << 20) // size)

        def put(first: int) -> None:
            last = min(first + batch, numbers.stop)
            client.put_many({f"kept/{n}": value for n in range(first, last)}, keep=True)

        with ThreadPoolExecutor(4) as pool:
            list(pool.map(put, numbers[::batch]))
        self._kept = max(self._kept, numbers, key=len)

    def count_missing_kept(self) -> int:
        return self.client(timeout=60).contains_many(f"kept/{n}" for n in self._kept).count(False)


def _ip(commands: str) -> None:
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)


def _ask_etcd(member: Program, path: str, **request: object) -> http.client.HTTPResponse:
    connection = http.client.HTTPConnection(member.host.ip, 2379, timeout=10)
    connection.request("POST", f"/v3/{path}", json.dumps(request))
    response = connection.getresponse()
    assert response.status == http.HTTPStatus.OK, response.read()
    return response


def address_of(node: Program) -> str:
    return f"{node.host.ip}:7400"


def own_network(logs: Path) -> Network:
    """Runs this program again in namespaces of its own, which end with it, unless it is there."""
    if os.getpid() != 1:
        os.environ["PATH"] += os.pathsep + "/usr/sbin"
        unshare = "unshare --map-root-user --net --pid --kill-child --mount-proc"
        os.execvp("unshare", [*unshare.split(), *sys.orig_argv])
    # The segments then go with it too, however it ends.
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=90%", "none", "/dev/shm"], check=True)
    logs.mkdir(parents=True, exist_ok=True)
    return Network(Path(tempfile.mkdtemp(dir=logs)))


@contextlib.contextmanager
def formed(
    program: str, network: Network, logs: Path, nodes: int, flags: str, racks: int = 0
) -> Iterator[Cluster]:
    with (
        tempfile.TemporaryDirectory(dir="/dev/shm") as scratch,
        contextlib.closing(Cluster(program, network, Path(scratch), logs, racks)) as cluster,
    ):
        cluster.add_nodes(nodes, flags)
        cluster.wait_until_whole()
        yield cluster
