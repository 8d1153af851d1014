"""Of the readers of a `reads` object, only the first k to count have it. The rest are told."""

import asyncio
import concurrent.futures
import ctypes
import os
import signal
import threading
import weakref

import numpy as np
import pytest

import leasehold
from leasehold import aio, tensors
from waiting import reads_left, until_total

pytestmark = pytest.mark.timeout(60, method="thread")


@pytest.fixture
def rival(node):
    with leasehold.Client(node.addresses) as other:
        yield other


@pytest.fixture(params=["blocking", "awaited", "consume"])
def get_many(request, node, client):
    awaited = aio.AsyncClient(node.addresses)
    return {
        "blocking": client.get_many,
        "awaited": lambda *args, **options: asyncio.run(awaited.get_many(*args, **options)),
        "consume": lambda *args, **options: asyncio.run(
            aio.consume(client.get_many, *args, **options)
        ),
    }[request.param]


def once(action):
    """A `decode`, which runs between a get's reads and their counts."""
    actions = [action]

    def decode(value):
        if actions:
            actions.pop()()
        return value

    return decode


def test_a_late_key_is_a_miss_and_the_others_count(client, rival, get_many):
    client.put_many({"a": b"1", "b": b"2"}, reads=1)
    client.put("plain", b"3")
    got = get_many(["a", "b", "plain"], decode=once(lambda: rival.get("b")))
    assert (got, reads_left(client)) == ([b"1", None, b"3"], {"plain": 0})


@pytest.mark.parametrize("keys", [["late"], ["first", "late"]])
def test_a_late_key_gives_its_newer_value(client, rival, get_many, keys):
    client.put_many(dict.fromkeys(keys, b"old"), reads=1)
    replace = once(lambda: (rival.get("late"), rival.put("late", b"newer", reads=1)))
    assert get_many(keys, decode=replace) == [b"old", b"newer"][-len(keys) :]
    assert reads_left(client) == {}


def test_a_late_get_goes_on_waiting(client, rival, get_many):
    client.put("key", b"old", reads=1)
    with concurrent.futures.ThreadPoolExecutor() as pool:
        got = pool.submit(get_many, ["key"], wait=50, decode=once(lambda: rival.get("key")))
        until_total(client, "key_waiters", 1)
        rival.put("key", b"newer", reads=1)
        assert got.result() == [b"newer"]


def test_a_batch_keeps_what_has_counted_if_a_newer_value_fails(client, rival, get_many):
    replace = once(lambda: (rival.get("late"), rival.put("late", b"not a number", reads=1)))
    client.put_many({"first": b"1", "late": b"2"}, reads=1)
    got = get_many(["first", "late"], decode=lambda v: int(replace(v)), return_exceptions=True)
    assert got[0] == 1
    assert isinstance(got[1].__cause__, ValueError)
    assert reads_left(client) == {"late": 1}


def test_a_key_that_a_batch_has_twice_leaves_the_other_readers_read(client, get_many):
    client.put("key", b"value", reads=2)
    assert get_many(["key", "none", "key"]) == [b"value", None, b"value"]
    assert reads_left(client) == {"key": 1}


def test_a_repeat_that_came_too_late_shares_the_read_of_the_newer_value(client, rival):
    def allocate(size):
        if size == len(b"old"):
            assert rival.get("key") == b"old"
            rival.put("key", b"newer", reads=2)
        return bytearray(size)

    client.put("key", b"old", reads=1)
    keys = ["key", *["none"] * 2000, "key"]  # A batch is looked up a part at a time.
    values = client.get_many(keys, allocate=allocate)
    assert values[0] == values[-1] == b"newer"
    assert reads_left(client) == {"key": 1}


def test_a_key_that_a_batch_has_twice_is_read_once(client, get_many):
    client.put("key", b"x", reads=1)
    assert get_many(["key", "key"]) == [b"x", b"x"]
    assert not client.contains("key")


GETS = {
    "get": leasehold.Client.get,
    "get_into": lambda c, key: c.get_into(key, bytearray(1000)),
    "get_many_into": lambda c, key: c.get_many_into([key], [bytearray(1000)])[0],
    "tensors.get": tensors.get,
}


@pytest.mark.parametrize("name", GETS)
def test_exactly_k_of_many_threads_get_the_value(any_client, name):
    def read(_):
        got = []
        for key in keys:
            together.wait()
            got.append(GETS[name](any_client, key) is not None)
        return got

    keys, together = [str(i) for i in range(200)], threading.Barrier(4)
    tensors.put_many(any_client, dict.fromkeys(keys, "value"), reads=2)
    with concurrent.futures.ThreadPoolExecutor(4) as pool:
        assert {*map(sum, zip(*pool.map(read, range(4)), strict=True))} == {2}


def test_a_late_lease_says_so(any_client, rival):
    any_client.put("key", b"x", reads=1)
    leases = [any_client.lease("key") for _ in range(4)]
    assert rival.get("key") == b"x"
    assert [lease.read() for lease in leases[:3]] == [b"x"] * 3
    assert (leases[0].release(), leases[0].release()) == (False, False)
    assert not any_client.release_many(leases[1:2])
    with pytest.raises(leasehold.LeaseInvalid, match="too late"), leases[2]:
        pass
    with leases[3]:  # It has read nothing.
        pass


def test_a_lease_tells_what_became_of_its_read(client):
    client.put("key", b"value", reads=1)
    first, second, unread = client.lease_many(["key"] * 3)
    assert first.read() == second.read()
    assert [each.release() for each in (first, second, unread)] == [True, False, True]
    assert [each.outcome for each in (first, second, unread)] == ["counted", "too_late", None]


