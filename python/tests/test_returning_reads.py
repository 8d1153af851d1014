"""A call that returns normally counts, and no signal drops a value that has, on any Python."""

import asyncio
import contextlib
import ctypes
import gc
import itertools
import os
import pickle
import signal
import subprocess
import sys
import threading
import time

import pytest

import leasehold
from leasehold import aio, local, tensors
from waiting import once_available, reads_left, total, until, until_total

pytestmark = pytest.mark.timeout(60, method="thread")

TOO_LONG = "k" * 1025
RAISE_SIGNAL = ctypes.CDLL(None)["raise"]

# Each ends in native code that blocks, so the interpreter does nothing more.
PROGRAMS = {
    "keyword": "value = connect().get('key', wait=5); os.read(0, 1)",
    "tensors": "from leasehold.tensors import get; get(connect(), 'key', wait=5); os.read(0, 1)",
    "profiled": "c = connect(); sys.setprofile(lambda *_: 0); c.get('key', wait=5); os.read(0, 1)",
    "loop over map": "for value in map(connect().get, ['key']): os.read(0, 1)",
    "with view": "with connect().lease('key') as lease, lease.view() as view: pass\nos.read(0, 1)",
    "child of a thread": """
def work():
    if os.fork() == 0:
        c = connect()
        c.contains('other')
        c.get('key')
        os.read(0, 1)
        os._exit(0)
    os.wait()
thread = threading.Thread(target=work)
thread.start()
thread.join()
""",
}
PRELUDE = """
import os, sys, threading
def connect():
    import leasehold
    return leasehold.Client(sys.argv[1])
"""


@pytest.mark.parametrize("arguments", ["", ", wait=0", ", **{'wait': 0}"])
@pytest.mark.parametrize("earlier_calls", [0, 100])  # The interpreter adapts to a call in time.
def test_a_read_counts_though_its_process_ends_at_once(node, client, arguments, earlier_calls):
    client.put_many({"key": b"x", "other": b"x"}, reads=1)
    program = f"""
c = connect()
for key in ['other'] * {earlier_calls} + ['key']:
    c.get(key{arguments})
    if key == 'key': os._exit(0)
"""
    subprocess.run([sys.executable, "-c", PRELUDE + program, node.addresses], check=True)
    until(lambda: not client.contains("key"))


@pytest.mark.parametrize("name", PROGRAMS)
def test_a_read_counts_though_its_caller_blocks_at_once(node, client, name):
    tensors.put(client, "key", [1], reads=1)
    command = [sys.executable, "-c", PRELUDE + PROGRAMS[name], node.addresses]
    with subprocess.Popen(command, stdin=subprocess.PIPE) as program:
        until(lambda: not client.contains("key"))
    assert program.returncode == 0


def test_a_value_that_native_code_has_kept_counts_though_that_code_raises(client):
    client.put("key", b"x", reads=1)
    values = []
    with pytest.raises(TypeError):
        values.extend(map(client.get, ["key", 5]))
    assert (values, reads_left(client)) == ([b"x"], {})


def time_out(*_):
    raise TimeoutError


def signalled(function, *arguments, handler=signal.default_int_handler):
    """Calls `function`, and sends a signal before the interpreter has its result.

    Gives that result, if it was stored before `handler` raised.
    """
    call = map(function, *[[each] for each in arguments])
    previous, stored = signal.signal(signal.SIGALRM, handler), [None]
    try:
        stored = list(itertools.chain(call, map(RAISE_SIGNAL, [signal.SIGALRM])))
        time.sleep(100)
    except (KeyboardInterrupt, TimeoutError):
        return stored[0]
    finally:
        signal.signal(signal.SIGALRM, previous)
    raise AssertionError("the handler did not raise")


@pytest.mark.parametrize("handler", [signal.default_int_handler, time_out])
def test_a_signal_as_a_get_returns_drops_no_value(client, handler):
    tensors.put(client, "key", [1], reads=2)
    assert signalled(client.get, "key", handler=handler)
    assert signalled(tensors.get, client, "key", handler=handler) == [1]
    assert reads_left(client) == {}


@pytest.mark.parametrize("name", ["read", "view", "read_into"])
def test_a_signal_as_a_leased_read_returns_drops_no_value(client, name):
    client.put("key", b"x", reads=1)
    buffers = [bytearray(1)] if name == "read_into" else []
    with client.lease("key") as lease:
        assert signalled(getattr(leasehold.Lease, name), lease, *buffers)
    assert reads_left(client) == {}


