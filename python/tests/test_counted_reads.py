"""A read counts towards `reads` only once its value has been handed to the caller."""

import asyncio
import contextlib
import ctypes
import functools
import inspect
import itertools
import pickle
import random
import signal
import subprocess
import sys
import time

import numpy as np
import pytest

import leasehold
from leasehold import aio, tensors
from waiting import reads_left, until_total

VALUE = np.arange(4)
STORED = b"".join(map(bytes, tensors.encode(VALUE)))
TOO_LONG = "k" * 1025
UNTIL_GONE = """
import leasehold, sys
client = leasehold.Client(sys.argv[1])
while client.contains("key"):
    pass
"""


GETS = {
    "get": lambda c, wait: c.get("key", wait=wait),
    "get_many": lambda c, wait: c.get_many(["key"], wait=wait),
    "get_into": lambda c, wait: c.get_into("key", bytearray(len(STORED)), wait=wait),
    "get_many_into": lambda c, wait: c.get_many_into(["key"], [bytearray(len(STORED))], wait=wait),
}
AWAITED_GETS = {
    **GETS,
    "tensors.get": lambda c, wait: aio.call(tensors.get, c.client, "key", wait=wait),
}
LEASED_READS = {
    "read": lambda c, lease: aio.call(lease.read),
    "read_into": lambda c, lease: aio.call(lease.read_into, bytearray(lease.size)),
    "view": lambda c, lease: aio.call(lease.view),
    "read_many": lambda c, lease: c.read_many([lease], [bytearray(lease.size)]),
}


@pytest.fixture
def awaited(node):
    return aio.AsyncClient(node.addresses)


async def cancel_once_it_has_read(coroutine):
    task = asyncio.create_task(coroutine)
    await asyncio.sleep(0)
    time.sleep(0.05)  # The call goes on meanwhile, but the loop does not.
    task.cancel()
    with pytest.raises(asyncio.CancelledError):
        await task


@pytest.mark.parametrize("name", AWAITED_GETS)
def test_a_cancelled_get_leaves_the_object_for_the_next(awaited, name):
    get, client = AWAITED_GETS[name], awaited.client

    async def main():
        waiting = asyncio.create_task(get(awaited, 200))
        await asyncio.to_thread(until_total, client, "key_waiters", 1)
        waiting.cancel()
        await asyncio.sleep(0)
        client.put("key", STORED, reads=1)
        with pytest.raises(asyncio.CancelledError):
            await waiting
        assert reads_left(client) == {"key": 1}
        await cancel_once_it_has_read(get(awaited, 0))
        assert reads_left(client) == {"key": 1}
        assert await get(awaited, 0) is not None
        assert reads_left(client) == {}

    asyncio.run(main())


def test_every_value_reaches_someone_through_timeouts(awaited):
    async def relay(key):
        delay = random.random() / 100
        asyncio.get_running_loop().call_later(delay, lambda: awaited.client.put(key, b"x", reads=1))
        with contextlib.suppress(asyncio.TimeoutError):
            return await asyncio.wait_for(awaited.get(key, wait=5), delay)
        return await awaited.get(key, wait=5)

    async def main():
        return await asyncio.gather(*[relay(str(i)) for i in range(100)])

    assert asyncio.run(main()) == [b"x"] * 100
    assert reads_left(awaited.client) == {}


@pytest.mark.parametrize("name", LEASED_READS)
def test_a_cancelled_read_under_a_lease_does_not_count_and_the_next_does(awaited, name):
    read, client = LEASED_READS[name], awaited.client
    client.put("key", STORED, reads=1)

    async def main():
        with client.lease("key") as lease:
            await cancel_once_it_has_read(read(awaited, lease))
        assert reads_left(client) == {"key": 1}
        with client.lease("key") as lease:
            await cancel_once_it_has_read(read(awaited, lease))
            await read(awaited, lease)
        assert reads_left(client) == {}

    asyncio.run(main())


def test_an_awaited_function_sees_the_effect_of_its_own_reads(client):
    client.put("key", b"x", reads=1)
    twice = aio.call(lambda: [client.get("key"), client.get("key")])
    assert asyncio.run(twice) == [b"x", None]


