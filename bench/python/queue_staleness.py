"""How well each way of bounding staleness keeps long episodes.

64 samplers make episodes of log-normal duration, of which about a tenth are long. A trainer takes
16 at each step, for 0.1 s, and wants none that is more than two steps old.
"""

import itertools
import multiprocessing
import threading
import time
from typing import Any

import numpy as np

import leasehold
from leasehold import local

STEPS, BATCH, LAG, SAMPLERS, LONG = 60, 16, 2, 64, 0.3
WAYS: dict[str, dict[str, Any]] = {
    "limit and min_step": {"limit": BATCH * LAG * 1100},
    "reserve, drop": {"max_items": BATCH * (LAG + 1)},
    "reserve, wait": {"max_items": BATCH * (LAG + 1)},
}


def sample(queue: leasehold.Queue, way: str, step: Any, made: Any, number: int) -> None:
    rng = np.random.default_rng(number)
    for episode in itertools.count():
        name = None if way.startswith("limit") else f"{number}-{episode}"
        if name:
            queue.reserve(name, step=step.value, wait=600)
            queue.reserve(name, step=step.value)  # The policy may have moved on meanwhile.
        began, seconds = step.value, min(rng.lognormal(-2.5, 1.0), 2)
        time.sleep(seconds)
        queue.put({"seconds": seconds, "pad": bytes(1000)}, item=name, step=began, wait=600)
        made.put(seconds)


def run_samplers(*arguments: Any) -> None:
    for number in range(SAMPLERS):
        threading.Thread(target=sample, args=(*arguments, number)).start()
    time.sleep(600)


def train(queue: leasehold.Queue, way: str, step: Any, made: Any) -> tuple[Any, Any, Any]:
    trained, lags, all_made = [], [], []
    stale = "wait" if way.endswith("wait") else "drop"
    while step.value < STEPS:
        min_step = max(step.value - LAG, 0)
        with queue.take(BATCH, at_least=BATCH, min_step=min_step, stale=stale, wait=0.1) as batch:
            if len(batch) < BATCH:
                continue
            trained += [value["seconds"] for value in batch]
            lags += [step.value - (each or 0) for each in batch.steps]
            time.sleep(0.1)
            step.value += 1
            batch.done()
        while not made.empty():
            all_made.append(made.get())
    return np.array(trained), np.array(lags), np.array(all_made)


def main() -> None:
    print("| Way | Dropped | Long, of those made | Long, of those trained | Too old | Seconds |")
    with local.cluster(nodes=3) as cluster, leasehold.Client(cluster.addresses) as client:
        for way, options in WAYS.items():
            queue = client.queue(way, **options)
            made: Any = multiprocessing.SimpleQueue()
            arguments = queue, way, multiprocessing.Value("i", 0), made
            samplers = multiprocessing.Process(target=run_samplers, args=arguments)
            samplers.start()
            began = time.monotonic()
            try:
                trained, lags, made = train(*arguments)
            finally:
                samplers.kill()
            dropped = queue.stats()["dropped"]
            shares = (
                dropped / (dropped + len(trained)),
                *map(np.mean, (made > LONG, trained > LONG, lags > LAG)),
            )
            cells = way, *(f"{each:.1%}" for each in shares), f"{time.monotonic() - began:.0f}"
            print("|", " | ".join(cells), "|", flush=True)


if __name__ == "__main__":
    main()