def test_a_held_signal_ends_native_code_that_blocks_at_once(client):
    client.put("key", b"x", reads=1)
    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
    steps = map(client.get, ["key"]), map(RAISE_SIGNAL, [signal.SIGALRM]), map(time.sleep, [100])
    with pytest.raises(KeyboardInterrupt):
        list(itertools.chain(*steps))
    signal.signal(signal.SIGALRM, previous)


def cut_off(function, *arguments):
    """Calls `function`, with a signal that has come and whose handler has yet to run."""
    call = map(function, *[[each] for each in arguments])
    previous = signal.signal(signal.SIGALRM, signal.default_int_handler)
    with pytest.raises(KeyboardInterrupt):
        list(itertools.chain(map(RAISE_SIGNAL, [signal.SIGALRM]), call))
    signal.signal(signal.SIGALRM, previous)


@pytest.mark.parametrize("name", ["get", "read", "view", "read_into"])
def test_a_read_that_is_cut_off_does_not_count(client, name):
    client.put("key", b"x", reads=1)
    buffers = [bytearray(1)] if name == "read_into" else []
    with client.lease("key") as lease:
        read = (client.get, "key") if name == "get" else (getattr(leasehold.Lease, name), lease)
        cut_off(*read, *buffers)
    assert reads_left(client) == {"key": 1}


def test_a_second_read_that_is_cut_off_leaves_the_first_counted(client):
    client.put("key", b"x", reads=1)
    with client.lease("key") as lease:
        assert lease.read() == b"x"
        cut_off(leasehold.Lease.read, lease)
    assert reads_left(client) == {}


def test_a_range_that_is_cut_off_can_be_read_again(client):
    client.put("key", b"ab", reads=1)
    with client.lease("key") as lease:
        lease.read_into(bytearray(1))
        cut_off(leasehold.Lease.read_into, lease, bytearray(1), 1)
        lease.read_into(bytearray(1), 1)
    assert reads_left(client) == {}


def test_a_cancelled_read_leaves_another_of_the_same_lease_counted(node, client):
    awaited = aio.AsyncClient(node.addresses)
    client.put("key", b"x", reads=1)

    async def main():
        with await awaited.lease("key") as lease:
            read = awaited.read_many([lease], [bytearray(1)])
            doomed = asyncio.create_task(read)
            await asyncio.sleep(0)
            assert lease.read() == b"x"
            doomed.cancel()
            await asyncio.wait([doomed])

    asyncio.run(main())
    assert reads_left(client) == {}


def test_a_handler_that_runs_under_a_profiler_as_a_get_returns_ends(node, client):
    client.put("key", b"x", reads=1)
    script = """
import cProfile, ctypes, itertools, signal
signal.signal(signal.SIGALRM, lambda *_: None)
c, alarm = connect(), map(ctypes.CDLL(None)["raise"], [signal.SIGALRM])
cProfile.Profile().runcall(lambda: list(itertools.chain(map(c.get, ["key"]), alarm)))
"""
    subprocess.run([sys.executable, "-c", PRELUDE + script, node.addresses], check=True, timeout=20)
    assert reads_left(client) == {}


def test_a_child_that_an_awaited_function_forks_counts_its_reads(client):
    def fork():
        if (pid := os.fork()) == 0:
            client.get("key")
            client.contains("other")
            os._exit(0)
        os.waitpid(pid, 0)

    client.put("key", b"x", reads=1)
    asyncio.run(aio.call(fork))
    until(lambda: not client.contains("key"))


def test_a_read_counts_though_its_hand_over_outlasts_the_lease():
    with local.node("64MiB", lease_ttl="2s") as node, leasehold.Client(node.addresses) as client:
        client.put("key", b"x", reads=1)
        assert client.get_many(["key"], decode=lambda value: time.sleep(5) or value) == [b"x"]
        assert reads_left(client) == {}


