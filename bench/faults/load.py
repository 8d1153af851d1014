"""What runs while a fault does: `relay`, and threads that time single calls beside it."""

import contextlib
import json
import os
import random
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from typing import Any

import leasehold

from .cluster import Cluster

Figures = dict[str, Any]

LEAD_IN_WINDOW = 1  # Seconds that relaying() measures before it enters.
RELAYS = {
    "plain": "--reads false",
    "reads": "--reads true",
    "placed": "--reads true --by-reference true",
}

_LEAD_SECONDS = 2  # For the clients to connect.
_WARMUP_SECONDS = 1


def _start_relay(cluster: Cluster, options: str) -> "subprocess.Popen[bytes]":
    command = (
        f"{cluster.program} bench relay --json --transport tcp --address {cluster.addresses} "
        f"--secret-file {cluster.secret} --writers 16 --readers 24 --warmup {_WARMUP_SECONDS}s "
    )
    return subprocess.Popen((command + options).split(), stdout=subprocess.PIPE)


def _figures_of(relay: "subprocess.Popen[bytes]") -> Figures:
    """With "timelines": for each kind of wait, each second's [nanoseconds, count] pairs."""
    row = json.loads(relay.communicate()[0])["rows"][0]
    return {**row["figures"], "timelines": row["tally"].get("timelines")}


def fill(cluster: Cluster) -> None:
    """With plain objects, which have been read."""
    _figures_of(_start_relay(cluster, "--duration 100ms"))


def peak_of(cluster: Cluster) -> float:
    """The closed loop's rate."""
    relay = _start_relay(cluster, "--fill none --reads true --duration 3s")
    return float(_figures_of(relay)["relayed_per_second"])


@contextlib.contextmanager
def relaying(cluster: Cluster, rate: float, seconds: float, kind: str) -> Iterator[Figures]:
    """The figures are there after the block."""
    start = time.time() + _LEAD_SECONDS
    options = f"--fill none --timeline true --rate {rate:.0f} --start-at {start}"
    relay = _start_relay(cluster, f"{options} --duration {seconds}s {RELAYS[kind]}")
    time.sleep(_LEAD_SECONDS + _WARMUP_SECONDS + LEAD_IN_WINDOW)
    figures: Figures = {}
    try:
        yield figures
    finally:
        figures.update(_figures_of(relay))


@dataclass
class Calls:
    times: list[float] = field(default_factory=list)
    failed: int = 0

    def time(self, call: Callable[[], object]) -> None:
        began = time.monotonic()
        try:
            call()
        except leasehold.Error as error:
            if not self.failed:
                print(f"a timed call failed: {error}", file=sys.stderr)
            self.failed += 1
        self.times.append(time.monotonic() - began)

    def quantile(self, share: float) -> float:
        return sorted(self.times)[int(share * (len(self.times) - 1))]

    @property
    def slowest(self) -> float:
        return max(self.times)


@contextlib.contextmanager
def repeating(
    call: Callable[[], object], threads: int = 4, pause: float = 0.002
) -> Iterator[Calls]:
    """Makes the call again and again during the block. An error of another kind ends the run."""
    calls, ended = Calls(), threading.Event()
    errors: list[Exception] = []

    def repeat() -> None:
        try:
            while not ended.wait(pause):
                calls.time(call)
        except Exception as error:
            errors.append(error)

    workers = [threading.Thread(target=repeat) for _ in range(threads)]
    for worker in workers:
        worker.start()
    try:
        yield calls
    finally:
        ended.set()
        for worker in workers:
            worker.join()
    if errors:
        raise errors[0]


class Probe:
    """Kept keys to read, which never change, and others to overwrite. Every answer is checked."""

    def __init__(self, cluster: Cluster) -> None:
        self._client = cluster.client()
        self._values = {f"probe/{n}": os.urandom(1000) for n in range(1000)}
        self.keys = list(self._values)
        self._client.put_many(self._values, keep=True)

    def get(self) -> None:
        key = random.choice(self.keys)
        assert self._client.get(key) == self._values[key], key

    def get_batch(self) -> None:
        keys = random.sample(self.keys, 64)
        assert self._client.get_many(keys) == [self._values[key] for key in keys]

    def put(self) -> None:
        self._client.put(f"overwritten/{random.randrange(1000)}", bytes(1000))

    def put_if_absent(self) -> None:
        assert self._client.put(random.choice(self.keys), b"", if_absent=True) is None

    def narrow_to(self, keys: list[str]) -> None:
        self.keys = keys

    def rewrite(self) -> None:
        key = random.choice(self.keys)
        self._client.put(key, self._values[key], keep=True)
