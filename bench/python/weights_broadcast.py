"""Times a model from the start of its publishing to the slowest reader, across machines.

Run one process on each machine, with the same options but for --host. The first --publishers hosts
are a trainer's ranks, which each have some rows of every tensor. The rest each run --readers
samplers. Host 0 prints a line of JSON for each round. Every machine counts from when it hears the
signal to start, so their clocks need not agree, and every reader checks all that it got.

    weights_broadcast.py --addresses 10.0.0.1:7400 --hosts 16 --host 3 --link-mbit 500
"""

import argparse
import json
import multiprocessing
import statistics
import sys
import time
from pathlib import Path
from typing import Any

import numpy as np

import leasehold
from leasehold import weights

COLUMNS = 1024
LEAD_SECONDS = 0.5  # From the signal until publishing begins.
PATIENCE = 600.0


def parser_of_hosts(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    option = parser.add_argument
    option("--addresses", required=True)
    option("--secret-file")
    option("--hosts", type=int, required=True)
    option("--host", type=int, required=True, help="this machine's number, from 0")
    option("--run", default="run", help="a name that no earlier run on this cluster has had")
    option("--model-mib", type=int, default=256)
    option("--tensors", type=int, default=32)
    option("--rounds", type=int, default=3)
    option("--link-mbit", type=float, help="to give times as multiples of one pass over a link")
    option("--interface", help="whose bytes to count; the default is all but loopback")
    return parser


def parse() -> argparse.Namespace:
    parser = parser_of_hosts(__doc__)
    option = parser.add_argument
    option("--publishers", type=int, default=1)
    option("--readers", type=int, default=4, help="on each host that does not publish")
    option("--slices", type=int, default=1, help="each host wants one of this many sets of columns")
    option("--ignore-host", type=int, help="one that is to be killed or slowed, and not waited for")
    option("--late", action="store_true", help="readers begin only once the set is published")
    option("--gloo", metavar="HOST:PORT", help="broadcast with Gloo instead; host 0 listens there")
    return parser.parse_args()


def link_bytes(interface: str | None) -> list[int]:
    """Received and sent."""
    rows = [line.split(":") for line in Path("/proc/self/net/dev").read_text().splitlines()[2:]]
    links = {name.strip(): fields.split() for name, fields in rows if name.strip() != "lo"}
    counts = [links[interface]] if interface else links.values()
    return [sum(int(each[column]) for each in counts) for column in (0, 8)]


class Member:
    def __init__(self, options: argparse.Namespace, number: int) -> None:
        self.options = options
        self.name = f"{options.host}.{number}"
        self.client = leasehold.Client(options.addresses, secret_file=options.secret_file)

    def meet(self, topic: str, report: object = None) -> list[Any]:
        """Returns once every process has come. Host 0 gets their reports."""
        options, client = self.options, self.client
        base = f"weights-bench/{options.run}/{topic}"
        client.put(f"{base}/{self.name}", json.dumps(report).encode(), keep=True, ttl=PATIENCE)
        reports: list[Any] = []
        if options.host == 0:
            keys = [
                f"{base}/{host}.{number}"
                for host in range(options.hosts)
                for number in range(processes_on(options, host))
                if host != options.ignore_host or topic == "0/ready"
            ]
            reports = [json.loads(each or "") for each in client.get_many(keys, wait=PATIENCE)]
            client.put(base, b"", keep=True, ttl=PATIENCE)
        if client.get(base, wait=PATIENCE) is None:
            sys.exit(f"host 0 did not come to {topic}")
        return reports


class Process(Member):
    """One publisher or reader."""

    def __init__(self, options: argparse.Namespace, number: int) -> None:
        super().__init__(options, number)
        self.publishes = options.host < options.publishers
        self.rows = (options.model_mib << 20) // options.tensors // COLUMNS // 4
        parts = options.publishers if self.publishes else options.slices
        part = options.host % parts
        axis, size = (0, self.rows) if self.publishes else (1, COLUMNS)
        self.offset, self.shape = [0, 0], [self.rows, COLUMNS]
        self.offset[axis] = size * part // parts
        self.shape[axis] = size * (part + 1) // parts - self.offset[axis]
        self.arrays = [np.ones(self.shape, np.uint32) for _ in range(options.tensors)]
        self.state = {
            f"layer{i}": weights.Shard(array, (self.rows, COLUMNS), self.offset)
            for i, array in enumerate(self.arrays)
        }
        self.version = 0
        if options.gloo:
            import torch.distributed

            where = {"rank": options.host, "world_size": options.hosts}
            torch.distributed.init_process_group("gloo", f"tcp://{options.gloo}", **where)

    def content(self, step: int, tensor: int) -> Any:
        rows, columns = (
            np.arange(at, at + size, dtype=np.uint32)
            for at, size in zip(self.offset, self.shape, strict=True)
        )
        salt = np.uint32((step * 1_000_003 + tensor) * 2_654_435_761 % 2**32)
        return (rows[:, None] * np.uint32(COLUMNS) + columns) ^ salt

    def move(self, step: int, start: float) -> None:
        options, name = self.options, f"weights-bench/{self.options.run}/model"
        if self.publishes:
            time.sleep(max(start - time.monotonic(), 0))
            if options.host == 0:
                print(f"begin {step}", file=sys.stderr, flush=True)
        if options.gloo:
            import torch.distributed

            for array in self.arrays:
                torch.distributed.broadcast(torch.from_numpy(array.view(np.int32)), 0)
        elif self.publishes:
            where = {"rank": options.host, "world_size": options.publishers, "run": options.run}
            weights.publish(self.client, name, self.state, step=step, wait=30, **where)
            self.client.put(f"{name}-{step}", b"", keep=True, ttl=PATIENCE)
        else:
            if options.late:
                self.client.get(f"{name}-{step}", wait=PATIENCE)
            new = weights.fetch(
                self.client, name, into=self.state, newer_than=self.version, wait=300
            )
            assert new is not None and new.step == step
            self.version = new.version

    def run(self) -> None:
        for step in range(self.options.rounds):
            for i, array in enumerate(self.arrays if self.publishes else []):
                array[...] = self.content(step, i)
            self.meet(f"{step}/ready")
            start, before = time.monotonic() + LEAD_SECONDS, link_bytes(self.options.interface)
            self.move(step, start)
            seconds = time.monotonic() - start
            self.meet(f"{step}/done")
            moved = [
                now - then
                for now, then in zip(link_bytes(self.options.interface), before, strict=True)
            ]
            right = all((each == self.content(step, i)).all() for i, each in enumerate(self.arrays))
            reports = self.meet(f"{step}/checked", [self.publishes, seconds, right, *moved])
            if reports:
                print(json.dumps(summarise(self.options, reports)), flush=True)
        if self.options.host == 0:
            weights.remove(self.client, f"weights-bench/{self.options.run}/model")


def summarise(options: argparse.Namespace, reports: list[Any]) -> dict[str, Any]:
    publishes, seconds, right, received, sent = (
        np.array(each) for each in zip(*reports, strict=True)
    )
    model = options.model_mib << 20
    slowest = seconds[~publishes].max()
    summary = {
        "slowest_reader_s": slowest,
        "median_reader_s": statistics.median(seconds[~publishes]),
        "publish_s": seconds[publishes].max(),
        "wrong": (~right).sum(),
        "most_received_models": received.max() / model,
        "most_sent_models": sent.max() / model,
        "publisher_sent_models": sent[publishes].max() / model,
    }
    if options.late:
        slowest = summary["after_publishing_s"] = slowest - summary["publish_s"]
    if options.link_mbit:
        rate = options.link_mbit * 1e6 / 8
        summary["passes"] = slowest / (model / rate)
        if not options.late:
            summary["times_busiest_link"] = slowest / (max(received.max(), sent.max()) / rate)
    return {name: round(float(value), 3) for name, value in summary.items()}


def processes_on(options: argparse.Namespace, host: int) -> int:
    return 1 if host < options.publishers or options.gloo else int(options.readers)


def run_process(options: argparse.Namespace, number: int) -> None:
    Process(options, number).run()


def main() -> None:
    options = parse()
    numbers = range(1, processes_on(options, options.host))
    others = [multiprocessing.Process(target=run_process, args=(options, n)) for n in numbers]
    for process in others:
        process.start()
    run_process(options, 0)
    for process in others:
        process.join()


if __name__ == "__main__":
    main()