def test_a_get_that_is_cut_off_in_the_child_of_a_thread_does_not_count(node, client):
    client.put("key", b"x", reads=1)
    script = """
import ctypes, itertools, leasehold, signal
def child():
    c = connect()
    signal.signal(signal.SIGALRM, signal.default_int_handler)
    values = []
    try:
        alarm = map(ctypes.CDLL(None)["raise"], [signal.SIGALRM])
        values = list(itertools.chain(map(c.get, ["key"]), alarm))
        signal.raise_signal(signal.SIGCHLD)  # From 3.13, such a child runs handlers only if asked.
    except KeyboardInterrupt:
        print(c.contains("key") == (not values), flush=True)
    os._exit(0)
thread = threading.Thread(target=lambda: os.wait() if os.fork() else child())
thread.start()
thread.join()
"""
    command = [sys.executable, "-c", PRELUDE + script, node.addresses]
    assert subprocess.check_output(command) == b"True\n"


def test_a_debugger_misses_no_event_and_changes_no_count(client):
    def program(events):
        def trace(frame, event, _):
            events.append((frame.f_code.co_name, frame.f_lineno, event))
            return trace

        gc.collect()  # Or the finalizers of other tests' garbage may be among the events.
        previous = sys.gettrace()
        sys.settrace(trace)
        cut_off(client.get, "dropped")
        assert client.get("read") == b"x"
        assert sys.gettrace() is trace
        sys.settrace(previous)
        return events

    client.put_many({"dropped": b"x", "read": b"x"})
    plain = program([])
    client.put_many({"dropped": b"x", "read": b"x"}, reads=1)
    assert program([]) == plain
    assert reads_left(client) == {"dropped": 1}


def read_under_a_lease(client, key):
    with client.lease(key) as lease:
        return lease.read()


FIRST_READS = {
    "get": leasehold.Client.get,
    "get_into": lambda client, key: client.get_into(key, bytearray(1000)),
    "tensors.get": tensors.get,
    "lease": read_under_a_lease,
    "release": lambda client, key: (client.get(key), client.release(b"a token")),
}


@pytest.mark.parametrize("name", FIRST_READS)
def test_a_cancelled_function_uses_none_of_its_reads(client, name):
    def read_three():
        return [FIRST_READS[name](client, key) for key in "ab"], client.get("c", wait=50)

    async def main():
        task = asyncio.create_task(aio.call(read_three))
        await asyncio.to_thread(until_total, client, "key_waiters", 1)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task
        assert reads_left(client) == {"a": 1, "b": 1}
        client.put("c", b"x", reads=1)
        await aio.call(read_three)
        assert reads_left(client) == {}

    tensors.put_many(client, {"a": [1], "b": [2]}, reads=1)
    asyncio.run(main())


OTHER_CALLS = {
    "put": lambda c: c.put("note", b"x"),
    "put_many": lambda c: c.put_many({"note": b"x"}, if_absent=True),
    "remove": lambda c: c.remove("other"),
    "queue": lambda c: (c.queue("q").put(b"x"), c.queue("q").take().done()),
    "stats": lambda c: c.stats(),
    "put that waits": lambda c: c.put("large", bytes(30 << 20), wait=50),
}


@pytest.mark.parametrize("name", OTHER_CALLS)
def test_a_cancelled_function_uses_no_read_whatever_it_did_next(client, name):
    def stage():
        return client.get("key"), OTHER_CALLS[name](client), client.get("never", wait=50)

    async def main():
        task = asyncio.create_task(aio.call(stage))
        waiters = "room_waiters" if name == "put that waits" else "key_waiters"
        await asyncio.to_thread(until_total, client, waiters, 1)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    client.put("filler", bytes(40 << 20), keep=True)
    client.put("key", b"x", reads=1)
    asyncio.run(main())
    assert client.get("key") == b"x"


def test_a_stage_that_is_cancelled_as_it_waits_for_room_leaves_its_large_input(client):
    async def main():
        stage = aio.call(lambda: client.put("out", client.get("key") * 2, wait=50))
        task = asyncio.create_task(stage)
        await asyncio.to_thread(until_total, client, "room_waiters", 1)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    client.put("filler", bytes(30 << 20), keep=True)
    client.put("key", bytes(20 << 20), reads=1)
    asyncio.run(main())
    assert reads_left(client)["key"] == 1


WRITES = {
    "put": lambda c, value: c.put("out", value),
    "put_many": lambda c, value: c.put_many({"note": b"x", "out": value}, if_absent=True),
    "queue": lambda c, value: [c.queue("q").put(value)],
}


