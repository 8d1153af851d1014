"""TransferQueue on Leasehold and on its built-in backend, with the calls that verl makes in a step.

An agent puts 512 samples, one in each call and all at once. The trainer gets a field, adds one,
saves, loads, gets all and clears. The agent then puts them again, one call after another. Each cell
is milliseconds, and then those of the CPU of this process and of the controller.

Each run has a process of its own, since importing the backend patches TransferQueue's client.
"Patched" is the built-in backend after that import, which spares it the counting of cores too.
"""

import argparse
import asyncio
import contextlib
import importlib
import multiprocessing
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from typing import Any

import ray
import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import NonTensorStack, TensorDict

import offline
import timing
from leasehold import local

Times = dict[str, list[tuple[float, float, float]]]
TAGS = [{"status": "success", "global_steps": 0}]


def sample(number: int) -> TensorDict:
    length = int(torch.empty(()).log_normal_(7, 0.7))
    ids, mask = torch.randint(100_000, (1, 200 + length)), torch.ones(1, length, dtype=torch.int64)
    arrays = {
        "prompts": ids[:, :200],
        "responses": ids[:, 200:],
        "input_ids": ids,
        "position_ids": torch.arange(200 + length)[None],
        "response_mask": mask,
        "loss_mask": mask,
        "rollout_log_probs": torch.rand(1, length),
        "rm_scores": torch.zeros(1, length),
    }
    others = {
        "uid": f"u{number // 8}",
        "session_id": number % 8,
        "num_turns": 2,
        "metrics": {"generate_sequences": 1.5, "tool_calls": 0.0},
        "extra_fields": {"reward_extra_info": {"acc": 0.5}},
        "raw_prompt": [{"role": "user", "content": "x" * 500}],
        "multi_modal_inputs": {},
    }
    return TensorDict(arrays | {name: NonTensorStack(each) for name, each in others.items()}, [1])


async def put_each(samples: dict[str, TensorDict]) -> None:
    await asyncio.gather(
        *(tq.async_kv_batch_put([k], "train", v, TAGS) for k, v in samples.items())
    )


async def put_in_turn(samples: dict[str, TensorDict]) -> None:
    for key, fields in samples.items():
        await tq.async_kv_batch_put([key], "train", fields, TAGS)


def controller_cpu() -> float:
    controller = ray.get_actor("TransferQueueController", namespace="transfer_queue")
    return float(ray.get(controller.__ray_call__.remote(lambda _: time.process_time())))


def step(samples: dict[str, TensorDict], times: Times, loop: asyncio.AbstractEventLoop) -> None:
    @contextlib.contextmanager
    def timed(what: str) -> Iterator[None]:
        theirs = controller_cpu()
        start, cpu = time.perf_counter(), time.process_time()
        yield
        own = time.perf_counter() - start, time.process_time() - cpu
        times[what].append((*own, controller_cpu() - theirs))

    keys = [*samples]
    with timed("Put each"):
        loop.run_until_complete(put_each(samples))
    with timed("Get a field"):
        log_probs = tq.kv_batch_get(keys, "train", ["rollout_log_probs"])["rollout_log_probs"]
    with timed("Add a field"):
        tq.kv_batch_put(keys, "train", TensorDict({"old_log_probs": log_probs}, len(keys)))
    with tempfile.TemporaryDirectory() as folder:
        with timed("Save"):
            tq.save_checkpoint(f"{folder}/step")
        with timed("Load"):
            tq.load_checkpoint(f"{folder}/step")
    with timed("Get all"):
        found = tq.kv_batch_get(keys, "train")
    with timed("Clear"):
        tq.kv_clear(keys, "train")
    ids = torch.cat([each["input_ids"][0] for each in samples.values()])
    assert torch.equal(found["input_ids"].values(), ids)
    with timed("Put in turn"):
        loop.run_until_complete(put_in_turn(samples))
    tq.kv_clear(keys, "train")


def run(kind: str, addresses: str, count: int, steps: int) -> Times:
    if kind != "SimpleStorage":
        importlib.import_module("leasehold.transfer_queue")
    backend: dict[str, Any] = (
        {"storage_backend": kind, kind: {"addresses": addresses}}
        if kind == "Leasehold"
        else {"storage_backend": "SimpleStorage", "SimpleStorage": {"num_data_storage_units": 2}}
    )
    torch.manual_seed(1)
    torch.set_num_threads(1)
    samples = {f"key-{number}": sample(number) for number in range(count)}
    times: Times = defaultdict(list)
    loop = asyncio.new_event_loop()
    with offline.ray_instance():
        tq.init(OmegaConf.create({"backend": backend}))
        step(samples, defaultdict(list), loop)
        for _ in range(steps):
            step(samples, times, loop)
        tq.close()
    return times


def main() -> None:
    options = argparse.ArgumentParser(description=__doc__)
    options.add_argument("--runs", type=int, default=3)
    options.add_argument("--steps", type=int, default=3, help="in each run, after one to warm up")
    options.add_argument("--samples", type=int, default=512)
    options.add_argument("--memory", default="256MiB", help="of each of three nodes")
    kinds = ["SimpleStorage", "Patched", "Leasehold"]
    options.add_argument("--backends", nargs="+", choices=kinds, default=kinds)
    args = options.parse_args()
    offline.restart_isolated()
    with local.cluster(nodes=3, memory=args.memory) as cluster:
        for number, kind in enumerate(args.backends * args.runs):
            with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as pool:
                times = pool.submit(run, kind, cluster.addresses, args.samples, args.steps).result()
            if number == 0:
                timing.print_heading("Backend", *times)
            medians = [
                [1e3 * statistics.median(x) for x in zip(*own, strict=True)]
                for own in times.values()
            ]
            timing.print_row(
                kind, *("{:,.0f} ({:,.0f}; {:,.0f})".format(*each) for each in medians)
            )


if __name__ == "__main__":
    main()
