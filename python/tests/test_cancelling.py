"""Cancelling one of an AsyncClient's calls touches no other."""

import asyncio
import concurrent.futures
import contextlib
import functools
import os
import random
import socket
import threading

import pytest

import leasehold
from leasehold import aio
from waiting import total, until, until_total

MIB = 1 << 20


class Relay:
    """Passes connections on to a node. It leaves number `ignored` waiting."""

    def __init__(self, node, ignored=None):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.address = f"127.0.0.1:{self.listener.getsockname()[1]}"
        self.accepted = []
        self.held = {}  # A barrier for each socket whose bytes wait for it.
        host, port = node.addresses.split(":")
        threading.Thread(target=self.serve, args=[(host, int(port)), ignored], daemon=True).start()

    def serve(self, node, ignored):
        while True:
            near = self.listener.accept()[0]
            self.accepted.append(near)
            far = socket.socket()
            if len(self.accepted) != ignored and far.connect_ex(node) == 0:
                for ends in [(near, far), (far, near)]:
                    threading.Thread(target=self.copy, args=ends, daemon=True).start()

    def copy(self, source, target):
        with contextlib.suppress(OSError):
            while data := source.recv(MIB):
                if barrier := self.held.get(source):
                    barrier.wait()
                target.sendall(data)
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_RDWR)


@pytest.fixture(params=["shm", "tcp"])
def awaited(node, request):
    return aio.AsyncClient(node.addresses, transport=request.param)


async def cancel(*tasks):
    for task in tasks:
        task.cancel()
    await asyncio.gather(*tasks, return_exceptions=True)


async def start_waiting(coroutine, client, waiters, count):
    task = asyncio.ensure_future(coroutine)
    await asyncio.to_thread(until_total, client, waiters, count)
    return task


def test_cancelled_fetches_fail_no_read_under_a_live_lease(node, client):
    awaited, value = aio.AsyncClient(node.addresses, transport="tcp"), os.urandom(MIB)
    client.put("key", value)
    delays = random.Random(1)

    async def read(lease):
        for _ in range(40):
            buffer = bytearray(MIB)
            await awaited.read_many([lease], [buffer])
            assert buffer == value

    async def give_up(reads):
        while not reads.done():
            with contextlib.suppress(asyncio.TimeoutError):
                await asyncio.wait_for(awaited.get("key"), delays.uniform(0.001, 0.02))

    async def main():
        reads = asyncio.gather(*map(read, await awaited.lease_many(["key"] * 16)))
        await asyncio.gather(reads, *[give_up(reads) for _ in range(32)])

    asyncio.run(main())


def test_a_waiting_put_keeps_its_place_when_another_is_cancelled(awaited, client):
    value = bytes(40 * MIB)
    client.put("filler", value, keep=True)

    def put(key):
        return awaited.put(key, value, keep=True, wait=100)

    async def main():
        first = await start_waiting(put("first"), client, "room_waiters", 1)
        rival = aio.call(client.put, "rival", value, keep=True, wait=100)
        rival = await start_waiting(rival, client, "room_waiters", 2)
        await cancel(await start_waiting(put("doomed"), client, "room_waiters", 3))
        await asyncio.to_thread(until_total, client, "room_waiters", 2)
        await awaited.remove("filler")
        done, _ = await asyncio.wait([first, rival], return_when=asyncio.FIRST_COMPLETED)
        await cancel(first, rival)
        assert done == {first}

    asyncio.run(main())


@pytest.mark.parametrize("size", [10, MIB, 3 * MIB])
def test_puts_that_are_cancelled_on_their_way_break_no_shared_connection(node, client, size):
    relay = Relay(node)
    awaited = aio.AsyncClient(relay.address, transport="tcp")
    client.put("filler", bytes(36 * MIB), keep=True)
    value = os.urandom(size)

    async def main():
        await awaited.put("doomed", value)
        waiting = awaited.put("waiting", bytes(30 * MIB), wait=100)
        waiting = await start_waiting(waiting, client, "room_waiters", 1)
        shared = relay.accepted[-1]
        for delay in range(20):
            puts = [asyncio.create_task(awaited.put("doomed", value)) for _ in range(4)]
            await asyncio.sleep(delay / 10_000)
            await cancel(*puts)
        await awaited.remove("filler")
        await waiting
        assert await awaited.get("doomed") == value
        shared.send(b"")  # It raises if the relay has seen the connection end.

    asyncio.run(main())


@pytest.mark.parametrize("later", ["put", "remove", "remove_prefix"])
def test_a_cancelled_put_does_not_land_on_a_later_write(node, client, later):
    relay = Relay(node)
    awaited, held = aio.AsyncClient(relay.address, transport="tcp"), threading.Barrier(2)

    async def main():
        await awaited.put("other" if later == "remove_prefix" else "key", b"first")
        relay.held = {relay.accepted[0]: held}
        doomed = asyncio.create_task(awaited.put("key", b"cancelled"))
        await asyncio.to_thread(until, lambda: held.n_waiting)
        # A thread's call takes another connection, since the tasks have this one.
        idle = asyncio.create_task(awaited.put("after", b"x"))
        await asyncio.sleep(0.05)
        await cancel(doomed)
        getattr(awaited.client, later)("key", *([b"later"] if later == "put" else []))
        relay.held = {}
        held.wait()
        await idle

    asyncio.run(main())
    assert client.get("key") == (b"later" if later == "put" else None)


