"""TransferQueue on Leasehold and on its built-in backend, with the calls that verl makes in a step.

An agent puts 512 samples, one in each call and all at once. The trainer gets a field, adds one,
saves, loads, gets all and clears. Each cell is milliseconds, and then those of this process's CPU.
"""

import argparse
import asyncio
import contextlib
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import NonTensorStack, TensorDict

import leasehold.transfer_queue  # noqa: F401 (registers the backend)
import offline
import timing
from leasehold import local

SAMPLES = 512
Times = dict[str, list[tuple[float, float]]]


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
    tags = [{"status": "success", "global_steps": 0}]
    await asyncio.gather(
        *(tq.async_kv_batch_put([k], "train", v, tags) for k, v in samples.items())
    )


def step(samples: dict[str, TensorDict], times: Times, loop: asyncio.AbstractEventLoop) -> None:
    @contextlib.contextmanager
    def timed(what: str) -> Iterator[None]:
        start, cpu = time.perf_counter(), time.process_time()
        yield
        times[what].append((time.perf_counter() - start, time.process_time() - cpu))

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


def main() -> None:
    options = argparse.ArgumentParser(description=__doc__)
    options.add_argument("--runs", type=int, default=3)
    options.add_argument("--steps", type=int, default=3, help="in each run, after one to warm up")
    options.add_argument("--backends", nargs="+", default=["SimpleStorage", "Leasehold"])
    args = options.parse_args()
    offline.restart_isolated()
    torch.manual_seed(1)
    torch.set_num_threads(1)
    samples = {f"key-{number}": sample(number) for number in range(SAMPLES)}
    times: dict[str, Times] = {kind: defaultdict(list) for kind in args.backends}
    loop = asyncio.new_event_loop()
    with local.cluster(nodes=3, memory="256MiB") as cluster:
        settings: dict[str, Any] = {
            "SimpleStorage": {"num_data_storage_units": 2},
            "Leasehold": {"addresses": cluster.addresses},
        }
        for kind in args.backends * args.runs:
            with offline.ray_instance():
                backend = {"storage_backend": kind, kind: settings[kind]}
                tq.init(OmegaConf.create({"backend": backend}))
                step(samples, defaultdict(list), loop)
                for _ in range(args.steps):
                    step(samples, times[kind], loop)
                tq.close()
    timing.print_heading("Backend", *times[args.backends[0]])
    for kind, own in times.items():
        medians = [map(statistics.median, zip(*each, strict=True)) for each in own.values()]
        timing.print_row(kind, *(f"{1e3 * wall:,.0f} ({1e3 * cpu:,.0f})" for wall, cpu in medians))


if __name__ == "__main__":
    main()
