"""Relays eight times a node's memory through it, with the installed package and command alone."""

from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import leasehold
from leasehold import local, tensors

ROLLOUTS, TOKENS = 512, 1 << 15


def write(client: leasehold.Client) -> None:
    for i in range(ROLLOUTS):
        tensors.put(client, f"rollout/{i}", np.arange(TOKENS) + i, reads=1, wait=30)


def relay(client: leasehold.Client) -> None:
    with ThreadPoolExecutor() as pool:
        writer = pool.submit(write, client)
        for i in range(ROLLOUTS):
            rollout = tensors.get(client, f"rollout/{i}", wait=30)
            assert np.array_equal(rollout, np.arange(TOKENS) + i)
        writer.result()


package = Path(leasehold.__file__).parent
assert package.is_relative_to(Path.cwd())
assert all((package / name).exists() for name in ("py.typed", "_native.pyi"))
with local.node("16MiB") as node:
    relay(leasehold.Client(node.addresses, transport="shm"))
    relay(leasehold.Client(node.addresses, transport="tcp"))