@pytest.mark.parametrize("name", WRITES)
def test_a_consumer_is_not_refused_the_room_of_its_own_read(client, name):
    client.put("key", bytes(12 << 20), reads=1)
    client.put("filler", bytes(total(client, "free_bytes") - (4 << 20)), keep=True)
    stored = asyncio.run(aio.consume(lambda: WRITES[name](client, client.get("key"))))
    assert stored if name != "put_many" else all(stored)
    assert not client.contains("key")


@pytest.mark.parametrize("name", WRITES)
def test_a_function_that_is_cancelled_after_a_refused_put_uses_no_read(client, name):
    def stage():
        with pytest.raises(leasehold.Full):
            WRITES[name](client, client.get("key"))

    client.put("key", bytes(12 << 20), reads=1)
    client.put("filler", bytes(total(client, "free_bytes") - (4 << 20)), keep=True)
    cancel_as_it_waits(client, stage)
    assert reads_left(client)["key"] == 1


LOOKS = {
    "remove": lambda c: c.remove("key"),
    "remove_many": lambda c: c.remove_many(["key"])[0],
    "remove_prefix": lambda c: c.remove_prefix("k"),
    "remove_all": lambda c: c.remove_all(),
    "list": lambda c: c.list().objects,
    "contains": lambda c: c.contains("key"),
    "contains_many": lambda c: c.contains_many(["key"])[0],
    "get": lambda c: c.get("key"),
    "get_into": lambda c: c.get_into("key", bytearray(1)),
    "get_many": lambda c: c.get_many(["key"])[0],
    "lease": lambda c: c.lease("key"),
}


@pytest.mark.parametrize("name", LOOKS)
def test_a_function_does_not_find_what_it_has_consumed(client, name):
    client.put("key", b"x", reads=1)
    assert not asyncio.run(aio.call(lambda: client.get("key") and LOOKS[name](client)))


@pytest.mark.parametrize("name", LOOKS)
def test_looking_again_uses_no_read_but_of_what_it_removes(client, name):
    client.put_many({"key": b"x", "other": b"x"}, reads=1)
    cancel_as_it_waits(client, lambda: (client.get_many(["key", "other"]), LOOKS[name](client)))
    left = reads_left(client)
    assert ("other" in left) == (name != "remove_all")
    assert left.get("key") == (None if "remove" in name else 1)


PUTS_IF_ABSENT = {
    "put": lambda c: c.put("key", b"y", if_absent=True),
    "put_many": lambda c: c.put_many({"new": b"y", "key": b"y"}, if_absent=True)[1],
    "another client": lambda c: PUTS_IF_ABSENT["put"](leasehold.Client(c.stats()[0]["address"])),
}


@pytest.mark.parametrize("name", PUTS_IF_ABSENT)
def test_only_a_consumer_may_put_if_absent_what_it_has_used_up(client, name):
    def replace():
        return client.get("key") and PUTS_IF_ABSENT[name](client)

    client.put("key", b"x", reads=1)
    with pytest.raises(leasehold.InvalidArgument, match=r"aio\.consume"):
        asyncio.run(aio.call(replace))
    assert reads_left(client) == {"key": 1}
    assert asyncio.run(aio.consume(replace))
    assert client.get("key") == b"y"


def test_a_function_that_is_cancelled_after_a_failed_put_if_absent_leaves_the_old_value(client):
    def replace():
        client.get("key")
        with pytest.raises(leasehold.Error):
            client.put("key", bytes(8 << 20), if_absent=True)

    client.put("key", b"x", reads=1)
    client.put("filler", bytes(total(client, "free_bytes") - (4 << 20)), keep=True)
    cancel_as_it_waits(client, replace)
    assert client.get("key") == b"x"


def test_a_function_gets_each_version_as_often_as_it_has_reads(client):
    def read():
        first = [client.get("key") for _ in range(3)]
        client.put("key", b"y", reads=1)
        return *first, client.contains("key"), client.get("key", wait=5), client.get("key")

    client.put("key", b"x", reads=2)
    assert asyncio.run(aio.call(read)) == (b"x", b"x", None, True, b"y", None)
    assert reads_left(client) == {}


def test_a_function_may_not_wait_for_a_key_that_it_has_used_up(client):
    client.put("key", b"x", reads=1)
    with pytest.raises(leasehold.InvalidArgument, match=r"aio\.consume"):
        asyncio.run(aio.call(lambda: [client.get("key", wait=5) for _ in range(2)]))
    assert reads_left(client) == {"key": 1}


