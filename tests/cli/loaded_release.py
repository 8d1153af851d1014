"""Makes the archive of a release's cluster that was killed under load. See releases.py.

Its nodes are full and evicting. One is killed and comes back, and another is frozen shortly before
all are killed, so their segments hold writes that are half way down their chains.
"""

import random
import signal
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .conftest import MISS, PROGRAM, environment
from .releases import NODES, new_cluster, nodes_on, pack, records_in, wait_until_whole

WRITERS = 24
RETENTIONS = {"kept": ["--keep"], "counted": ["--reads=2"], "evictable": []}


def value_of(key: str, number: int) -> bytes:
    return f"{key}={number};".encode() * (1 + number * 7919 % (1000 if "evict" in key else 40))


def write(address: str, writer: int, stop: threading.Event) -> dict[str, list[int | None]]:
    """Gives the numbers of the values that each key may be left with. None stands for a miss."""
    rng = random.Random(writer)
    allowed: dict[str, list[int | None]] = {}
    while not stop.is_set():
        kind = rng.choice(list(RETENTIONS))
        key = f"{kind}/{writer}/{rng.randrange(8)}"
        number = rng.randrange(1 << 20) if rng.random() < 0.8 else None
        words = ["rm", key] if number is None else ["put", key, "-", *RETENTIONS[kind]]
        done = subprocess.run(
            [PROGRAM, *words, "--address", address, "--timeout=2s"],
            input=value_of(key, number or 0),
            capture_output=True,
            env=environment(),
            check=False,
        )
        before = allowed.get(key, [None])
        is_settled = done.returncode in (0, MISS) and len(before) == 1  # One in doubt may be late.
        allowed[key] = [number] if is_settled else [*before, number]
    return {
        key: [*numbers, None] if "evict" in key else numbers for key, numbers in allowed.items()
    }


def make(archive: str) -> None:
    stop = threading.Event()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as name, new_cluster() as url:
        folder, cluster = Path(name), f"--etcd={url}"
        with nodes_on(folder, NODES[:2], cluster) as nodes, ThreadPoolExecutor(WRITERS) as pool:
            with nodes_on(folder, NODES[2:], cluster) as (third,):
                wait_until_whole(third, len(NODES))
                jobs = [pool.submit(write, nodes[0].address, n, stop) for n in range(WRITERS)]
                time.sleep(5)
                third.process.kill()
            with nodes_on(folder, NODES[2:], cluster) as (third,):
                time.sleep(8)
                assert all(each["evictions"] > 0 for each in third.stats())
                nodes[1].process.send_signal(signal.SIGSTOP)
                time.sleep(0.3)
                stop.set()
                for node in (*nodes, third):
                    node.process.kill()
            allowed = {key: numbers for job in jobs for key, numbers in job.result().items()}
        pack(archive, folder, NODES, {"allowed": allowed, "records": records_in(url)})


if __name__ == "__main__":
    make(sys.argv[1])
