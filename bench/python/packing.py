"""What `pack=` saves and costs: bytes, and microseconds for a value, on one local node.

The rollouts have verl's fields, with ids drawn evenly from 151,936 unless --sampled gives real
ones. Any store would gain as much from this packing, so no comparison with one uses it.
"""

import asyncio
import functools
import pickle
import time
from pathlib import Path
from typing import Any

import numpy as np
import torch

import leasehold
import timing
from leasehold import aio, local, tensors

PACKS: Any = ("none", "ints", "lz4")
VOCABULARY = 151_936
NOISE = np.random.default_rng(1)


def drawn(prompt: int, answer: int) -> tuple[Any, Any, Any]:
    ids = NOISE.integers(VOCABULARY, size=prompt + answer)
    return ids[:prompt], ids[prompt:], NOISE.random(answer, np.float32)


def in_verls_layout(sample: Any, prompt_room: int = 0, answer_room: int = 0) -> dict[str, Any]:
    prompt, answer, log_probs = sample
    left, right = max(prompt_room - len(prompt), 0), max(answer_room - len(answer), 0)
    ids = np.pad(np.concatenate([prompt, answer]), (left, right), constant_values=VOCABULARY - 1)
    mask = np.pad(np.ones(len(prompt) + len(answer), np.int64), (left, right))
    start = left + len(prompt)
    fields = {
        "prompts": ids[:start],
        "responses": ids[start:],
        "input_ids": ids,
        "attention_mask": mask,
        "position_ids": np.maximum(mask.cumsum() - 1, 0),
        "response_mask": mask[start:],
        "log_probs": np.pad(log_probs, (0, right)),
    }
    return {name: torch.from_numpy(array) for name, array in fields.items()}


def shapes(samples: list[Any]) -> dict[str, list[Any]]:
    return {
        "32 ids": [{"ids": drawn(0, 32)[1], "reward": 0.5}],
        "256 ids": [{"ids": drawn(0, 256)[1], "reward": 0.5}],
        "Rollouts": [*map(in_verls_layout, samples)],
        "Rollouts, padded": [in_verls_layout(each, 512, 1024) for each in samples],
        "Rollouts of 32,768 tokens": [in_verls_layout(drawn(2048, 30_720)) for _ in range(8)],
        "Routing ids, int32": [NOISE.integers(128, size=(32_768, 48, 8), dtype=np.int32)],
        "Random int64": [NOISE.integers(1 << 62, size=1 << 20)],
        "Random floats": [NOISE.random(1 << 20)],
    }


def relay(client: leasehold.Client, pack: Any, value: Any) -> Any:
    tensors.put(client, "key", value, pack=pack)
    return tensors.get(client, "key")


async def awaited_rate(client: Any, pack: Any, values: Any, seconds: float) -> float:
    start, count = time.perf_counter(), 0
    while (elapsed := time.perf_counter() - start) < seconds:
        for value in values:
            await client.put("key", tensors.encode_parts(value, pack=pack))
            await client.get_many(["key"], allocate=bytearray, decode=tensors.decode)
        count += len(values)
    return count / elapsed


def stored(value: Any, pack: Any) -> bytearray:
    return bytearray().join(tensors.encode_parts(value, pack=pack))


def compare(name: str, values: list[Any], addresses: str, args: Any) -> None:
    rate = functools.partial(timing.calls_per_second, seconds=args.seconds)
    near, far = (leasehold.Client(addresses, transport=each) for each in ("shm", "tcp"))
    loop, awaited = asyncio.new_event_loop(), aio.AsyncClient(addresses)

    def await_rate(pack: Any) -> float:
        return loop.run_until_complete(awaited_rate(awaited, pack, values, args.seconds))

    rivals: dict[str, Any] = {}
    for pack in PACKS:
        assert all(stored(relay(far, pack, v), "none") == stored(v, "none") for v in values)
        calls: dict[str, Any] = {
            "encode": (functools.partial(tensors.encode_parts, pack=pack), values),
            "decode": (tensors.decode, [stored(value, pack) for value in values]),
            "shm": (functools.partial(relay, near, pack), values),
            "tcp": (functools.partial(relay, far, pack), values),
        }
        rivals |= {f"{pack} {what}": functools.partial(rate, *call) for what, call in calls.items()}
        rivals[f"{pack} asyncio"] = functools.partial(await_rate, pack)
    rates = timing.medians(rivals, args.runs)
    for pack in PACKS:
        size = sum(len(stored(value, pack)) for value in values) // len(values)
        times = [f"{1e6 / each:,.0f}" for what, each in rates.items() if what.startswith(pack)]
        timing.print_row(name, pack, f"{size:,}", *times)
    loop.run_until_complete(awaited.close())


def main() -> None:
    options = timing.parser(__doc__)
    options.add_argument("--sampled", type=Path, help="a pickled list of (prompt, answer, logp)")
    args = options.parse_args()
    samples = [drawn(*NOISE.integers([80, 100], [300, 700])) for _ in range(32)]
    if args.sampled:
        samples = pickle.loads(args.sampled.read_bytes())
    relays = [f"Put and get, {how}" for how in ("shared memory", "TCP", "asyncio")]
    timing.print_heading("Value", "pack", "Bytes", "Encode", "Decode", *relays)
    with local.node("512MiB") as node:
        for name, values in shapes(samples).items():
            compare(name, values, node.addresses, args)


if __name__ == "__main__":
    main()
