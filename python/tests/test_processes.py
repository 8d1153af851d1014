"""The client in a process that forks, exits, handles signals or runs short of means."""

import os
import subprocess
import sys

import numpy as np
import pytest

from leasehold import tensors

PRELUDE = """
import asyncio, os, resource, signal, sys, threading, time
import leasehold
client = leasehold.Client(sys.argv[1], transport="tcp")
def fork(work):
    if (pid := os.fork()) == 0:
        signal.alarm(20)
        work()
        os._exit(0)
    return pid
def succeeds(pid):
    return os.waitpid(pid, 0)[1] == 0
def when_blocked(action, waiters="key_waiters"):
    def run():
        while client.stats()[0][waiters] == 0:
            time.sleep(0.001)
        action()
    threading.Thread(target=run).start()
"""


def run(node, program, **environment):
    command = [sys.executable, "-Wignore", "-c", PRELUDE + program, node.addresses]
    subprocess.run(command, check=True, timeout=120, env=os.environ | environment)


def test_a_child_that_is_forked_beside_the_first_call_can_call(node):
    program = """
threading.Thread(target=client.contains, args=["key"]).start()
children = [fork(lambda: client.contains("key")) for _ in range(4)]
assert all([*map(succeeds, children)])
"""
    for _ in range(20):
        run(node, program)


def test_a_child_that_is_forked_beside_a_lazy_import_can_make_it_too(node):
    program = """
class Slow:
    def find_spec(self, name, *_):
        if name == "leasehold._tree" and not importing.is_set():
            importing.set()
            return importlib.util.spec_from_loader(name, self)
    def create_module(self, spec):
        return None
    def exec_module(self, module):
        time.sleep(0.5)
        path = os.path.join(leasehold.__path__[0], "_tree.py")
        exec(open(path).read(), vars(module))
import importlib.util
importing = threading.Event()
sys.meta_path.insert(0, Slow())
threading.Thread(target=client.queue("work").put, args=[[1]]).start()
importing.wait()
assert succeeds(fork(lambda: client.queue("work").put([2])))
"""
    run(node, program)


def test_a_child_that_is_forked_while_a_batch_is_decoded_can_decode(node, client):
    client.queue("work").put_many([[1], [2]])
    program = """
from leasehold import tensors
decode, decoding = tensors.decode, threading.Event()
def never(_):
    tensors.decode = decode
    decoding.set()
    time.sleep(100)
tensors.decode = never
threading.Thread(target=lambda: client.queue("work").take().values, daemon=True).start()
decoding.wait()
assert succeeds(fork(lambda: client.queue("work").take().values[0]))
"""
    run(node, program)


def test_a_child_inherits_a_nodes_memory_only_for_an_open_view(node):
    program = """
def has_segment():
    links = [f"/proc/self/fd/{fd}" for fd in os.listdir("/proc/self/fd")]
    files = [os.stat(link) for link in links if os.path.exists(link)]
    large = {str(file.st_ino) for file in files if file.st_size >= 64 << 20}
    mapped = {line.split()[4] for line in open("/proc/self/maps")}
    return large | (mapped & segment)
def without():
    assert not has_segment()
    assert local.get("key") == b"x" * 9000
def with_view():
    assert view == b"x" * 9000
local, segment = leasehold.Client(sys.argv[1], transport="shm"), set()
local.put("key", b"x" * 9000)
assert (segment := has_segment())
assert succeeds(fork(without))
with local.lease("key").view() as view:
    assert succeeds(fork(with_view))
assert succeeds(fork(without))
"""
    run(node, program)


@pytest.mark.parametrize(
    "call",
    [
        "client.get_many(keys, decode=slowly)",
        "client.put_many((key, slowly(b'x')) for key in keys)",
    ],
)
def test_a_process_exits_cleanly_while_a_daemon_thread_is_called_back(node, client, call):
    tensors.put_many(client, {str(i): np.ones(3) for i in range(200)})
    program = f"""
import ctypes
keys, calls = [str(i) for i in range(200)], []
def slowly(value):
    calls.append(1)
    time.sleep(0.001)
    return value
class Linger:
    def __del__(self, sleep=ctypes.PyDLL(None).usleep):
        sleep(100_000)
linger = Linger()
sys.modules["lingering"] = type(sys)("lingering")
sys.modules["lingering"].linger = linger
del linger
threading.Thread(target=lambda: [{call} for _ in range(1000)], daemon=True).start()
while len(calls) < 50:
    time.sleep(0.001)
"""
    run(node, program, PYTHONMALLOC="debug")


BLOCKED_PUT = """
parent, value = os.getpid(), bytes(40 << 20)
client.put("filler", value, keep=True)
signal.signal(signal.SIGUSR1, handler)
when_blocked(lambda: os.kill(parent, signal.SIGUSR1), "room_waiters")
try:
    client.put("key", value, wait=10)
except leasehold.Unavailable:
    assert os.getpid() != parent and client.contains("filler")
    os._exit(0)
assert os.getpid() == parent
"""


