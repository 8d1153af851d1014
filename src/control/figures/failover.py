"""Times puts and gets on a local cluster while nodes and etcd members fail.

Threads overwrite and read their own kept keys, one call at a time, and check every answer. A row
gives the slowest call from a fault until the cluster is whole again.
"""

import argparse
import contextlib
import json
import os
import random
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path
from typing import Any

import leasehold

KEYS_PER_THREAD = 500
THREADS = 4


def free_ports(count: int) -> list[int]:
    with contextlib.ExitStack() as stack:
        sockets = [
            stack.enter_context(socket.create_server(("127.0.0.1", 0))) for _ in range(count)
        ]
        return [each.getsockname()[1] for each in sockets]


def wait_for(condition: Callable[[], bool], limit: float = 120) -> None:
    end = time.monotonic() + limit
    while not condition():
        if time.monotonic() > end:
            raise TimeoutError("the cluster did not settle")
        time.sleep(0.05)


class Server:
    def __init__(self, command: list[str], log: Path) -> None:
        self.command, self.log = command, log
        self.start()

    def start(self) -> None:
        with self.log.open("a") as log:
            self.process = subprocess.Popen(self.command, stdout=log, stderr=log)

    def stop(self, how: signal.Signals = signal.SIGKILL) -> None:
        self.process.send_signal(how)
        self.process.wait()

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.process.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")


class Cluster:
    def __init__(
        self, program: str, nodes: int, folder: Path, logs: Path, flags: str = "--memory 64MiB"
    ) -> None:
        ports = [f"127.0.0.1:{port}" for port in free_ports(6 + nodes)]
        self.urls = [f"http://{port}" for port in ports[:3]]
        self.addresses = ports[6:]
        peers = ",".join(f"m{i}=http://{ports[3 + i]}" for i in range(3))
        self.etcd = [
            Server(
                f"etcd --name m{i} --data-dir {folder}/m{i} --listen-client-urls {url} "
                f"--advertise-client-urls {url} --listen-peer-urls http://{ports[3 + i]} "
                f"--initial-advertise-peer-urls http://{ports[3 + i]} "
                f"--initial-cluster {peers}".split(),
                logs / f"etcd{i}.log",
            )
            for i, url in enumerate(self.urls)
        ]
        self.nodes = [
            Server(
                f"{program} serve --listen {address} {flags} --threads 2 --fetch-threads 1 "
                f"--segment {folder}/segment{i} --etcd {','.join(self.urls)}".split(),
                logs / f"node{i}.log",
            )
            for i, address in enumerate(self.addresses)
        ]
        self.client = leasehold.Client(",".join(self.addresses), timeout=30)

    def views(self) -> dict[str, Any]:
        return {each["address"]: each["cluster"] for each in self.client.stats() if each["up"]}

    def whole(self) -> bool:
        views = self.views()
        return len(views) == len(self.nodes) and all(
            view["copies_missing"] == view["partitions_repairing"] == 0
            and view["etcd_reachable"]
            and sum(member["up"] for member in view["members"]) == len(self.nodes)
            and min(member["partitions"] for member in view["members"]) + 2
            >= max(member["partitions"] for member in view["members"])
            for view in views.values()
        )

    def node(self, editor: bool) -> Server:
        matches = [address for address, view in self.views().items() if view["editor"] == editor]
        return self.nodes[self.addresses.index(random.choice(matches))]

    def etcd_member(self, leader: bool) -> Server:
        for member, url in zip(self.etcd, self.urls, strict=True):
            with urllib.request.urlopen(f"{url}/v3/maintenance/status", b"{}", 5) as reply:
                status = json.load(reply)
            if (status["leader"] == status["header"]["member_id"]) == leader:
                return member
        raise LookupError("etcd has no leader")


