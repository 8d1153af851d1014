import asyncio
import itertools
import os
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

import leasehold
from leasehold import aio

KEYS = [f"key/{i}" for i in range(200)]


def unread(client):
    return {each.key for each in client.scan("key/") if each.reads_left == 1}


def test_gives_each_key_once_with_its_own_result(any_client):
    values = {
        key: os.urandom(i**3 % 900_001) if i < 40 else b"%d" % i for i, key in enumerate(KEYS)
    }
    any_client.put_many(values, keep=True)
    keys = [*KEYS, "absent", KEYS[3]]
    results = list(any_client.get_each(keys))
    assert sorted(results, key=lambda pair: pair[0]) == list(enumerate(map(values.get, keys)))
    assert list(any_client.get_each([])) == []


def test_a_key_that_is_there_does_not_wait_for_one_that_is_not(client):
    client.put("early", b"1")
    arrivals = client.get_each(["last", "later", "early"], wait=600)
    assert next(arrivals) == (2, b"1")
    client.put("later", b"2")
    assert next(arrivals) == (1, b"2")
    client.put("last", b"3")
    assert list(arrivals) == [(0, b"3")]


def test_a_key_that_never_comes_is_a_miss_after_the_wait(client):
    assert list(client.get_each(["absent"], wait=0.05)) == [(0, None)]


@pytest.mark.parametrize("stop", ["close", "drop", "keep"])
def test_only_the_values_that_were_given_count(any_client, stop):
    any_client.put_many(dict.fromkeys(KEYS, b"x" * 9000), reads=1)
    arrivals = any_client.get_each(KEYS)
    given = {KEYS[next(arrivals)[0]] for _ in range(7)}
    if stop == "close":
        arrivals.close()
        assert list(arrivals) == []
    elif stop == "drop":
        del arrivals
    assert unread(any_client) == set(KEYS) - given
    assert [value is None for value in any_client.get_many(KEYS)] == [key in given for key in KEYS]


def test_a_value_that_another_reader_had_first_is_not_given(client, node):
    client.put_many(dict.fromkeys(KEYS[:3], b"old"), reads=1)
    arrivals = client.get_each(KEYS[:3])
    assert next(arrivals) == (0, b"old")
    with leasehold.Client(node.addresses) as rival:
        assert rival.get_many(KEYS[1:3]) == [b"old"] * 2
        rival.put(KEYS[2], b"new", reads=1)
    assert dict(arrivals) == {1: None, 2: b"new"}


def test_a_key_that_fails_raises_and_the_others_still_come(client):
    client.put("key", b"value")
    results = dict(client.get_each(["", "key"], return_exceptions=True))
    assert isinstance(results[0], leasehold.InvalidArgument) and results[1] == b"value"
    arrivals, given = client.get_each(["", "key"]), []
    with pytest.raises(leasehold.InvalidArgument):
        given.extend(arrivals)
    assert [*given, *arrivals] == [(1, b"value")]
    with pytest.raises(leasehold.InvalidArgument):
        client.get_each(["key"], wait=-1)
    with pytest.raises(TypeError):
        client.get_each("key")


def test_a_signal_ends_a_step_and_loses_no_key(client):
    def interrupt(*_):
        raise KeyboardInterrupt

    arrivals = client.get_each(["key"], wait=600)
    usual = signal.signal(signal.SIGALRM, interrupt)
    try:
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.05)
            next(arrivals)
    finally:
        signal.signal(signal.SIGALRM, usual)
    client.put("key", b"value", reads=1)
    assert list(arrivals) == [(0, b"value")]


def test_a_forked_child_takes_nothing_from_its_parent(client):
    client.put_many(dict.fromkeys(KEYS, b"x"), reads=1)
    arrivals = client.get_each(KEYS)
    next(arrivals)
    if (child := os.fork()) == 0:
        try:
            next(arrivals)
        except leasehold.InvalidArgument:
            del arrivals
            os._exit(0)
        os._exit(1)
    assert os.waitpid(child, 0)[1] == 0
    assert [value for _, value in arrivals] == [b"x"] * (len(KEYS) - 1)


def test_awaited_steps_may_be_cancelled_and_stopped_early(node):
    async def main():
        async with aio.AsyncClient(node.addresses) as c:
            async with c.get_each(KEYS, wait=600) as arrivals:
                with pytest.raises(asyncio.TimeoutError):
                    await asyncio.wait_for(anext(arrivals), 0.05)
                await c.put_many({key: key.encode() for key in KEYS[100:]}, reads=1)
                given = set()
                async for index, value in arrivals:
                    assert value == KEYS[index].encode()
                    given.add(KEYS[index])
                    if len(given) == 30:
                        break
            assert unread(c.client) == set(KEYS[100:]) - given
            rest = {KEYS[index] async for index, value in c.get_each(KEYS) if value}
            assert rest == set(KEYS[100:]) - given

    asyncio.run(main())


def test_a_cancelled_function_uses_none_of_the_reads_that_it_was_given(client):
    client.put_many(dict.fromkeys(KEYS, b"x"), reads=1)
    given = []

    async def main():
        call = asyncio.ensure_future(
            aio.call(lambda: given.extend(client.get_each([*KEYS, "absent"], wait=600)))
        )
        while len(given) < len(KEYS):
            await asyncio.sleep(0.01)
        call.cancel()
        with pytest.raises(asyncio.CancelledError):
            await call

    asyncio.run(main())
    assert unread(client) == set(KEYS)


def test_other_tasks_run_between_keys_that_are_ready(node):
    async def main():
        async with aio.AsyncClient(node.addresses) as c:
            await c.put_many(dict.fromkeys(KEYS[:8], b"x"), reads=1)
            async with c.get_each(KEYS[:8]) as arrivals:
                await anext(arrivals)
                asyncio.get_running_loop().call_soon(asyncio.current_task().cancel)
                with pytest.raises(asyncio.CancelledError):
                    async for _ in arrivals:
                        pass
            assert len(unread(c.client)) == 7

    asyncio.run(main())


def test_threads_that_share_an_iterator_get_every_key_beside_a_rival(client):
    keys = KEYS[:3]
    with ThreadPoolExecutor(4) as threads:
        for _ in range(300):
            client.put_many(dict.fromkeys(keys, b"old"), reads=1)
            arrivals = client.get_each(keys)
            given = [next(arrivals)]
            client.get_many(keys)
            given += itertools.chain(*threads.map(list, [arrivals] * 4))
            assert sorted(index for index, _ in given) == [0, 1, 2]
