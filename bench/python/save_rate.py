"""How fast a prefix is saved and loaded, beside the same disk's rate with O_DIRECT in the same run.

Also how long a put of that prefix waits as the save begins.
"""

import argparse
import contextlib
import mmap
import os
import random
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import leasehold
from leasehold import local

BLOCK = 8 << 20
THREADS = 8


def seconds(work: Callable[..., object], *arguments: object) -> float:
    began = time.perf_counter()
    work(*arguments)
    return time.perf_counter() - began


def use_disk(path: Path, size: int, move: Callable[[int, list[mmap.mmap], int], int]) -> None:
    file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
    os.ftruncate(file, size)

    def stripe(first: int) -> None:
        with mmap.mmap(-1, BLOCK) as buffer:
            buffer.write(os.urandom(1 << 16) * (BLOCK >> 16))
            for offset in range(first * BLOCK, size, THREADS * BLOCK):
                move(file, [buffer], offset)

    with ThreadPoolExecutor(THREADS) as pool:
        list(pool.map(stripe, range(THREADS)))
    os.fsync(file)
    os.close(file)


def batches(noise: bytes, total: int, mean: int) -> Iterator[dict[str, memoryview]]:
    sizes, each = random.Random(noise[:8]), max(1, (32 << 20) // mean)
    for first in range(0, total // mean, each):
        yield {
            f"job/{n}": memoryview(noise)[n % mean :][: sizes.randrange(mean // 2, mean * 3 // 2)]
            for n in range(first, first + each)
        }


@contextlib.contextmanager
def timing_puts(client: leasehold.Client) -> Iterator[list[float]]:
    stop, times = threading.Event(), list[float]()

    def put() -> None:
        while not stop.wait(0.001):
            times.append(seconds(client.put, "job/probe", b""))

    with ThreadPoolExecutor() as pool:
        putting = pool.submit(put)
        try:
            yield times
        finally:
            stop.set()
        putting.result()


def measure(client: leasehold.Client, folder: Path, total: int, mean: int) -> str:
    noise = os.urandom(3 * mean)
    for batch in batches(noise, total, mean):
        client.put_many(batch, reads=1)
    with timing_puts(client) as puts:
        times = {"save": seconds(client.save, "job/", folder)}
    client.remove_prefix("job/")
    (file,) = folder.iterdir()
    size = file.stat().st_size
    with file.open() as opened:
        os.posix_fadvise(opened.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    times["load"] = seconds(client.load, folder)
    file.unlink()
    times["disk write"] = seconds(use_disk, file, size, os.pwritev)
    times["disk read"] = seconds(use_disk, file, size, os.preadv)
    for batch in batches(noise, total, mean):
        if client.get_many(batch) != [bytes(value) for value in batch.values()]:
            raise SystemExit("a loaded value is wrong")
    rates = ", ".join(f"{name} {size / took / 1e9:.2f}" for name, took in times.items())
    return f"{rates} GB/s; the slowest put in the save took {1000 * max(puts):.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--folder", help="on the disk to measure")
    parser.add_argument("--gib", type=int, default=2)
    parser.add_argument("--kib", type=int, nargs="+", default=[4, 256, 8192], help="mean sizes")
    parser.add_argument("--transport", default="tcp")
    args = parser.parse_args()
    with (
        local.cluster(3, f"{args.gib}GiB", threads=1, fetch_threads=1) as cluster,
        leasehold.Client(cluster.addresses, transport=args.transport) as client,
    ):
        for kib in args.kib:
            with tempfile.TemporaryDirectory(dir=args.folder) as folder:
                print(f"{kib} KiB: {measure(client, Path(folder), args.gib << 30, kib << 10)}")


if __name__ == "__main__":
    main()