def test_so_does_one_whose_view_outlives_its_with(client, rival):
    client.put("key", b"x", reads=1)
    with pytest.raises(leasehold.LeaseInvalid), client.lease("key") as lease:
        array = np.frombuffer(lease.view(), np.uint8)
        rival.get("key")
    assert array.tobytes() == b"x"


def test_a_late_lease_hides_no_exception(client, rival):
    client.put("key", b"x", reads=1)
    with pytest.raises(KeyError), client.lease("key") as lease:
        raise KeyError(lease.read(), rival.get("key"))


def await_beside(rival, function, taken):
    """The rival gets a key between the function's end and its await."""

    def work():
        result = function()
        with concurrent.futures.ThreadPoolExecutor() as pool:
            assert pool.submit(rival.get, taken).result()
        return result

    return asyncio.run(aio.call(work))


def test_a_function_that_returns_its_late_get_misses(client, rival):
    client.put("key", b"value", reads=1)
    assert await_beside(rival, lambda: client.get("key"), "key") is None


@pytest.mark.parametrize("name", ["get_into", "tensors.get"])
def test_one_that_may_have_changed_its_late_value_raises(client, rival, name):
    tensors.put(client, "key", ["value"], reads=1)
    with pytest.raises(leasehold.LeaseInvalid):
        await_beside(rival, lambda: GETS[name](client, "key"), "key")


def test_a_get_that_is_the_function_gives_the_newer_values_of_any_type(client, rival):
    def decode(value):
        if value in (b"b0", b"c0", b"c1"):
            key, newer = value[:1], value[:1] + b"%d" % (int(value[1:]) + 1)
            with concurrent.futures.ThreadPoolExecutor() as pool:
                assert pool.submit(rival.get, key).result() == value
                pool.submit(rival.put, key, newer, reads=1).result()
        return bytearray(value)

    client.put("a", b"a0")
    client.put_many({"b": b"b0", "c": b"c0"}, reads=1)
    values = asyncio.run(aio.call(client.get_many, [*"abc"], decode=decode))
    assert values == [b"a0", b"b1", b"c2"]


def test_a_function_that_returns_its_batch_misses_the_late_keys(client, rival):
    client.put_many({"a": b"1", "b": b"2"}, reads=1)
    assert await_beside(rival, lambda: client.get_many(["a", "b"]), "a") == [None, b"2"]
    assert reads_left(client) == {}


@pytest.mark.parametrize("taken", "abc")
def test_so_does_one_that_returns_a_list_of_its_gets(client, rival, taken):
    client.put_many({key: key.encode() * 2 for key in "abc"}, reads=1)
    got = await_beside(rival, lambda: [client.get(key) for key in "abcd"][::-1], taken)
    assert got == [None if key in (taken, "d") else key.encode() * 2 for key in "dcba"]
    assert reads_left(client) == {}


def test_a_value_that_the_function_has_dropped_is_not_kept(client):
    def read():
        for key in keys:
            client.get_many([key], allocate=allocate)
        return sum(each() is not None for each in buffers)

    def allocate(size):
        buffers.append(weakref.ref(buffer := np.empty(size, np.uint8)))
        return buffer

    keys, buffers = [str(i) for i in range(100)], []
    client.put_many(dict.fromkeys(keys, b"value"), reads=1)
    assert asyncio.run(aio.call(read)) < 10


def under_a_lease(client, key):
    with client.lease(key) as lease:
        return lease.read()


MIXERS = {
    "gets": lambda c: b"".join(c.get(key) for key in "abc"),
    "a batch": lambda c: dict(enumerate(c.get_many([*"abc"]))),
    "a value and more": lambda c: [*(values := c.get_many([*"abc"])), len(values[0])],
    "leases": lambda c: [under_a_lease(c, key) for key in "abc"],
}


@pytest.mark.parametrize("taken", "abc")
@pytest.mark.parametrize("name", MIXERS)
def test_any_other_late_function_raises_and_uses_no_read(client, rival, name, taken):
    client.put_many({key: key.encode() * 2 for key in "abc"}, reads=1)
    with pytest.raises(leasehold.LeaseInvalid) as raised:
        await_beside(rival, lambda: MIXERS[name](client), taken)
    assert raised.value.results is None
    assert {*reads_left(client)} == {*"abc"} - {taken}


def test_a_function_whose_key_was_only_replaced_is_not_late(client, rival):
    client.put_many({"a": b"1", "b": b"2"}, reads=1)
    assert (
        asyncio.run(aio.call(lambda: (client.get("a") + client.get("b"), rival.put("a", b""))))[0]
        == b"12"
    )


def test_ctrl_c_during_a_count_comes_after_the_value(node, client):
    def pause(value):
        os.kill(node.pids[0], signal.SIGSTOP)
        os.waitid(os.P_PID, node.pids[0], os.WSTOPPED | os.WNOWAIT)
        interrupter.start()
        return value

    def interrupt():
        while not is_holding():
            pass
        signal.pthread_kill(threading.get_ident(), signal.SIGUSR1)
        os.kill(node.pids[0], signal.SIGCONT)

    def handler():
        action = ctypes.create_string_buffer(256)
        ctypes.CDLL(None).sigaction(signal.SIGUSR1, None, action)
        return action.raw[:8]

    def is_holding():
        return handler() != usual

    client.put("key", b"x", reads=1)
    previous = signal.signal(signal.SIGUSR1, signal.default_int_handler)
    usual, interrupter, got = handler(), threading.Thread(target=interrupt), None
    with pytest.raises(KeyboardInterrupt):
        got = client.get_many(["key"], decode=pause)
        interrupter.join()
    assert (got, handler()) == ([b"x"], usual)
    signal.signal(signal.SIGUSR1, previous)