def test_gets_with_no_python_between_them_see_each_others_effect(client):
    client.put("key", b"x", reads=1)
    assert [*map(client.get, ["key", "key"])] == [b"x", None]


def ctrl_c_after(seconds, function, *arguments, **options):
    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, seconds)
            function(*arguments, **options)
    finally:
        signal.signal(signal.SIGALRM, previous)


@pytest.mark.timeout(60, method="thread")
def test_ctrl_c_in_a_batch_gives_back_what_it_had_read(any_client):
    any_client.put("early", b"x", reads=1)
    ctrl_c_after(0.1, any_client.get_many, ["early", "late"], wait=200)
    assert reads_left(any_client) == {"early": 1}


@pytest.mark.timeout(60, method="thread")
def test_ctrl_c_during_a_copy_does_not_count_the_read(client):
    client.put("key", bytes(48 << 20), reads=1)
    ctrl_c_after(0.001, client.get, "key")
    with client.lease("key") as lease:
        ctrl_c_after(0.001, lease.read)
    assert reads_left(client) == {"key": 1}


# Native code raises the signal after the get has returned, before the interpreter has its value.
def then_signal(get):
    return itertools.chain(map(get, ["key"]), map(ctypes.CDLL(None)["raise"], [signal.SIGALRM]))


def leave_after_a_call(client):
    def handler(*_):
        client.contains("other")
        raise KeyboardInterrupt

    return handler


@pytest.mark.timeout(60, method="thread")
@pytest.mark.parametrize("handler", [lambda _: signal.default_int_handler, leave_after_a_call])
def test_ctrl_c_as_a_get_returns_comes_after_its_value(client, handler):
    client.put("key", b"x", reads=1)
    previous, value = signal.signal(signal.SIGALRM, handler(client)), None
    with pytest.raises(KeyboardInterrupt):
        value = list(then_signal(client.get))
        time.sleep(100)
    signal.signal(signal.SIGALRM, previous)
    assert value == [b"x", 0]
    assert reads_left(client) == {}


@pytest.mark.timeout(60, method="thread")
def test_a_signal_that_raises_nothing_as_a_get_returns_leaves_the_read_counted(client):
    client.put("key", b"x", reads=1)
    previous = signal.signal(signal.SIGALRM, lambda *_: client.contains("other"))
    assert list(then_signal(client.get)) == [b"x", 0]
    signal.signal(signal.SIGALRM, previous)
    assert reads_left(client) == {}


@pytest.mark.timeout(60, method="thread")
@pytest.mark.parametrize("name", ["get", "get_many", "get_into", "tensors.get"])
def test_every_value_reaches_the_caller_once_through_ctrl_c_at_any_moment(client, name):
    # No function of Python's lies between, since Ctrl-C may drop a value as that returns too.
    get = {
        "get": functools.partial(client.get, "key", wait=0),
        "get_many": functools.partial(client.get_many, ["key"], wait=0),
        "get_into": functools.partial(client.get_into, "key", bytearray(len(STORED)), wait=0),
        "tensors.get": functools.partial(tensors.get, client, "key", wait=0),
    }[name]
    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
    delay, until = 1e-4, time.monotonic() + 1
    while time.monotonic() < until:
        client.put("key", STORED, reads=1)
        value = None
        try:
            signal.setitimer(signal.ITIMER_REAL, delay * random.uniform(0.9, 1.1) + 1e-6)
            value = get()
            while True:
                time.sleep(0.001)
        except KeyboardInterrupt:
            assert client.contains("key") == (value is None)
        delay *= 1.02 if value is None else 0.98  # So that it comes as the call returns.
    signal.signal(signal.SIGALRM, previous)


def test_the_getters_of_tensors_pass_for_functions():
    assert pickle.loads(pickle.dumps(tensors.get)) is tensors.get
    assert list(inspect.signature(tensors.get_many).parameters) == ["client", "keys", "wait"]


def test_values_that_native_code_passes_on_are_counted(client):
    client.put_many({"looped": b"1", "called_back": b"2"}, reads=1)
    for value in map(client.get, ["looped"]):
        assert value == b"1"
    gone = filter(lambda _: not client.contains("called_back"), map(client.get, ["called_back"]))
    assert list(gone) == [b"2"]
    assert reads_left(client) == {}


