"""Times the weights of a mixture of experts through one local node, beside a plain copy."""

import argparse
import statistics
import time
from collections import defaultdict
from collections.abc import Callable
from typing import Any

import torch

import leasehold
from leasehold import local, weights


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--tensors", type=int, default=18_432)
    parser.add_argument("--elements", type=int, default=4096, help="of bf16, in each")
    parser.add_argument("--every", type=int, default=1, help="one element in so many changes")
    parser.add_argument("--deltas", type=int, default=0)
    parser.add_argument("--steps", type=int, default=8)
    parser.add_argument("--polls", type=int, default=3, help="in a row, at each step")
    parser.add_argument("--memory", help="of the node; three times the model's by default")
    options = parser.parse_args()
    model = torch.randn(options.tensors, options.elements, dtype=torch.bfloat16)
    state = {f"experts.{i}.weight": row for i, row in enumerate(model)}
    own = {key: torch.zeros_like(each) for key, each in state.items()}
    deltas = {"deltas": options.deltas} if options.deltas else {}
    times: dict[str, list[float]] = defaultdict(list)

    def timed(what: str, call: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        began = time.perf_counter()
        result = call(*args, **kwargs)
        times[what].append(1000 * (time.perf_counter() - began))
        return result

    memory = options.memory or f"{3 * model.nbytes}B"
    with local.node(memory) as node, leasehold.Client(node.addresses) as client:
        version = 0
        for step in range(options.steps):
            count = model.numel() // options.every
            places = torch.randint(model.numel(), [count]) if options.every > 1 else ...
            model.view(torch.int16).view(-1)[places] += 1
            timed("publish", weights.publish, client, "w", state, step=step, **deltas)
            version, _ = timed("fetch", weights.fetch, client, "w", into=own, newer_than=version)
            assert all(own[k].view(torch.int16).equal(state[k].view(torch.int16)) for k in state)
            for _ in range(options.polls):
                assert not timed("poll", weights.fetch, client, "w", into=own, newer_than=version)
            timed("copy", lambda: [own[key].copy_(each) for key, each in state.items()])
    for what, (first, *later) in times.items():
        spread = f"{min(later):.3f} to {max(later):.3f}"
        print(f"{what}: {statistics.median(later):.3f} ms ({spread}); the first took {first:.1f}")


if __name__ == "__main__":
    main()
