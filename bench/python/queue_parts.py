"""Items of parts beside whole items of a part's size, in MB/s put, taken, checked and done.

Each writer is a process, and puts its share of every item's parts. One more process takes.
"""

import functools
import multiprocessing
import secrets
import time
from concurrent.futures import Executor, ProcessPoolExecutor
from typing import Literal, NamedTuple

import leasehold
import timing
from leasehold import local

WRITERS, PARTS = 2, 16


class Load(NamedTuple):
    addresses: str
    transport: Literal["shm", "tcp"]
    size: int
    in_a_call: int
    items: int
    of_parts: bool = False
    name: str = ""

    def queue(self) -> leasehold.Queue:
        return leasehold.Client(self.addresses, transport=self.transport).queue(self.name)

    def value(self) -> bytes:
        return (self.name.encode() * self.size)[: self.size]


def write(load: Load, writer: int) -> None:
    queue, values = load.queue(), [load.value()] * load.in_a_call
    names = [str(part) for part in range(writer, PARTS, WRITERS)]
    for item in range(load.items):
        for at in range(0, len(names), load.in_a_call):
            if load.of_parts:
                part = names[at : at + load.in_a_call]
                queue.put_many(values, wait=10, item=str(item), part=part, parts=PARTS)
            else:
                queue.put_many(values, wait=10)


def take(load: Load) -> None:
    queue, value, left = load.queue(), load.value(), load.items * PARTS
    while left:
        with queue.take(4 if load.of_parts else 4 * PARTS, wait=10) as batch:
            found = batch.values
            if load.of_parts:
                found = [part for item in found for part in item.values()]
            assert found and all(each == value for each in found) and all(batch.done())
        left -= len(found)


def rate(pool: Executor, load: Load) -> float:
    load, start = load._replace(name=secrets.token_hex(8)), time.perf_counter()
    for job in [pool.submit(take, load), *(pool.submit(write, load, n) for n in range(WRITERS))]:
        job.result()
    return load.items * PARTS * load.size / (time.perf_counter() - start) / 1e6


def main() -> None:
    options = timing.parser(__doc__)
    options.add_argument("--nodes", type=int, default=3)
    options.set_defaults(sizes=[4096, 65536, 1 << 20], runs=3)
    args = options.parse_args()
    timing.print_heading("Transport", "Size", "In a call", "Whole", "Parts", "Share")
    with (
        local.cluster(args.nodes, "2GiB") as cluster,
        ProcessPoolExecutor(WRITERS + 1, multiprocessing.get_context("spawn")) as pool,
    ):
        for transport in ("shm", "tcp"):
            for size in args.sizes:
                for in_a_call in (1, PARTS // WRITERS):
                    items = min(1000 * in_a_call**0.5, (1 << 30) // size // PARTS)
                    load = Load(cluster.addresses, transport, size, in_a_call, int(items))
                    rivals = {
                        name: functools.partial(rate, pool, load._replace(of_parts=name == "parts"))
                        for name in ("whole", "parts")
                    }
                    whole, parts = timing.medians(rivals, args.runs).values()
                    cells = f"{whole:.0f}", f"{parts:.0f}", f"{parts / whole:.0%}"
                    timing.print_row(transport, size, in_a_call, *cells)


if __name__ == "__main__":
    main()
