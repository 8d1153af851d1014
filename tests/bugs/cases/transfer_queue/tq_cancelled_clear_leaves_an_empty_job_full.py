"""After one cancelled clear, a TransferQueue job with no samples is `Full`, with no fault.

A step fills 60% of the node. Its clear is cancelled, and then repeated, which returns. The next
step's put waits 40 s, longer than the ledger's 30 s for a removal. --control cancels nothing.
"""

from . import _tq  # isort: skip

import asyncio

import torch
import transfer_queue as tq
from tensordict import TensorDict

import leasehold
from tests.bugs import rig

KEYS = [str(number) for number in range(38)]


def put():
    tq.kv_batch_put(KEYS, "train", TensorDict({"x": torch.ones(len(KEYS), 1 << 18)}, [len(KEYS)]))


async def clear_twice(client):
    first = asyncio.ensure_future(client.async_clear_partition("train"))
    await asyncio.sleep(0)
    if not rig.CONTROL:
        first.cancel()
    await asyncio.wait([first])
    await client.async_clear_partition("train")


def main():
    node, outcome = rig.Node(64), "returned"
    with _tq.job(node.address, wait=40) as client:
        put()
        asyncio.run(clear_twice(client))
        rows = len([*node.client().scan()])
        try:
            put()
        except leasehold.Full:
            outcome = "was Full"
    return outcome == "returned", f"the clears left {rows} rows, and the next put {outcome}"


rig.run(main)
