"""Batch calls from Python beside the same calls from C++: one client, one batch in flight."""

import functools
import itertools
import subprocess
from collections.abc import Callable
from typing import Any

import leasehold
import timing
from leasehold import local

BATCH = 64
WORKING_SET = 64 << 20


def from_python(
    client: leasehold.Client, call: str, size: int, count: int, seconds: float
) -> float:
    batches = [
        {f"key/{first + i}": b"x" * size for i in range(BATCH)}
        for first in range(0, count * BATCH, BATCH)
    ]
    client.put_many(item for batch in batches for item in batch.items())
    buffers = [bytearray(size) for _ in range(BATCH)]
    calls: dict[str, Callable[[Any], Any]] = {
        "put_many": client.put_many,
        "get_many": client.get_many,
        "get_many_into": lambda keys: client.get_many_into(keys, buffers),
    }
    inputs = batches if call == "put_many" else [[*batch] for batch in batches]
    rate = BATCH * timing.calls_per_second(calls[call], inputs, seconds)
    assert all(client.get_many(batch) == [*batch.values()] for batch in batches)
    return rate


def from_cpp(*command: object) -> float:
    return float(subprocess.check_output([str(word) for word in command]))


def main() -> None:
    options = timing.parser(__doc__)
    options.add_argument("native", help="the program built by the CMake target native_batches")
    args = options.parse_args()
    timing.print_heading("Transport", "Call", "Bytes", "Python k/s", "C++ k/s", "Share")
    calls = ["put_many", "get_many", "get_many_into"]
    with local.node("1GiB") as node:
        for transport, call, size in itertools.product(["shm", "tcp"], calls, args.sizes):
            client = leasehold.Client(node.addresses, transport=transport)
            count = max(1, min(64, WORKING_SET // (BATCH * size)))
            shape = (node.addresses, transport, call, size, BATCH, count, args.seconds)
            rivals = {
                "python": functools.partial(from_python, client, call, size, count, args.seconds),
                "cpp": functools.partial(from_cpp, args.native, *shape),
            }
            python, cpp = timing.medians(rivals, args.runs).values()
            rates = [f"{rate / 1000:.1f}" for rate in (python, cpp)]
            timing.print_row(transport, call, size, *rates, f"{python / cpp:.0%}")


if __name__ == "__main__":
    main()