@pytest.mark.timeout(60, method="thread")
def test_a_signal_that_raises_nothing_leaves_the_read_counted(node, client):
    client.put("key", bytes(48 << 20), reads=1)
    previous = signal.signal(signal.SIGALRM, lambda *_: [str(i) for i in range(9)])
    signal.setitimer(signal.ITIMER_REAL, 0.001)
    assert client.get("key")
    signal.signal(signal.SIGALRM, previous)
    command = [sys.executable, "-c", UNTIL_GONE, node.addresses]
    subprocess.run(command, check=True, timeout=20)  # A call from this process would count it.


def test_a_decode_that_fails_does_not_count(any_client):
    any_client.put("key", b"not a tensor", reads=1)
    with pytest.raises(leasehold.InvalidArgument):
        tensors.get(any_client, "key")
    with pytest.raises(pickle.UnpicklingError):
        any_client.get_many(["key"], decode=pickle.loads)
    with pytest.raises(leasehold.InvalidArgument), any_client.lease("key") as lease:
        tensors.decode(lease.view())
    assert reads_left(any_client) == {"key": 1}
    assert any_client.get_many(["key", "none"], decode=len) == [12, None]
    assert reads_left(any_client) == {}


def test_a_buffer_that_is_too_small_does_not_count(any_client):
    any_client.put("key", b"abc", reads=1)
    assert any_client.get_into("key", bytearray(2)) == 2
    assert any_client.get_into("key", bytearray(9), 1) == 2
    assert any_client.get_many_into(["key"], [bytearray(2)]) == [2]
    assert reads_left(any_client) == {"key": 1}


def test_release_unread_does_not_count(client):
    client.put("key", b"x", reads=1)
    lease = client.lease("key")
    assert lease.read() == b"x"
    lease.release_unread()
    assert reads_left(client) == {"key": 1}


FAILING_BATCHES = {
    "get_many": lambda c: c.get_many(["key", TOO_LONG]),
    "get_many_into": lambda c: c.get_many_into(["key", TOO_LONG], [bytearray(len(STORED))] * 2),
    "tensors.get_many": lambda c: tensors.get_many(c, ["key", "other"]),
    "aio.call": lambda c: asyncio.run(aio.call(c.get_many, ["key", TOO_LONG])),
}


@pytest.mark.parametrize("name", FAILING_BATCHES)
def test_a_batch_that_raises_counts_only_if_its_results_are_taken(client, name):
    client.put_many({"key": STORED, "other": b"not a tensor"}, reads=1)
    with contextlib.suppress(leasehold.InvalidArgument):
        FAILING_BATCHES[name](client)
    assert reads_left(client) == {"key": 1, "other": 1}
    with pytest.raises(leasehold.InvalidArgument) as raised:
        FAILING_BATCHES[name](client)
    assert raised.value.results[0] is not None
    assert reads_left(client) == {"other": 1}


def test_taking_old_results_counts_no_read_of_a_newer_or_partly_read_object(client):
    client.put_many({"replaced": b"1", "long": b"22"}, reads=1)
    with pytest.raises(leasehold.InvalidArgument) as raised:
        client.get_many_into(["replaced", "long", TOO_LONG], [bytearray(1)] * 3)
    client.put("replaced", b"3", reads=1)
    assert raised.value.results[:2] == [None, 1]
    assert reads_left(client) == {"replaced": 1, "long": 1}


def test_a_read_of_many_leases_that_raises_counts_none(client):
    client.put_many({"a": b"1", "b": b"2"}, reads=1)
    leases = client.lease_many(["a", "b"])
    leases[1].release()
    with pytest.raises(leasehold.LeaseInvalid):
        client.read_many(leases, [bytearray(1), bytearray(1)])
    client.release_many(leases)
    assert reads_left(client) == {"a": 1, "b": 1}


def test_a_waiting_batch_keeps_no_lease_on_the_plain_objects_that_it_has_read(awaited, client):
    client.put("early", b"x")

    async def main():
        batch = asyncio.create_task(awaited.get_many(["early", "late"], wait=200))
        await asyncio.to_thread(until_total, client, "key_waiters", 1)
        until_total(client, "leased_bytes", 0)
        client.put("late", b"y")
        return await batch

    assert asyncio.run(main()) == [b"x", b"y"]
