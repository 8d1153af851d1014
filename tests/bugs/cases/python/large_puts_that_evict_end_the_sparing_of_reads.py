"""A function under `aio.call` keeps 3,000 `reads=1` values, and waits for one more. Another job
puts large plain values with no `wait`, which only evict: none is refused, and under 1% is kept. The
node counts each as a `room_waiter` while it evicts, so the reads count, and a cancellation loses
them.
--control: the other job puts as many bytes in values of 1 MiB.
"""

import asyncio
import contextlib
import itertools
import threading

from leasehold import aio
from tests.bugs import rig

node = rig.Node(256, **rig.FEW_THREADS)
client, keys = node.client(), [f"rollout/{i}" for i in range(3000)]
client.put_many(dict.fromkeys(keys, bytes(100)), reads=1)


def other_job(own):
    data = bytes((1 if rig.CONTROL else 32) * rig.MiB)
    for turn in itertools.count():
        rig.fill(own, (f"small/{turn}/{i}" for i in range(16000)), bytes(2 * rig.KiB))
        for i in range(32 * rig.MiB // len(data)):
            own.put(f"large/{turn}/{i}", data)


def gather():
    values = [client.get(key) for key in keys]
    return [*values, client.get("last", wait=60)]


async def main():
    with contextlib.suppress(asyncio.TimeoutError):
        await asyncio.wait_for(aio.call(gather), 15)
    await asyncio.sleep(1)


for _ in range(3):
    threading.Thread(target=other_job, args=(node.client(),), daemon=True).start()
asyncio.run(main())
lost = node.client().contains_many(keys).count(False)
rig.verdict(lost, f"{lost} of {len(keys)} lost; {node.stats()['puts_refused']} puts refused")
