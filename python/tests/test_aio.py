import asyncio
import gc
import multiprocessing
import os
import subprocess
import sys
import threading

import numpy as np
import pytest

import leasehold
from leasehold import aio, local, weights
from waiting import until_total


@pytest.fixture
def awaited(node):
    return aio.AsyncClient(node.addresses)


def test_every_blocking_call_has_a_coroutine():
    def names(cls):
        return {name for name in vars(cls) if not name.startswith("_")}

    assert names(leasehold.Client) - names(aio.AsyncClient) == {"scan"}


def test_results_and_errors_reach_the_awaiting_task(awaited):
    async def main():
        async with awaited:
            await awaited.put_many({"a": b"1"}, keep=True)
            assert await awaited.get_many(["a", "b"]) == [b"1", None]
            with await awaited.lease("a") as lease:
                assert await aio.call(lease.read) == b"1"
            with pytest.raises(leasehold.InvalidArgument):
                await awaited.get("k" * 1025)

    asyncio.run(main())


def test_many_waiting_gets_do_not_hold_up_the_puts_that_end_them(awaited):
    keys = [str(i) for i in range(100)]

    async def main():
        gets = asyncio.gather(*[awaited.get(key, wait=100) for key in keys])
        await asyncio.to_thread(until_total, awaited.client, "key_waiters", len(keys))
        await asyncio.gather(*[awaited.put(key, key.encode()) for key in keys])
        return await gets

    assert asyncio.run(main()) == [key.encode() for key in keys]


@pytest.mark.timeout(60)
def test_a_cancelled_call_lets_go_of_its_buffer_and_consumes_nothing_later(awaited, client):
    buffer = bytearray(1)

    async def main():
        get = asyncio.create_task(awaited.get_into("key", buffer, wait=200))
        await asyncio.to_thread(until_total, client, "key_waiters", 1)
        get.cancel()
        with pytest.raises(asyncio.CancelledError):
            await get

    asyncio.run(main())
    buffer.clear()
    client.put("key", b"x", reads=1)
    assert client.get("key") == b"x"
    until_total(client, "objects", 0)


def test_a_lease_granted_to_a_cancelled_call_is_released(client):
    client.put("key", b"x")
    granted, cancelled = threading.Event(), threading.Event()

    def lease_slowly():
        lease = client.lease("key")
        granted.set()
        cancelled.wait()
        return lease

    async def main():
        task = asyncio.create_task(aio.call(lease_slowly))
        await asyncio.to_thread(granted.wait)
        task.cancel()
        cancelled.set()
        with pytest.raises(asyncio.CancelledError) as raised:
            await task
        return raised

    kept_traceback = asyncio.run(main())
    until_total(client, "releases", 1)
    assert kept_traceback.type is asyncio.CancelledError


@pytest.mark.timeout(60)
def test_waiting_for_weights_can_be_awaited_and_timed_out(client):
    async def main():
        with pytest.raises(asyncio.TimeoutError):
            await asyncio.wait_for(aio.call(weights.fetch, client, "policy", wait=200), 0.05)
        fetch = asyncio.create_task(aio.call(weights.fetch, client, "policy", wait=200))
        version = await aio.call(weights.publish, client, "policy", {"w": np.ones(2)})
        assert (await fetch).version == version

    asyncio.run(main())


@pytest.mark.timeout(60)
def test_waits_on_a_daemon_threads_loop_do_not_hold_up_exit(node):
    script = f"""
import asyncio, threading
from leasehold import aio
c = aio.AsyncClient({node.addresses!r})
async def main():
    await asyncio.gather(c.get("a", wait=200), aio.call(c.client.get, "b", wait=200))
threading.Thread(target=asyncio.run, args=[main()], daemon=True).start()
while c.client.stats()[0]["key_waiters"] < 2:
    pass
"""
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, check=False)
    assert (ended.returncode, ended.stderr) == (0, b"")


def test_a_loop_that_outlives_the_main_thread_can_still_call(node, client):
    script = f"""
import asyncio, threading
from leasehold import aio
c = aio.AsyncClient({node.addresses!r})
def late():
    threading.main_thread().join()
    asyncio.run(aio.call(c.client.put, "key", b"late"))
asyncio.run(aio.call(c.client.contains, "key"))
threading.Thread(target=late).start()
"""
    subprocess.run([sys.executable, "-c", script], check=True)
    assert client.get("key") == b"late"


