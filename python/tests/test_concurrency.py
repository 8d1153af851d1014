import contextlib
import multiprocessing
import os
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import torch

import leasehold
from leasehold import tensors
from waiting import total, until_total


def relay(client, name, count=200):
    for i in range(count):
        data = os.urandom(i * 37)
        client.put(f"{name}/{i}", data, keep=True)
        assert client.get(f"{name}/{i}") == data
        assert client.remove(f"{name}/{i}")


def in_child(function, *args):
    child = multiprocessing.get_context("fork").Process(target=function, args=args)
    child.start()
    return child


def succeeded(child):
    child.join()
    return child.exitcode == 0


def test_threads_share_a_client(any_client):
    with ThreadPoolExecutor(8) as pool:
        for job in [pool.submit(relay, any_client, name) for name in range(8)]:
            job.result()
    assert total(any_client, "puts") == 8 * 200


def test_threads_share_a_lease_while_it_is_released(client):
    data = os.urandom(1 << 16)
    client.put("key", data)

    def read_until_released(lease):
        with contextlib.suppress(leasehold.LeaseInvalid):
            while True:
                assert lease.read() == data == bytes(lease.view())
                lease.renew()

    with ThreadPoolExecutor(3) as pool:
        for _ in range(50):
            lease = client.lease("key")
            jobs = [pool.submit(read_until_released, lease) for _ in range(3)]
            client.contains("key")
            lease.release()
            for job in jobs:
                job.result()
    until_total(client, "leased_bytes", 0)


def test_a_buffer_cannot_be_resized_under_a_blocked_call(client):
    buffer = bytearray(3)
    with ThreadPoolExecutor() as pool:
        get = pool.submit(client.get_into, "key", buffer, wait=60)
        until_total(client, "key_waiters", 1)
        with pytest.raises(BufferError):
            buffer.clear()
        client.put("key", b"abc")
    assert (get.result(), buffer) == (3, b"abc")


def test_children_forked_amid_calls_use_the_same_client(any_client):
    with ThreadPoolExecutor(2) as pool:
        jobs = [pool.submit(relay, any_client, f"parent{i}", 1000) for i in range(2)]
        children = [in_child(relay, any_client, f"child{i}", 20) for i in range(10)]
        assert all(succeeded(child) for child in children)
        for job in jobs:
            job.result()


def test_a_child_never_releases_its_parents_leases(client):
    client.put("key", b"x" * 8192)
    lease, view = client.lease("key"), client.lease("key").view()

    def child():
        assert view == b"x" * 8192
        with pytest.raises(leasehold.LeaseInvalid):
            lease.read()
        lease.release()
        view.close()
        assert client.contains("key")

    assert succeeded(in_child(child))
    assert total(client, "releases") == 0
    assert lease.read() == view
    view.check()


class Rollouts(torch.utils.data.Dataset):
    def __init__(self, client):
        self.client = client

    def __len__(self):
        return 16

    def __getitem__(self, i):
        return tensors.get(self.client, f"rollout/{i}")


def test_data_loader_workers_read_through_their_parents_client(client):
    tensors.put_many(client, {f"rollout/{i}": torch.full((4,), i) for i in range(16)})
    loader = torch.utils.data.DataLoader(Rollouts(client), batch_size=4, num_workers=2)
    assert torch.cat([*loader])[:, 0].tolist() == [*range(16)]


@contextlib.contextmanager
def handling(number, handler):
    previous = signal.signal(number, handler)
    try:
        yield
    finally:
        signal.signal(number, previous)


BLOCKED_CALLS = {
    "key_waiters": lambda client: client.get("none", wait=200),
    "room_waiters": lambda client: client.put("key", bytes(32 << 20), wait=200),
}


@pytest.mark.timeout(60, method="thread")
@pytest.mark.parametrize("waiters", BLOCKED_CALLS)
def test_ctrl_c_ends_a_blocked_call_and_the_client_carries_on(any_client, waiters):
    def press_ctrl_c():
        until_total(any_client, waiters, 1)
        os.kill(os.getpid(), signal.SIGINT)

    any_client.put("filler", bytes(48 << 20), keep=True)
    # A background job inherits SIGINT as ignored.
    with handling(signal.SIGINT, signal.default_int_handler):
        threading.Thread(target=press_ctrl_c).start()
        with pytest.raises(KeyboardInterrupt):
            BLOCKED_CALLS[waiters](any_client)
    relay(any_client, "after", 3)
    # The interrupted put is withdrawn, and does not land once there is room.
    until_total(any_client, "room_waiters", 0)


def test_a_signal_handler_may_use_the_client_that_it_interrupts(client):
    def signal_when_blocked():
        until_total(client, "key_waiters", 1)
        os.kill(os.getpid(), signal.SIGUSR1)

    with handling(signal.SIGUSR1, lambda *_: client.put("key", b"from the handler")):
        threading.Thread(target=signal_when_blocked).start()
        assert client.get("key", wait=20) == b"from the handler"


def test_a_process_exits_cleanly_with_daemon_threads_in_calls(node, client):
    client.put("key", b"x")
    script = f"""
import leasehold, threading
client = leasehold.Client({node.addresses!r})
def spin():
    while True:
        client.get("key")
for target in [spin, spin, lambda: client.get("none", wait=200)]:
    threading.Thread(target=target, daemon=True).start()
while client.stats()[0]["key_waiters"] == 0:
    pass
"""
    ended = subprocess.run([sys.executable, "-c", script], capture_output=True, check=False)
    assert (ended.returncode, ended.stderr) == (0, b"")


def test_a_process_sends_its_releases_before_it_exits(node, client):
    client.put_many({"read": b"x", "held": b"y"})
    script = f"""
import leasehold
client = leasehold.Client({node.addresses!r})
lease = client.lease("held")
client.get("read")
"""
    subprocess.run([sys.executable, "-c", script], check=True)
    until_total(client, "releases", 2)
