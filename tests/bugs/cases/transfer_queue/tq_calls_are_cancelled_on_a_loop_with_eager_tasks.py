"""A sampler's event loop has `asyncio.eager_task_factory`, of Python 3.12 and later. The backend
makes the task that sends a message before it adds the call to it, so the task runs at once, finds
nothing to send, and cancels the call. Every put raises CancelledError, though nobody cancelled it.
On 3.11 a small factory here starts tasks in the same way. --control has ordinary tasks.
"""

import asyncio
import collections.abc
import contextvars

from . import _tq

# isort: split
import torch
import transfer_queue as tq

from tests.bugs import rig


class Begun(collections.abc.Coroutine):
    """A coroutine that has run to its first suspension."""

    def __init__(self, rest, awaited):
        self.rest, self.first = rest, [awaited]

    def send(self, value):
        return self.first.pop() if self.first else self.rest.send(value)

    def throw(self, *error):
        return self.rest.throw(*error)

    def __await__(self):
        raise NotImplementedError


def eagerly(loop, coroutine, context=None):
    context = context or contextvars.copy_context()
    try:
        awaited = context.run(coroutine.send, None)
    except StopIteration as end:
        (result := loop.create_future()).set_result(end.value)
        return result
    return asyncio.Task(Begun(coroutine, awaited), loop=loop, context=context)


async def sample():
    if not rig.CONTROL:
        asyncio.get_running_loop().set_task_factory(getattr(asyncio, "eager_task_factory", eagerly))
    failures = []
    for number in range(4):
        try:
            await tq.async_kv_put(f"s{number}", "train", {"tokens": torch.arange(9)})
            await tq.async_kv_batch_get([f"s{number}"], "train")
        except (Exception, asyncio.CancelledError) as error:
            failures.append(type(error).__name__)
    asyncio.get_running_loop().set_task_factory(None)
    return failures


with _tq.job(rig.Node(64, **rig.FEW_THREADS).address):
    failures = asyncio.run(sample())
rig.verdict(
    failures, f"{len(failures)} of 4 samples could not be put and read {sorted({*failures})}"
)
