"""Rates of each way to publish and to fetch weights, through one node by shared memory.

With --device cuda, the limit is one copy to or from pinned memory. Every result is checked.
"""

import argparse
import collections
import time
from collections.abc import Callable
from typing import Any

import torch

import leasehold
from leasehold import local, weights

MIB = 1 << 20
# The sizes of a layer's tensors.
LAYERS = {"dense": [256 * MIB, 8192], "experts": [3 * MIB] * 24 + [4096]}
WAYS = ["publish", "fetch", "iterator", "stream", "cast"]


def report(name: str, size: int, work: Callable[[], object]) -> None:
    rates = []
    for _ in range(4):
        began = time.perf_counter()
        work()
        rates.append(f"{size / (time.perf_counter() - began) / 1e9:5.1f}")
    print(f"{name:20} GB/s: {rates[0]} at first, then", *rates[1:], flush=True)


def measure_limit(device: str) -> None:
    host = torch.ones(1024 * MIB, dtype=torch.uint8, pin_memory=device != "cpu")
    there = host.to(device, copy=True)
    report("copy to the host", host.nbytes, lambda: host.copy_(there))
    report("copy from the host", host.nbytes, lambda: there.copy_(host))


def measure(client: leasehold.Client, model: str, options: Any) -> None:
    sizes = LAYERS[model] * round(options.gib * 1024 * MIB / sum(LAYERS[model]))
    state = {
        str(number): torch.rand(size // 2, dtype=torch.bfloat16, device=options.device)
        for number, size in enumerate(sizes)
    }
    masters = {name: each.float() for name, each in state.items() if "cast" in options.ways}
    into = {name: torch.zeros_like(each) for name, each in state.items()}

    def stream() -> Any:
        return weights.stream(client, model, device=options.device)

    ways: dict[str, Callable[[], object]] = {
        "publish": lambda: weights.publish(client, model, state, wait=10),
        "fetch": lambda: weights.fetch(client, model, into=into),
        "iterator": lambda: weights.publish(client, model, iter(state.items()), wait=10),
        "stream": lambda: collections.deque(stream(), 0),
        "cast": lambda: weights.publish(client, model, masters, dtype=torch.bfloat16, wait=10),
    }
    for way in options.ways:
        report(f"{model}, {way}", sum(sizes), ways[way])
        torch._foreach_zero_([*into.values()])
        ways["fetch"]()
        got = dict(stream()) if way == "stream" else into
        assert all(torch.equal(got[name], each) for name, each in state.items())
    weights.remove(client, model)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--device", default="cpu")
    parser.add_argument("--gib", type=int, default=2)
    parser.add_argument("--ways", nargs="+", choices=WAYS, default=WAYS)
    options = parser.parse_args()
    measure_limit(options.device)
    with (
        local.node(f"{2 * options.gib + 1}GiB") as node,
        leasehold.Client(node.addresses) as client,
    ):
        for model in LAYERS:
            measure(client, model, options)


if __name__ == "__main__":
    main()