WRITES = {
    "put": lambda c: aio.call(c.client.put, "key", b"cancelled"),
    "remove": lambda c: aio.call(c.client.remove, "key"),
    "remove_prefix": lambda c: aio.call(c.client.remove_prefix, "k"),
    "put in its own loop": lambda c: aio.call(lambda: asyncio.run(c.put("key", b"cancelled"))),
    "awaited remove": lambda c: c.remove("key"),
    "awaited remove_prefix": lambda c: c.remove_prefix("k"),
}


@pytest.mark.parametrize("name", WRITES)
def test_no_write_lands_on_a_put_that_follows_its_cancel_at_once(awaited, name):
    async def main():
        for turn in range(100):
            await awaited.put("key", b"first")
            doomed = asyncio.create_task(WRITES[name](awaited))
            await asyncio.sleep(0)
            for _ in range(turn % 10):
                awaited.client.contains("key")
            doomed.cancel()
            awaited.client.put("key", b"later")
            await asyncio.wait([doomed])
            assert await awaited.get("key") == b"later"

    asyncio.run(main())


async def in_gather(write):
    return await asyncio.wait_for(asyncio.gather(write), 60)


WRAPPERS = {
    "wait_for": lambda write: asyncio.wait_for(write, 60),
    "two of them": lambda write: asyncio.wait_for(asyncio.wait_for(write, 60), 60),
    "gather": in_gather,
}


@pytest.mark.parametrize("in_thread", [False, True])
@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_cancel_reaches_a_put_at_once_through_wait_for(awaited, client, wrapper, in_thread):
    client.put("filler", bytes(total(client, "free_bytes") - MIB // 2), keep=True)

    async def main():
        put = functools.partial(aio.call, awaited.client.put) if in_thread else awaited.put
        wrapped = WRAPPERS[wrapper](put("key", bytes(MIB), wait=50))
        doomed = await start_waiting(wrapped, client, "room_waiters", 1)
        doomed.cancel()
        awaited.client.put("key", b"later")
        until_total(client, "room_waiters", 0)  # The loop has had no turn.
        client.remove("filler")
        await asyncio.wait([doomed])
        assert doomed.cancelled()

    asyncio.run(main())
    assert client.get("key") == b"later"


async def in_a_coroutine(write):
    async def wait():
        await write

    await asyncio.wait_for(wait(), 60)


@pytest.mark.parametrize("in_thread", [False, True])
@pytest.mark.parametrize("wrap", [*WRAPPERS.values(), in_a_coroutine], ids=[*WRAPPERS, "coroutine"])
@pytest.mark.parametrize("loop", ["asyncio", "uvloop"])
def test_so_it_does_if_the_put_began_before_the_wait_for(awaited, client, wrap, in_thread, loop):
    run = pytest.importorskip(loop).run
    client.put("filler", bytes(total(client, "free_bytes") - MIB // 2), keep=True)

    async def main():
        put = functools.partial(aio.call, awaited.client.put) if in_thread else awaited.put
        write = await start_waiting(put("key", bytes(MIB), wait=50), client, "room_waiters", 1)
        doomed = asyncio.create_task(wrap(write))
        for _ in range(4):  # Each task on the way takes a turn to begin.
            await asyncio.sleep(0)
        doomed.cancel()
        awaited.client.put("key", b"later")
        until_total(client, "room_waiters", 0)  # The loop has had no turn.
        client.remove("filler")
        await asyncio.wait([doomed, write])
        assert doomed.cancelled()

    run(main())
    assert client.get("key") == b"later"


@pytest.mark.parametrize("nested", [False, True])
def test_a_cancel_stops_what_the_function_awaits_in_its_own_loop(awaited, client, nested):
    client.put("filler", bytes(total(client, "free_bytes") - MIB // 2), keep=True)
    client.put("scratch", b"x")

    async def put_and_clean_up():
        try:
            if nested:
                await aio.call(awaited.client.put, "key", bytes(MIB), wait=20)
            else:
                await awaited.put("key", bytes(MIB), wait=20)
        except concurrent.futures.CancelledError:
            await awaited.remove("scratch")
            raise

    async def main():
        function = aio.call(lambda: asyncio.run(put_and_clean_up()))
        doomed = await start_waiting(function, client, "room_waiters", 1)
        doomed.cancel()
        await awaited.put("key", b"later")
        await awaited.remove("filler")
        await asyncio.wait([doomed])

    asyncio.run(main())
    assert client.get_many(["key", "scratch"]) == [b"later", None]


def test_a_cancelled_put_gives_up_its_part_of_a_limit(node, awaited, client):
    async def main():
        queue = awaited.queue("work", limit=MIB)
        await queue.put(b"x")
        await (await queue.take()).done()
        client.put("filler", bytes(total(client, "free_bytes") - MIB // 2), keep=True)
        await cancel(
            await start_waiting(queue.put(bytes(MIB), wait=100), client, "room_waiters", 1)
        )
        await awaited.remove("filler")
        await queue.put(bytes(MIB), wait=2)

    asyncio.run(main())


def test_a_busy_client_gives_up_a_dial_that_is_never_greeted(node):
    relay = Relay(node, ignored=2)
    awaited = aio.AsyncClient(relay.address, transport="tcp", timeout=5)
    awaited.client.contains("key")
    relay.accepted[0].shutdown(socket.SHUT_RDWR)

    async def call(delay):
        await asyncio.sleep(delay)
        while True:
            with contextlib.suppress(leasehold.Unavailable):
                return await awaited.contains("key")

    async def main():
        await asyncio.wait_for(asyncio.gather(*[call(i / 50) for i in range(50)]), 30)

    asyncio.run(main())
