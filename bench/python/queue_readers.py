"""Times one pipeline in two ways: on a queue with readers, and with a queue for each stage.

A writer puts samples of tokens and an image. Two workers each add a small column from the tokens,
and a trainer takes everything. It prints milliseconds for a cycle, and the most bytes stored.
"""

import argparse
import itertools
import statistics
import time

import leasehold
from leasehold import local

WORKERS = ["reward", "ref"]


def take(queue, count, **options):
    batch = queue.take(count, at_least=count, wait=60, **options)
    assert len(batch) == count
    return batch


def with_readers(client, names, sample, look):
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


def with_a_queue_for_each(client, names, sample, look):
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


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--items", type=int, default=128)
    parser.add_argument("--cycles", type=int, default=15)
    args, numbers = parser.parse_args(), itertools.count()
    with (
        local.cluster(args.nodes, "1GiB") as cluster,
        leasehold.Client(cluster.addresses) as client,
    ):
        for image in 0, 64 << 10, 1 << 20:
            sample = {"tokens": bytes(range(256)) * 64, "image": bytes(image)}
            wanted = {**sample, **dict.fromkeys(WORKERS, sample["tokens"][:64])}
            times, stored = {with_readers: [], with_a_queue_for_each: []}, {}
            for cycle, way in itertools.product(range(args.cycles + 1), times):

                def look(*queues, cycle=cycle, way=way, stored=stored):
                    if cycle == 0:  # That one is not timed.
                        stored[way] = sum(queue.stats()["bytes"] for queue in queues)

                names = [str(next(numbers)) for _ in range(args.items)]
                began = time.perf_counter()
                values = way(client, names, sample, look)
                times[way].append(1000 * (time.perf_counter() - began))
                assert all(value == wanted for value in values)
            for way, (_, *taken) in times.items():
                print(
                    f"image of {image >> 10:4} KiB, {way.__name__:21}:"
                    f" median {statistics.median(taken):6.1f}, worst {max(taken):6.1f},"
                    f" {stored[way] / 2**20:6.1f} MiB"
                )


if __name__ == "__main__":
    main()