def test_a_cancelled_function_uses_no_read_of_an_errors_results_or_a_failed_inner_call(client):
    def read():
        with pytest.raises(leasehold.InvalidArgument) as raised:
            client.get_many(["a", TOO_LONG])
        assert raised.value.results[0] == b"x"
        with pytest.raises(ZeroDivisionError):
            asyncio.run(aio.call(lambda: len(client.get("b")) / 0))

    client.put_many({"a": b"x", "b": b"x"}, reads=1)
    cancel_as_it_waits(client, read)
    assert reads_left(client) == {"a": 1, "b": 1}


def read_into_one_buffer(client, keys):
    rest = memoryview(bytearray(32 << 20))
    for key in keys:
        rest = rest[client.get_into(key, rest) :]
    return rest


def read_into_slices(client, keys):
    def allocate(size):
        ends.append(ends[-1] + size)
        return whole[ends[-2] : ends[-1]]

    whole, ends = memoryview(bytearray(32 << 20)), [0]
    client.get_many(keys, allocate=allocate)
    return whole


GATHERS = {
    "allocate": read_into_slices,
    "get": lambda c, keys: [c.get(key) for key in keys],
    "get_many": lambda c, keys: c.get_many(keys),
    "decode": lambda c, keys: c.get_many(keys, decode=bytearray),
    "get_into": read_into_one_buffer,
    "tensors.get": lambda c, keys: [tensors.get(c, key) for key in keys],
    "lease": lambda c, keys: [read_under_a_lease(c, key) for key in keys],
}


def cancel_as_it_waits(client, function):
    async def main():
        task = asyncio.create_task(aio.call(lambda: (function(), client.get("never", wait=50))))
        await asyncio.to_thread(until_total, client, "key_waiters", 1)
        task.cancel()
        with pytest.raises(asyncio.CancelledError):
            await task

    asyncio.run(main())


@pytest.mark.parametrize(("count", "size"), [(1500, 10), (3, 9 << 20)])
@pytest.mark.parametrize("name", GATHERS)
def test_a_cancelled_function_uses_no_read_of_a_value_that_it_still_has(client, name, count, size):
    keys = [str(i) for i in range(count)]
    tensors.put_many(client, dict.fromkeys(keys, bytes(size)), reads=1)
    cancel_as_it_waits(client, lambda: GATHERS[name](client, keys))
    assert reads_left(client) == dict.fromkeys(keys, 1)


@pytest.mark.parametrize("name", ["get", "get_into", "tensors.get", "lease"])
def test_a_cancelled_function_uses_no_read_of_a_value_that_it_has_dropped(client, name):
    def consume():
        for key in keys:
            client.get_into(key, buffer) if name == "get_into" else FIRST_READS[name](client, key)

    keys, buffer = [str(i) for i in range(3000)], bytearray(1000)
    tensors.put_many(client, dict.fromkeys(keys, b"value"), reads=1)
    cancel_as_it_waits(client, consume)
    assert reads_left(client) == dict.fromkeys(keys, 1)


@pytest.mark.parametrize(("bound", "size"), [(16384, 1), (32, 1 << 20)])
@pytest.mark.parametrize("name", ["get", "lease"])
def test_a_function_that_reads_past_its_bound_raises_and_uses_no_read(client, name, bound, size):
    keys = [str(i) for i in range(bound + 1)]
    client.put_many(dict.fromkeys(keys, bytes(size)), reads=1)
    with pytest.raises(leasehold.InvalidArgument, match=r"aio\.consume"):
        asyncio.run(aio.call(GATHERS[name], client, keys))
    assert reads_left(client) == dict.fromkeys(keys, 1)
    assert all(asyncio.run(aio.call(GATHERS[name], client, keys[:-1])))
    assert reads_left(client) == {keys[-1]: 1}


def test_one_batch_or_one_lease_may_pass_the_bound(client):
    def read_in_parts():
        with client.lease("large") as lease:
            return sum(lease.read_into(bytearray(1 << 20), i << 20) for i in range(40))

    keys = [str(i) for i in range(17000)]
    client.put_many({"large": bytes(40 << 20), **dict.fromkeys(keys, b"x")}, reads=1)
    assert all(asyncio.run(aio.call(client.get_many, keys)))
    assert asyncio.run(aio.call(read_in_parts)) == 40 << 20
    assert reads_left(client) == {}


