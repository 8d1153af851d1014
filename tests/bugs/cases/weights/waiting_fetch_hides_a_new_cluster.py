"""A cluster is founded anew, and the first call of a client to meet it is one whose error the
program never sees. So its next get misses, and nothing says why. --control: the old cluster starts
again.
"""

import asyncio
import contextlib
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

import leasehold
from leasehold import _native, aio, weights
from tests.bugs import rig


def tells(call: Callable[[], object]) -> bool:
    try:
        call()
    except leasehold.Unavailable as error:
        return "a new cluster has taken" in str(error)
    return False


def times_told(client: leasehold.Client) -> int:
    return sum(tells(lambda: client.get("key")) for _ in range(3))


async def cancel_once_it_has_failed(client: leasehold.Client) -> None:
    ended = threading.Event()

    def work() -> None:
        try:
            client.get("key")
        finally:
            ended.set()

    task = asyncio.create_task(aio.call(work))
    await asyncio.sleep(0)
    ended.wait()
    task.cancel()
    with contextlib.suppress(asyncio.CancelledError):
        await task


k = rig.Cluster(3, 32, **rig.LEAN)
k.c.put("key", b"x", keep=True)
version = weights.publish(k.c, "policy", b"old")
sampler, trainer, worker, awaiter = clients = [k.client(timeout=60) for _ in range(4)]
assert all(each.contains("key") for each in clients)

with ThreadPoolExecutor() as pool:
    fetch = pool.submit(
        tells, lambda: weights.fetch(sampler, "policy", newer_than=version, wait=300)
    )
    with _native.Draft.begin(trainer, "unfinished", [(1, "host")], b"", None, 0, 0):
        for node in k.nodes:
            node.kill() if rig.CONTROL else node.lose()
        k.etcd.empty()
        rig.init(etcd=k.etcd.url).wait(60)
        for node in [node.start(wait=False) for node in k.nodes]:
            node.await_ready()
    weights.publish(k.client(timeout=60), "policy", b"new")
    told = {"a waiting fetch": fetch.result() + times_told(sampler)}

if (child := os.fork()) == 0:
    os._exit(times_told(trainer))
told["a forked child"] = os.waitstatus_to_exitcode(os.waitpid(child, 0)[1])
told["a draft's clean-up"] = times_told(trainer)

asyncio.run(cancel_once_it_has_failed(worker))
told["a cancelled aio.call"] = times_told(worker)

pending = awaiter._prepare_contains("key")
pending.start(_native._Mailbox(), 0, False)
rig.until(pending.poll, 120)
pending.discard()
told["a cancelled await"] = times_told(awaiter)

rig.verdict(
    set(told.values()) != {0 if rig.CONTROL else 1}, f"told of a new cluster so often: {told}"
)
