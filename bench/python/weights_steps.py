"""Times bf16 weights of which a share changes at each step, from publishing to the slowest reader.

Run one process on each host, as for weights_broadcast.py; host 0 is the trainer. It prints a line
of JSON for each step after the first. The hosts' clocks must agree. Every reader checks all it got.

    PROGRAM=bench/python/weights_steps.py ROUNDS=11 bench/hosts.sh 16 512MiB 500mbit \\
        bench/weights_hosts.sh
"""

import argparse
import functools
import http.server
import json
import threading
import time
import urllib.request
import zlib
from pathlib import Path
from typing import Any

import numpy as np

from leasehold import weights
from weights_broadcast import LEAD_SECONDS, PATIENCE, Member, link_bytes, parser_of_hosts


def parse() -> argparse.Namespace:
    parser = parser_of_hosts(__doc__)
    parser.set_defaults(publishers=1, readers=1, ignore_host=None, gloo=None, tensors=300)
    option = parser.add_argument
    option("--changed", type=float, default=0.02, help="the share of elements, at each step")
    option("--deltas", type=int, default=8)
    option("--training", type=float, default=0, help="seconds that the trainer adds to each step")
    option("--behind", type=int, help="readers fetch at every so many steps, after the publish")
    option("--new", action="store_true", help="readers have nothing, and fetch after the publish")
    option("--files", type=Path, help="pass deltas by NumPy and zstd through this folder instead")
    option("--file-server", metavar="HOST:PORT", help="host 0 serves that folder over its link")
    return parser.parse_args()


class Files:
    """The best delta that a user would write: gaps and differences, compressed."""

    def __init__(self, options: argparse.Namespace, model: Any) -> None:
        import zstandard

        self.zstd, self.options, self.model = zstandard, options, model
        self.last = np.zeros_like(model)
        if options.file_server and options.host == 0:
            host, port = options.file_server.split(":")
            handler = functools.partial(Quiet, directory=options.files)
            http.server.ThreadingHTTPServer.request_queue_size = options.hosts
            server = http.server.ThreadingHTTPServer((host, int(port)), handler)
            threading.Thread(target=server.serve_forever, daemon=True).start()

    def publish(self, step: int) -> None:
        places = np.flatnonzero(self.model != self.last)
        fresh = self.model[places]
        lists = np.diff(places, prepend=0).astype(np.uint32), fresh - self.last[places]
        self.last[places] = fresh
        planes = [each.view(np.uint8).reshape(len(places), -1).T.tobytes() for each in lists]
        (self.options.files / str(step)).write_bytes(self.zstd.compress(b"".join(planes), 1))

    def fetch(self, step: int) -> None:
        if server := self.options.file_server:
            opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            stored = opener.open(f"http://{server}/{step}").read()
        else:
            stored = (self.options.files / str(step)).read_bytes()
        planes = np.frombuffer(self.zstd.decompress(stored), np.uint8).reshape(6, -1)
        gaps, steps = planes[:4].T.copy().view(np.uint32), planes[4:].T.copy().view(np.uint16)
        self.model[np.cumsum(gaps, dtype=np.int64)] += steps.ravel()


class Quiet(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_: Any) -> None:
        pass


class Process(Member):
    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(options, 0)
        self.model = np.ones(options.model_mib << 19, np.uint16)  # The bits of bf16.
        parts = np.array_split(self.model, options.tensors)
        self.state = {f"layers.{i}.weight": part for i, part in enumerate(parts)}
        self.key, self.version = f"weights-bench/{options.run}/model", 0
        self.files = Files(options, self.model) if options.files else None
        self.rng = np.random.default_rng()

    def train(self, step: int) -> None:
        """Most changes are of one unit in the last place, as in a real run."""
        for part in np.array_split(self.model, self.options.model_mib // 8 + 1):
            if step == 0 or self.options.changed == 1:
                part[:] = (self.rng.standard_normal(len(part), np.float32) / 50).view("u4") >> 16
                continue
            count = round(len(part) * self.options.changed)
            units = self.rng.geometric(0.6, count) * self.rng.choice([-1, 1], count)
            part[self.rng.choice(len(part), count, replace=False)] += units.astype(np.uint16)

    def publish(self, step: int) -> None:
        if self.files and step > 0:
            return self.files.publish(step)
        if self.files:
            self.files.last[:] = self.model
        deltas = {"deltas": self.options.deltas} if self.options.deltas else {}
        weights.publish(self.client, self.key, self.state, step=step, wait=30, **deltas)
        return None

    def fetch(self, step: int) -> None:
        if self.files and step > 0:
            return self.files.fetch(step)
        new = weights.fetch(
            self.client, self.key, into=self.state, newer_than=self.version, wait=PATIENCE
        )
        assert new is not None and new.step == step
        self.version = 0 if self.options.new else new.version
        return None

    def move(self, step: int) -> tuple[float, float]:
        """Gives when this process began and ended."""
        options, published = self.options, f"{self.key}-{step}"
        if options.host == 0:
            time.sleep(LEAD_SECONDS * (1 + options.tensors // 4000))
        elif step > 0 and (options.behind or options.new or self.files):
            self.client.get(published, wait=PATIENCE)
        began = time.time()
        self.fetch(step) if options.host else self.publish(step)
        ended = time.time()
        if options.host == 0:
            self.client.put(published, b"", keep=True, ttl=PATIENCE)
        return began, ended

    def run(self) -> None:
        for step in range(self.options.rounds):
            if self.options.host == 0:
                self.train(step)
                time.sleep(self.options.training)
            if step % (self.options.behind or 1):
                if self.options.host == 0:
                    self.publish(step)
                continue
            self.meet(f"{step}/ready")
            before = link_bytes(self.options.interface)
            times = self.move(step)
            self.meet(f"{step}/done")
            moved = int(np.subtract(link_bytes(self.options.interface), before).max())
            reports = self.meet(f"{step}/checked", [*times, moved, zlib.crc32(self.model.data)])
            if reports and step > 0:
                print(json.dumps({"step": step} | summarise(reports)), flush=True)


def summarise(reports: list[Any]) -> dict[str, float]:
    began, ended, moved, checksums = np.array(reports).T
    summary = {
        "slowest_reader_s": ended[1:].max() - began[0],
        "trainer_held_s": ended[0] - began[0],
        "sampler_held_s": (ended - np.maximum(began, began[0]))[1:].max(),
        "busiest_link_mb": moved.max() / 1e6,
        "wrong": (checksums != checksums[0]).sum(),
    }
    return {name: round(float(value), 3) for name, value in summary.items()}


if __name__ == "__main__":
    Process(parse()).run()