@pytest.mark.parametrize("transport", ["shm", "tcp"])
def test_1024_waits_need_few_threads_and_fit_1024_descriptors(transport):
    script = """
import asyncio, os, resource, sys
from leasehold import aio
resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
c = aio.AsyncClient(sys.argv[1], transport=sys.argv[2])
keys = [str(i) for i in range(1024)]
async def main():
    threads = len(os.listdir("/proc/self/task"))
    gets = asyncio.gather(*[c.get(key, wait=200) for key in keys])
    while sum(node["key_waiters"] for node in await c.stats()) < len(keys):
        assert not gets.done(), gets
    assert len(os.listdir("/proc/self/task")) < threads + 8
    assert len(os.listdir("/proc/self/fd")) < 100
    await asyncio.gather(*[c.put(key, key.encode() * 4000, reads=1) for key in keys])
    assert await gets == [key.encode() * 4000 for key in keys]
asyncio.run(main())
"""
    with local.cluster(nodes=3, memory="64MiB", threads=1) as cluster:
        subprocess.run([sys.executable, "-c", script, cluster.addresses, transport], check=True)


def test_an_allocator_runs_on_the_loop_and_its_error_ends_the_call(awaited):
    def allocate(size):
        assert asyncio.get_running_loop()
        if size > 1:
            raise MemoryError(size)
        return bytearray(size)

    async def main():
        await awaited.put_many({"short": b"1", "long": b"22"}, reads=1)
        with pytest.raises(MemoryError):
            await awaited.get_many(["short", "long", "none"], allocate=allocate, wait=200)
        return await awaited.get_many(["short"], allocate=allocate)

    assert asyncio.run(main()) == [bytearray(b"1")]


def test_a_cancelled_put_leaves_the_queue_for_room(awaited, client):
    client.put("filler", bytes(48 << 20), keep=True)

    async def main():
        put = asyncio.create_task(awaited.put("key", bytes(32 << 20), wait=200))
        await asyncio.to_thread(until_total, client, "room_waiters", 1)
        other = asyncio.create_task(awaited.get("other", wait=200))
        await asyncio.to_thread(until_total, client, "key_waiters", 1)
        put.cancel()
        await asyncio.to_thread(until_total, client, "room_waiters", 0)
        await awaited.put("other", b"x")
        return await other

    assert asyncio.run(main()) == b"x"


def test_a_loop_that_is_closed_under_a_call_gives_its_read_back(awaited, client):
    loop = asyncio.new_event_loop()
    loop.set_exception_handler(lambda *_: None)
    loop.create_task(awaited.get("key", wait=200))  # noqa: RUF006
    loop.run_until_complete(asyncio.to_thread(until_total, client, "key_waiters", 1))
    client.put("key", b"x", reads=1)
    until_total(client, "grants", 1)
    loop.close()
    gc.collect()
    until_total(client, "leased_bytes", 0)
    assert client.get("key") == b"x"


def test_closing_lets_running_calls_finish(awaited, client):
    async def main():
        get = asyncio.create_task(awaited.get("key", wait=200))
        await asyncio.to_thread(until_total, client, "key_waiters", 1)
        await awaited.close()
        with pytest.raises(leasehold.InvalidArgument, match="closed"):
            await awaited.get("key")
        client.put("key", b"x")
        return await get

    assert asyncio.run(main()) == b"x"


def test_one_client_serves_many_loops_and_a_forked_child(awaited):
    async def relay(key):
        await awaited.put(key, key.encode(), reads=1)
        assert await awaited.get(key) == key.encode()
        assert await awaited.get(key) is None

    asyncio.run(relay("first"))
    descriptors = len(os.listdir("/proc/self/fd"))
    for i in range(50):
        asyncio.run(relay(str(i)))
    assert len(os.listdir("/proc/self/fd")) < descriptors + 10
    child = multiprocessing.get_context("fork").Process(target=lambda: asyncio.run(relay("child")))
    child.start()
    child.join()
    assert child.exitcode == 0
