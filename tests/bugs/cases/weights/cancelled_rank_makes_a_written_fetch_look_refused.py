"""Two ranks fetch together, and one's `aio.call` is cancelled while it fills its tensors. Looks for
the other raising InvalidArgument, which says that nothing was written, with its tensors changed.
--control cancels nothing.
"""

import asyncio
import contextlib

import torch
import torch.distributed as dist

import leasehold
from leasehold import aio, weights
from tests.bugs import rig


def state(value, dtype):
    return {f"w{i}": torch.full((4 << 20,), value, dtype=dtype) for i in range(32)}


async def fetch(c, own, cancels):
    task = asyncio.create_task(aio.call(weights.fetch, c, "p", into=own, group=dist.group.WORLD))
    while cancels and not task.done() and not own["w0"][0]:
        await asyncio.sleep(0.001)
    if cancels:
        task.cancel()  # As a timeout, or the end of a request, would.
    with contextlib.suppress(asyncio.CancelledError):
        return "returned" if await task else "gave None"
    return "cancelled"


def rank(number, address, store):
    dist.init_process_group("gloo", f"file://{store}/ranks", rank=int(number), world_size=2)
    own = state(0, torch.float32)
    try:
        outcome = asyncio.run(
            fetch(
                leasehold.Client(address, transport="tcp"), own, number == "1" and not rig.CONTROL
            )
        )
    except leasehold.Error as error:
        outcome = type(error).__name__
    rig.say(outcome, sum(bool(each[0]) for each in own.values()))
    dist.barrier()


def main():
    node, store = rig.Node(512), rig.folder()
    weights.publish(node.client(), "p", state(1, torch.bfloat16))
    ranks = [rig.role("rank", i, node.address, store) for i in range(2)]
    said = [rig.hear(each, 90).split() for each in ranks]
    if not rig.CONTROL and said[1][1] == "32":
        rig.missed_moment(f"the rank had filled all: {said}")
    is_wrong = any(outcome == "InvalidArgument" and int(written) for outcome, written in said)
    return not is_wrong, f"each rank's outcome, and its changed tensors of 32: {said}"


rig.run(main, {"rank": rank})