class Load:
    """Writers check each key before they overwrite it. Readers never wait behind a put."""

    def __init__(self, addresses: str) -> None:
        self.slowest = {"put": 0.0, "get": 0.0}
        self.failed = self.wrong = 0
        self.running = True
        self.addresses = addresses
        self.threads = [threading.Thread(target=self.run, args=(i,)) for i in range(2 * THREADS)]
        self.filled = threading.Barrier(len(self.threads) + 1)
        for thread in self.threads:
            thread.start()
        self.filled.wait(60)

    def timed(self, kind: str, call: Callable[..., Any], *args: Any, **options: Any) -> Any:
        began = time.monotonic()
        try:
            return call(*args, **options)
        finally:
            self.slowest[kind] = max(self.slowest[kind], time.monotonic() - began)

    def run(self, index: int) -> None:
        client = leasehold.Client(self.addresses, timeout=30)
        values = {f"{index}/{i}": os.urandom(1000) for i in range(KEYS_PER_THREAD)}
        client.put_many(values, keep=True)
        keys = list(values)
        # The value last seen, then those of failed puts, each of which may yet take effect once.
        allowed = {key: [value] for key, value in values.items()}
        self.filled.wait(60)
        while self.running:
            key = random.choice(keys)
            try:
                found = self.timed("get", client.get, key)
                if found not in allowed[key]:
                    self.wrong += 1
                elif found != allowed[key][0]:
                    allowed[key].remove(found)
                    allowed[key][0] = found
                if index < THREADS:
                    allowed[key].append(os.urandom(1000))
                    self.timed("put", client.put, key, allowed[key][-1], keep=True)
                    del allowed[key][:-1]
            except leasehold.Error as error:
                print(repr(error), file=sys.stderr)
                self.failed += 1
            time.sleep(0.001)

    def stop(self) -> None:
        self.running = False
        for thread in self.threads:
            thread.join()


def kill(servers: list[Server], seconds: float, how: signal.Signals = signal.SIGKILL) -> None:
    for server in servers:
        server.stop(how)
    time.sleep(seconds)
    for server in servers:
        server.start()


def pause(server: Server, seconds: float) -> None:
    server.process.send_signal(signal.SIGSTOP)
    time.sleep(seconds)
    server.process.send_signal(signal.SIGCONT)


def restart_in_turn(cluster: Cluster) -> None:
    for node in cluster.nodes[:4]:
        kill([node], 0, signal.SIGTERM)
        wait_for(cluster.whole)


FAULTS: dict[str, Callable[[Cluster], None]] = {
    "kill-node": lambda c: kill([c.node(editor=False)], 5),
    "kill-editor": lambda c: kill([c.node(editor=True)], 5),
    "kill-and-restart": lambda c: kill([c.node(editor=False)], 0),
    "pause-node": lambda c: pause(c.node(editor=False), 6),
    "pause-editor": lambda c: pause(c.node(editor=True), 6),
    "rolling-restart": restart_in_turn,
    "kill-all-and-restart": lambda c: kill(c.nodes, 0),
    "kill-etcd-follower": lambda c: kill([c.etcd_member(leader=False)], 4),
    "kill-etcd-leader": lambda c: kill([c.etcd_member(leader=True)], 4),
    "pause-etcd-leader": lambda c: pause(c.etcd_member(leader=True), 6),
    "kill-all-etcd": lambda c: kill(c.etcd, 10),
}


def print_idle_cost(cluster: Cluster, seconds: float = 5) -> None:
    def used() -> list[float]:
        return [sum(map(Server.cpu_seconds, group)) for group in (cluster.nodes, cluster.etcd)]

    before = used()
    time.sleep(seconds)
    nodes, etcd = (100 * (b - a) / seconds for a, b in zip(before, used(), strict=True))
    print(f"idle: {nodes / len(cluster.nodes):.1f}% of a core for each node, {etcd:.0f}% for etcd")


def measure(cluster: Cluster, load: Load, name: str, repeats: int) -> None:
    runs = []
    load.failed = load.wrong = 0
    for _ in range(repeats):
        load.slowest = {"put": 0.0, "get": 0.0}
        FAULTS[name](cluster)
        wait_for(cluster.whole)
        time.sleep(2 + random.random())
        runs.append(dict(load.slowest))
    puts, gets = (" ".join(f"{run[kind]:.3f}" for run in runs) for kind in ("put", "get"))
    lost = max(view["lost_partitions"] for view in cluster.views().values())
    print(f"| {name} | {puts} | {gets} | {load.failed} | {load.wrong} | {lost} |", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--leasehold", default="build/leasehold")
    parser.add_argument("--nodes", type=int, default=4)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--faults", nargs="*", choices=list(FAULTS), default=list(FAULTS))
    parser.add_argument("--logs", type=Path, default=Path("build/failover"))
    arguments = parser.parse_args()
    arguments.logs.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm")))
        cluster = Cluster(arguments.leasehold, arguments.nodes, folder, arguments.logs)
        for server in cluster.etcd + cluster.nodes:
            stack.callback(server.stop)
        wait_for(cluster.whole)
        print_idle_cost(cluster)
        load = Load(",".join(cluster.addresses))
        stack.callback(load.stop)
        print("| Fault | Slowest put (s) | Slowest get (s) | Failed | Wrong | Lost partitions |")
        for name in arguments.faults:
            measure(cluster, load, name, arguments.repeats)


if __name__ == "__main__":
    main()