@pytest.mark.parametrize("way", ["call", "consume"])
def test_a_functions_batch_keeps_the_later_value_of_a_key(client, way):
    def step():
        client.get("rollout")
        items = [("state", bytes(100_000)), ("state", b"later")]
        client.put_many(items, keep=True, return_exceptions=True)

    client.put("rollout", bytes(200_000), reads=1)
    client.put("filler", bytes(total(client, "free_bytes") - 50_000), keep=True)
    asyncio.run(getattr(aio, way)(step))
    assert client.get("state") == b"later"


def test_a_consumer_that_goes_on_reading_frees_what_it_has_read(client):
    keys, value = [str(i) for i in range(200)], bytes(1 << 20)

    async def main():
        consumer = asyncio.create_task(aio.consume(lambda: [client.get(k, wait=20) for k in keys]))
        for key in keys:
            await aio.call(client.put, key, value, reads=1, wait=20)
        return await consumer

    assert asyncio.run(main()) == [value] * len(keys)


def test_a_function_whose_calls_are_quick_can_be_cancelled_and_can_clean_up(client):
    give_up = threading.Event()

    def produce():
        try:
            while not give_up.is_set():
                client.put("key", b"x")
        finally:
            client.put("cleaned up", b"x")

    async def main():
        task = asyncio.create_task(aio.call(produce))
        await asyncio.to_thread(client.get, "key", wait=20)
        task.cancel()
        ended, _ = await asyncio.wait([task], timeout=20)
        give_up.set()
        return ended

    assert asyncio.run(main())
    assert client.contains("cleaned up")


def test_a_cancelled_function_ends_though_its_wake_up_is_lost(client):
    async def main():
        began, go = threading.Event(), threading.Event()
        loop = asyncio.get_running_loop()
        loop.call_soon_threadsafe = lambda *_, **__: None  # As when Ctrl-C cuts a callback off.
        task = asyncio.create_task(aio.call(lambda: (began.set(), go.wait())))
        await asyncio.sleep(0)
        began.wait()
        task.cancel()
        go.set()
        return (await asyncio.wait([task], timeout=20))[0]

    with contextlib.closing(asyncio.new_event_loop()) as loop:
        assert loop.run_until_complete(main())


def test_ctrl_c_after_any_call_in_aio_call_uses_no_read(client):
    def interrupt_at(number):
        calls = itertools.count()

        def profile(frame, event, _):
            if (
                frame.f_code is aio._in_worker.__code__
                and event == "c_return"
                and next(calls) == number
            ):
                raise KeyboardInterrupt

        return profile

    client.put("key", b"x", reads=1)
    for number in itertools.count():
        sys.setprofile(interrupt_at(number))
        try:
            assert asyncio.run(aio.call(client.get, "key")) == b"x"
            break
        except KeyboardInterrupt:
            pass
        finally:
            sys.setprofile(None)
    assert number > 0
    assert reads_left(client) == {}


def failed_batch(client):
    client.put("key", b"x", reads=1)
    with pytest.raises(leasehold.InvalidArgument) as raised:
        client.get_many(["key", TOO_LONG])
    assert reads_left(client) == {"key": 1}
    return raised.value


def test_a_result_that_cannot_be_counted_gives_way_to_the_error(node):
    with leasehold.Client(node.addresses, timeout=0.5) as client:
        error = once_available(lambda: failed_batch(client))
        os.kill(node.pids[0], signal.SIGSTOP)
        try:
            os.waitid(os.P_PID, node.pids[0], os.WSTOPPED | os.WNOWAIT)
            assert isinstance(error.results[0], leasehold.Unavailable)
        finally:
            os.kill(node.pids[0], signal.SIGCONT)


def test_a_result_that_another_reader_has_had_meanwhile_is_a_miss(client):
    error = failed_batch(client)
    assert client.get("key") == b"x"
    assert error.results[0] is None
    error = failed_batch(client)
    assert client.get("key") == b"x"
    client.put("key", b"newer", reads=1)
    assert (error.results[0], reads_left(client)) == (None, {"key": 1})


def test_a_pickled_error_carries_only_values_that_have_counted(client):
    error = failed_batch(client)
    assert isinstance(pickle.loads(pickle.dumps(error)).results[0], leasehold.Unavailable)
    assert reads_left(client) == {"key": 1}
    assert error.results[0] == b"x"
    assert pickle.loads(pickle.dumps(error)).results[0] == b"x"
    assert reads_left(client) == {}
