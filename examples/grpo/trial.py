"""Puts the job through a leaking neighbour, the loss of a node, and a move to another cluster."""

import contextlib
import itertools
import os
import secrets
import signal
import tempfile
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import leasehold
from leasehold import local

from . import job


@contextlib.contextmanager
def leaking_job(addresses: str, secret: str) -> Iterator[None]:
    """Another job, which puts kept objects for as long as the block lasts, and removes none."""
    stop = threading.Event()

    def leak() -> None:
        with leasehold.Client(addresses, secret=secret) as client:
            for number in itertools.takewhile(lambda _: not stop.is_set(), itertools.count()):
                with contextlib.suppress(leasehold.Full):
                    client.put(f"leak/{number}", bytes(256 << 10), keep=True, wait=0.1)

    with ThreadPoolExecutor() as pool:
        leaking = pool.submit(leak)
        try:
            yield
        finally:
            stop.set()
        leaking.result()


def run(task: job.Task, steps: int, limit: int) -> Iterator[job.Report]:
    """Half of the steps run on four nodes, and the rest on three others. `limit` is the job's."""
    memory = f"{limit >> 20}MiB"
    with tempfile.TemporaryDirectory() as folder:
        secret_file, save = Path(folder, "secret"), f"{folder}/save"
        secret_file.touch(0o600)
        secret_file.write_text(secrets.token_hex())

        with (
            local.cluster(4, memory, secret_file=secret_file) as (addresses, pids),
            leasehold.Client(addresses, secret_file=secret_file) as operator,
            leaking_job(addresses, operator.create_job("leak/", limit=limit // 4)),
        ):
            secret = operator.create_job(job.PREFIX, limit=limit)
            reports = job.run(job.Job(task, addresses, secret, steps // 2, save))
            yield from itertools.islice(reports, 2 * job.RANKS)
            print("Killing a node")
            os.kill(pids[0], signal.SIGKILL)
            yield from reports
            for prefix, usage in operator.jobs().items():
                used, refused = usage["used_bytes"] >> 20, usage["puts_refused"]
                print(f"{prefix} holds {used} MiB, and had {refused} puts refused")

        with (
            local.cluster(3, memory, secret_file=secret_file) as (addresses, _),
            leasehold.Client(addresses, secret_file=secret_file) as operator,
        ):
            secret = operator.create_job(job.PREFIX, limit=limit)
            yield from job.run(job.Job(task, addresses, secret, steps, save, resume_from=save))
