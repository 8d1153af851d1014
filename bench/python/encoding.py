"""Microseconds to encode and to decode a value, beside pickle. Each is checked to come back."""

import functools
import pickle
import random

import numpy as np

import timing
from leasehold import tensors


def values() -> dict[str, object]:
    tokens = [random.randrange(150_000) for _ in range(4096)]
    return {
        "4,096 tokens as lists": {"tokens": tokens, "logp": [random.random() for _ in tokens]},
        "1,024 top-5 dicts": [{t + j: random.random() for j in range(5)} for t in tokens[:1024]],
        "40 chat messages": [{"role": "user", "content": f"{t} " * 50} for t in tokens[:40]],
        "3 scalars": {"reward": 0.5, "step": 7, "id": "a" * 32},
        "2 small arrays": {"tokens": np.arange(512), "logp": np.ones(512), "reward": 0.5},
    }


def main() -> None:
    args = timing.parser(__doc__).parse_args()
    timing.print_heading("Value", "encode_parts", "pickle.dumps", "decode", "pickle.loads")
    rate = functools.partial(timing.calls_per_second, seconds=args.seconds)
    for name, value in values().items():
        stored = b"".join(tensors.encode_parts(value))
        assert repr(tensors.decode(stored)) == repr(value)
        rivals = {
            "encode": functools.partial(rate, tensors.encode_parts, [value] * 8),
            "dumps": functools.partial(rate, pickle.dumps, [value] * 8),
            "decode": functools.partial(rate, tensors.decode, [stored] * 8),
            "loads": functools.partial(rate, pickle.loads, [pickle.dumps(value)] * 8),
        }
        rates = timing.medians(rivals, args.runs)
        timing.print_row(name, *[f"{1e6 / each:.1f}" for each in rates.values()])


if __name__ == "__main__":
    main()
