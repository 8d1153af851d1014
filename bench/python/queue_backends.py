"""TransferQueue with Leasehold beside its built-in SimpleStorage, in milliseconds for a batch.

Each step puts a batch, asks for its metadata, gets it and clears it, through TransferQueue's own
client and controller. Every batch that comes back is compared with what was put.
"""

import argparse
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import torch
import transfer_queue as tq
from omegaconf import OmegaConf
from tensordict import NonTensorStack, TensorDict

import leasehold.transfer_queue  # noqa: F401 (registers the backend)
import offline
import timing
from leasehold import local


def rollouts(samples: int, longest: int) -> TensorDict:
    """The columns of a language-model rollout, with sequences of uneven length."""
    lengths = torch.randint(longest // 8, longest, (samples,)).tolist()

    def jagged(make: Callable[[int], torch.Tensor]) -> torch.Tensor:
        return torch.nested.as_nested_tensor([make(n) for n in lengths], layout=torch.jagged)

    columns = {
        "input_ids": jagged(lambda n: torch.randint(150_000, (n,))),
        "response_mask": jagged(lambda n: torch.randint(2, (n,))),
        "log_probs": jagged(torch.randn),
        "advantages": jagged(torch.randn),
        "reward": torch.randn(samples),
        "uid": NonTensorStack(*[f"prompt-{i}" for i in range(samples)]),
    }
    return TensorDict(columns, batch_size=samples)


def dense(samples: int, width: int) -> TensorDict:
    return TensorDict({name: torch.randn(samples, width) for name in "abcd"}, batch_size=samples)


def check(found: TensorDict, data: TensorDict) -> None:
    for field, column in data.items():
        if isinstance(column, NonTensorStack):
            assert found[field].tolist() == column.tolist()
        else:
            flat = [c.values() if c.is_nested else c.flatten() for c in (found[field], column)]
            assert torch.equal(*flat)


def step(data: TensorDict) -> list[float]:
    """Seconds for the put, the get, and the whole step."""
    queue = tq.get_client()
    start = time.perf_counter()
    queue.put(data, partition_id="train")
    stored = time.perf_counter()
    meta = queue.get_meta([*data.keys()], len(data), "train", task_name="train")
    known = time.perf_counter()
    found = queue.get_data(meta)
    read = time.perf_counter()
    queue.clear_samples(meta)
    end = time.perf_counter()
    check(found, data)
    return [stored - start, read - known, end - start]


def measure(backend: dict[str, Any], batches: dict[str, TensorDict], steps: int) -> dict[str, Any]:
    with offline.ray_instance():
        tq.init(OmegaConf.create({"backend": backend}))
        times = {name: [step(data) for _ in range(steps + 1)][1:] for name, data in batches.items()}
        tq.close()
    return times


def main() -> None:
    options = argparse.ArgumentParser(description=__doc__)
    options.add_argument("--runs", type=int, default=3)
    options.add_argument("--steps", type=int, default=5, help="in each run")
    options.add_argument("--storage-units", type=int, default=2, help="of SimpleStorage")
    args = options.parse_args()
    offline.restart_isolated()
    batches = {
        "32 rollouts of up to 2,048 tokens": rollouts(32, 2048),
        "1,024 rollouts of up to 8,192 tokens": rollouts(1024, 8192),
        "1,024 samples, 4 dense fields of 4 KiB": dense(1024, 1024),
        "128 samples, 4 dense fields of 1 MiB": dense(128, 1 << 18),
    }
    times: dict[tuple[str, str], list[list[float]]] = defaultdict(list)
    with local.node("2GiB") as node:
        backends: dict[str, Any] = {
            "SimpleStorage": {"num_data_storage_units": args.storage_units},
            "Leasehold": {"addresses": node.addresses},
            "Leasehold TCP": {"addresses": node.addresses, "transport": "tcp"},
        }
        for _ in range(args.runs):
            for label, settings in backends.items():
                kind = label.split()[0]
                backend = {"storage_backend": kind, kind: settings}
                for name, steps in measure(backend, batches, args.steps).items():
                    times[name, label] += steps
    timing.print_heading("Batch", "Backend", "put", "get", "Whole step", "Speed-up")
    for name in batches:
        built_in = statistics.median(whole for *_, whole in times[name, "SimpleStorage"])
        for label in backends:
            medians = [statistics.median(part) for part in zip(*times[name, label], strict=True)]
            cells = [f"{1000 * seconds:.1f}" for seconds in medians]
            timing.print_row(name, label, *cells, f"{built_in / medians[-1]:.1f}x")


if __name__ == "__main__":
    main()
