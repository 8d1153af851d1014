"""Times one pipeline on a queue with readers, with a queue for each stage, and on other stores.

A writer puts samples of tokens and an image. Two workers each add a small column from the tokens,
and a trainer takes everything. It prints milliseconds for a cycle, and the most bytes stored.
"""

import argparse
import contextlib
import itertools
import statistics
import time
import uuid
from collections.abc import Callable, Iterator
from typing import Any

import numpy as np

import leasehold
import offline
from leasehold import local

WORKERS = ["reward", "ref"]
Sample = dict[str, Any]
Look = Callable[..., None]  # It is given the queues when they hold most.
Way = Callable[[leasehold.Client, list[str], Sample, Look], list[Sample]]


def take(queue: leasehold.Queue, count: int, **options: Any) -> leasehold.Batch:
    batch = queue.take(count, at_least=count, wait=60, **options)
    assert len(batch) == count
    return batch


def with_readers(
    client: leasehold.Client, names: list[str], sample: Sample, look: Look
) -> list[Sample]:
    queue = client.queue("shared", readers=[*WORKERS, "train"])
    parts = [*sample] * len(names)
    items = [name for name in names for _ in sample]
    queue.put_many([sample[part] for part in parts], item=items, part=parts)
    for worker in WORKERS:
        batch = take(queue, len(names), reader=worker, parts=["tokens"])
        batch.done(add={worker: [each["tokens"][:64] for each in batch]})
        look(queue)
    batch = take(queue, len(names), reader="train", after=WORKERS)
    batch.done()
    return batch.values


def with_a_queue_for_each(
    client: leasehold.Client, names: list[str], sample: Sample, look: Look
) -> list[Sample]:
    queues = [client.queue(name) for name in [*WORKERS, "train"]]
    queues[0].put_many([sample] * len(names))
    for worker, (source, target) in zip(WORKERS, itertools.pairwise(queues), strict=True):
        batch = take(source, len(names))
        target.put_many([{**each, worker: each["tokens"][:64]} for each in batch])
        look(source, target)
        batch.done()
    batch = take(queues[-1], len(names))
    batch.done()
    return batch.values


def with_ray(
    client: leasehold.Client, names: list[str], sample: Sample, look: Look
) -> list[Sample]:
    """The references stay in this process, so Ray pays for no queue."""
    import ray

    items = [{part: ray.put(value) for part, value in sample.items()} for _ in names]
    for worker in WORKERS:
        for item, tokens in zip(items, ray.get([item["tokens"] for item in items]), strict=True):
            item[worker] = ray.put(tokens[:64])
    found = iter(ray.get([reference for item in items for reference in item.values()]))
    return [{part: next(found) for part in item} for item in items]


def with_transfer_queue(
    client: leasehold.Client, names: list[str], sample: Sample, look: Look
) -> list[Sample]:
    import torch
    import transfer_queue as tq
    from tensordict import TensorDict

    rows = {part: torch.tensor(value).expand(len(names), -1) for part, value in sample.items()}
    tq.kv_batch_put(names, "train", TensorDict(rows, len(names)))
    for worker in WORKERS:
        tokens = tq.kv_batch_get(names, "train", ["tokens"])["tokens"]
        column = torch.stack([each[:64] for each in tokens.unbind()])
        tq.kv_batch_put(names, "train", TensorDict({worker: column}, len(names)))
    found = {part: column.unbind() for part, column in tq.kv_batch_get(names, "train").items()}
    tq.kv_clear(names, "train")
    return [{part: found[part][i] for part in found} for i in range(len(names))]


@contextlib.contextmanager
def peers() -> Iterator[None]:
    import transfer_queue as tq
    from omegaconf import OmegaConf

    with offline.ray_instance():
        backend = {
            "storage_backend": "SimpleStorage",
            "SimpleStorage": {"num_data_storage_units": 2},
        }
        tq.init(OmegaConf.create({"backend": backend}))
        yield
        tq.close()


def compare(
    client: leasehold.Client, ways: list[Way], image: int, args: argparse.Namespace
) -> None:
    noise = np.random.default_rng(image)
    sizes = {"tokens": 16 << 10, "image": image}
    sample = {part: noise.integers(256, size=size, dtype=np.uint8) for part, size in sizes.items()}
    wanted = {**sample, **dict.fromkeys(WORKERS, sample["tokens"][:64])}
    times: dict[Way, list[float]] = {way: [] for way in ways}
    stored: dict[Way, str] = {}
    for cycle, way in itertools.product(range(args.cycles + 1), ways):

        def look(*queues: leasehold.Queue, cycle: int = cycle, way: Way = way) -> None:
            if cycle == 0:  # That one is not timed.
                stored[way] = f", {sum(queue.stats()['bytes'] for queue in queues) >> 20} MiB"

        names = [uuid.uuid4().hex for _ in range(args.items)]
        began = time.perf_counter()
        values = way(client, names, sample, look)
        times[way].append(1000 * (time.perf_counter() - began))
        assert len(values) == args.items
        assert all(np.array_equal(each[part], wanted[part]) for each in values for part in wanted)
        del values
    for way, (_, *taken) in times.items():
        figures = f"median {statistics.median(taken):6.1f}, worst {max(taken):6.1f}"
        print(f"image of {image >> 10:3} KiB, {way.__name__:21}: {figures}{stored.get(way, '')}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--items", type=int, default=128)
    parser.add_argument("--cycles", type=int, default=9)
    parser.add_argument(
        "--peers", action="store_true", help="also Ray's and TransferQueue's stores"
    )
    args = parser.parse_args()
    ways: list[Way] = [with_readers, with_a_queue_for_each]
    if args.peers:
        offline.restart_isolated()
        ways += [with_ray, with_transfer_queue]
    with (
        local.cluster(args.nodes, "512MiB") as cluster,
        leasehold.Client(cluster.addresses) as client,
        peers() if args.peers else contextlib.nullcontext(),
    ):
        for image in 1 << 10, 64 << 10, 512 << 10:
            compare(client, ways, image, args)


if __name__ == "__main__":
    main()