def test_a_child_that_a_signal_handler_forks_takes_none_of_its_parents_replies(node):
    handler = """
def child():
    client.remove("filler")
    while client.stats()[0]["room_waiters"] > 0:
        pass
    client.get("none", wait=0.1)
def handler(*_):
    assert succeeds(fork(child))
"""
    run(node, handler + BLOCKED_PUT)


def test_a_child_that_returns_from_a_signal_handler_leaves_the_call_to_its_parent(node):
    handler = """
def handler(*_):
    if (pid := os.fork()) != 0:
        assert succeeds(pid)
        assert client.stats()[0]["room_waiters"] == 1
        client.remove("filler")
"""
    run(node, handler + BLOCKED_PUT)


def test_a_signal_handler_may_use_another_client_and_close_it(node, client):
    client.put("read", b"x", reads=1)
    program = """
other = leasehold.Client(sys.argv[1], transport="tcp")
def handler(*_):
    assert other.get("read") == b"x"
    thread = threading.Thread(target=other.put, args=["key", b"x"])
    thread.start()
    thread.join()
    other.close()
signal.signal(signal.SIGUSR1, handler)
when_blocked(lambda: os.kill(os.getpid(), signal.SIGUSR1))
assert client.get("key", wait=20) == b"x"
"""
    run(node, program, MALLOC_PERTURB_="165")


def test_more_calls_than_a_process_can_have_stacks_wait_their_turn(node, client):
    client.put("key", bytes(9000))
    program = """
from leasehold import aio
async def main():
    awaited = aio.AsyncClient(sys.argv[1], timeout=60)
    gets = [asyncio.ensure_future(awaited.get("key")) for _ in range(40_000)]
    await asyncio.sleep(0)
    time.sleep(2)  # Each needs the loop before it can end.
    gets.pop().cancel()
    assert {*await asyncio.gather(*gets)} == {bytes(9000)}
asyncio.run(main())
"""
    run(node, program)


def test_a_put_passes_more_waiting_gets_than_can_begin_and_ends_them(node):
    program = """
from leasehold import aio
async def main():
    awaited = aio.AsyncClient(sys.argv[1])
    gets = asyncio.gather(*[awaited.get("key", wait=100) for _ in range(22_000)])
    await asyncio.sleep(0)
    await asyncio.wait_for(awaited.put("key", b"x"), 10)
    assert {*await gets} == {b"x"}
asyncio.run(main())
"""
    run(node, program)


def test_calls_are_prompt_again_after_the_process_was_out_of_files(node):
    program = """
from leasehold import aio
async def main():
    await aio.AsyncClient(sys.argv[1]).put("key", b"x")
    awaited = aio.AsyncClient(sys.argv[1])
    usual = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (0, usual[1]))
    first = asyncio.ensure_future(awaited.get("key"))
    await asyncio.sleep(0.1)
    resource.setrlimit(resource.RLIMIT_NOFILE, usual)
    assert await first == b"x"
    await asyncio.wait_for(gets(awaited), 20)
async def gets(awaited):
    for _ in range(30):
        await asyncio.sleep(0.01)
        await awaited.get("key")
asyncio.run(main())
"""
    run(node, program)


def test_a_thread_that_cannot_start_fails_one_call_and_blocks_no_signal(node):
    program = """
import ctypes
from leasehold import aio
libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(256)
def give_threads_stacks_of(size):
    libc.pthread_attr_init(attributes)
    libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(size))
    libc.pthread_setattr_default_np(attributes)
async def main():
    awaited = aio.AsyncClient(sys.argv[1])
    give_threads_stacks_of(1 << 60)
    [error] = await asyncio.gather(awaited.contains("key"), return_exceptions=True)
    assert isinstance(error, leasehold.Unavailable), error
    assert not signal.pthread_sigmask(signal.SIG_BLOCK, [])
    give_threads_stacks_of(8 << 20)
    assert not await awaited.contains("key")
asyncio.run(main())
"""
    run(node, program)


def test_a_publish_that_cannot_start_a_thread_is_unavailable(node):
    program = """
import ctypes, numpy
from leasehold import weights
libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(256)
c = leasehold.Client(sys.argv[1])
weights.publish(c, "policy", [numpy.ones(9)])
libc.pthread_attr_init(attributes)
libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(1 << 60))
libc.pthread_setattr_default_np(attributes)
try:
    weights.publish(c, "policy", [numpy.zeros(9)])
except leasehold.Unavailable:
    assert weights.fetch(c, "policy").state[0].all()
else:
    sys.exit("it was published")
"""
    run(node, program)


def test_a_fork_that_waits_for_an_import_releases_no_lock_of_others(node):
    program = """
from leasehold import _imports
failures = []
sys.unraisablehook = failures.append
threading.Thread(target=_imports.load, args=["torch"]).start()
while "torch" not in sys.modules:
    time.sleep(0.001)
assert succeeds(fork(lambda: None))
assert not failures, failures[0].exc_value
"""
    run(node, program)
