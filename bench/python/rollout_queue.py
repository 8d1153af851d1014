"""The work queue beside TransferQueue with its built-in SimpleStorage, in milliseconds for a step.

In a step, samplers' groups are put, and a trainer takes them all and frees them. Each group is a
TensorDict. TransferQueue gives the trainer one TensorDict, and the queue a list of the groups.
"""

import argparse
import functools
import statistics
import time
from collections.abc import Callable

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import TensorDict

import leasehold
import offline
import timing
from leasehold import local
from queue_backends import check, dense, rollouts

Groups = list[TensorDict]


def through_transfer_queue(groups: Groups) -> float:
    client, samples = tq.get_client(), sum(map(len, groups))
    start = time.perf_counter()
    for group in groups:
        client.put(group, partition_id="train")
    meta = client.get_meta([*groups[0].keys()], samples, "train", task_name="train")
    found = client.get_data(meta)
    client.clear_samples(meta)
    took = time.perf_counter() - start
    assert len(found) == samples
    return took


def through_leasehold(queue: leasehold.Queue, groups: Groups) -> float:
    start = time.perf_counter()
    for step, group in enumerate(groups):
        queue.put(group, step=step)
    with queue.take(len(groups), at_least=len(groups), wait=10) as batch:
        found = batch.values
        assert all(batch.done())
    took = time.perf_counter() - start
    for each, number in zip(found, batch.steps, strict=True):
        assert number is not None
        check(each, groups[number])
    return took


def median_ms(step: Callable[[Groups], float], groups: Groups, steps: int) -> float:
    return 1000 * statistics.median([step(groups) for _ in range(steps + 1)][1:])


def main() -> None:
    options = argparse.ArgumentParser(description=__doc__)
    options.add_argument("--steps", type=int, default=5)
    args = options.parse_args()
    offline.restart_isolated()
    torch.set_num_threads(1)
    loads = {
        "32 groups of 8 rollouts of up to 2,048 tokens": [rollouts(8, 2048) for _ in range(32)],
        "32 groups of 32 rollouts of up to 8,192 tokens": [rollouts(32, 8192) for _ in range(32)],
        "1 group of 1,024 rollouts of up to 8,192 tokens": [rollouts(1024, 8192)],
        "16 groups of 8 samples, 4 dense fields of 1 MiB": [dense(8, 1 << 18) for _ in range(16)],
    }
    with offline.ray_instance():
        tq.init(OmegaConf.create({"backend": {"storage_backend": "SimpleStorage"}}))
        peer = {name: median_ms(through_transfer_queue, g, args.steps) for name, g in loads.items()}
        tq.close()
    timing.print_heading("Step", "TransferQueue", "Queue", "Speed-up", "By TCP", "Speed-up")
    with local.cluster(2, "1GiB") as cluster:
        queues = [
            leasehold.Client(cluster.addresses, transport=way).queue("q") for way in ("shm", "tcp")
        ]
        for name, groups in loads.items():
            cells = [f"{peer[name]:.1f}"]
            for queue in queues:
                own = median_ms(functools.partial(through_leasehold, queue), groups, args.steps)
                cells += [f"{own:.1f}", f"{peer[name] / own:.1f}x"]
            timing.print_row(name, *cells)


if __name__ == "__main__":
    main()
