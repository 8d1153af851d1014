"""Puts whose keys the system chooses."""

import asyncio
import multiprocessing
import os
import pickle
import signal
from collections import UserDict

import numpy as np
import pytest

import leasehold
from leasehold import aio, local, tensors
from waiting import total, until, until_total

MIB = 1 << 20


def listed(client, prefix=""):
    return sorted(each.key for each in client.scan(prefix))


def test_each_value_gets_an_ordinary_key_under_the_prefix(any_client):
    values = [os.urandom(size) for size in (0, 1, MIB, 9 * MIB)]
    keys = [any_client.put_under("job/", values[0]), *any_client.put_many_under("job/", values[1:])]
    assert any_client.get_many(keys) == values
    assert listed(any_client, "job/") == sorted(keys)
    assert all(key.isprintable() and len(key) == len("job/") + 28 for key in keys)
    assert any_client.put_many_under("job/", []) == []


def test_keep_reads_and_ttl_are_as_for_put(client):
    client.put_under("kept/", b"value", keep=True)
    assert [each.keep for each in client.scan("kept/")] == [True]
    (counted,) = client.put_many_under("counted/", [(b"two ", b"pieces")], reads=1)
    assert [client.get(counted), client.get(counted)] == [b"two pieces", None]
    brief = client.put_under("brief/", b"value", keep=True, ttl=0.05)
    until(lambda: not client.contains(brief))


def test_each_value_of_a_batch_may_have_a_retention_of_its_own(client):
    options = {"keep": [True, False, True], "reads": (None, 2, None), "ttl": [None, 600, 0.05]}
    kept, counted, brief = client.put_many_under("own/", [b"a", b"b", b"c"], **options)
    assert [each.keep for each in client.scan(kept)] == [True]
    assert [client.get(counted) for _ in range(3)] == [b"b", b"b", None]
    until(lambda: not client.contains(brief))
    assert client.put_many_under("own/", [], reads=[]) == []
    for bad in {"reads": [1]}, {"reads": [1, 0]}, {"keep": [True] * 3}, {"ttl": [1, -1]}:
        with pytest.raises(leasehold.InvalidArgument):
            client.put_many_under("own/", [b"a", b"b"], **bad)
    assert listed(client, "own/") == [kept]


def test_a_prefix_of_any_bytes_comes_back_in_its_key(client):
    key = client.put_under(b"\x00\xfe/", b"value")
    assert client.get(key) == b"value"
    assert listed(client, b"\x00\xfe/") == [key]


def test_an_iterator_may_fill_one_buffer_again_and_again(client):
    def filled():
        buffer = bytearray(1)
        for buffer[0] in range(3):
            yield buffer

    assert client.get_many(client.put_many_under("job/", filled())) == [b"\0", b"\1", b"\2"]


@pytest.mark.parametrize("prefix", ["{group}/", "a}", "p" * 997, b"\xff"])
def test_a_prefix_that_leaves_no_room_or_chooses_a_place_is_refused(client, prefix):
    with pytest.raises(leasehold.InvalidArgument, match="prefix"):
        client.put_under(prefix, b"value")
    with pytest.raises(leasehold.InvalidArgument, match="prefix"):
        client.put_many_under(prefix, [b"value"])
    assert listed(client) == []


@pytest.mark.parametrize(
    "values", [b"ab", "ab", bytearray(2), {b"a"}, {b"k": b"a"}, UserDict({b"k": b"a"}), [b"a", 1]]
)
def test_values_that_are_no_list_of_buffers_store_nothing(client, values):
    with pytest.raises(TypeError):
        client.put_many_under("job/", values)
    assert listed(client) == []


def test_a_batch_that_fails_in_part_gives_the_keys_of_the_rest(client):
    with pytest.raises(leasehold.Full) as raised:
        client.put_many_under("job/", [bytes(40 * MIB)] * 2 + [b"small"], keep=True)
    first, refused, last = raised.value.results
    assert isinstance(refused, leasehold.Full)
    assert listed(client) == sorted([first, last])


def test_arrays_and_nests_of_them(client):
    rollout = {"tokens": np.arange(5), "reward": 0.5}
    keys = [tensors.put_under(client, "job/", rollout, reads=1)]
    keys += tensors.put_many_under(client, "job/", [rollout] * 2)
    for value in tensors.get_many(client, keys):
        assert (value["tokens"].tolist(), value["reward"]) == ([0, 1, 2, 3, 4], 0.5)
    with pytest.raises(TypeError):
        tensors.put_many_under(client, "job/", rollout)


def test_awaited_puts_each_get_a_key_of_their_own(node):
    async def main():
        async with aio.AsyncClient(node.addresses) as client:
            values = [str(number).encode() for number in range(500)]
            keys = await asyncio.gather(*(client.put_under("job/", value) for value in values))
            keys += await client.put_many_under("job/", values)
            assert await client.get_many(keys) == values * 2

    asyncio.run(main())


def test_a_batch_that_is_cancelled_leaves_none_of_its_values(node, client):
    async def main():
        async with aio.AsyncClient(node.addresses) as writer:
            batch = writer.put_many_under("job/", [bytes(40 * MIB)] * 2, keep=True, wait=60)
            task = asyncio.create_task(batch)
            await asyncio.to_thread(until_total, client, "room_waiters", 1)
            assert total(client, "objects") == 1
            task.cancel()
            with pytest.raises(asyncio.CancelledError):
                await task
            await asyncio.to_thread(until, lambda: listed(client) == [])

    asyncio.run(main())


def test_a_batch_that_a_signal_ends_leaves_none_of_its_values(node, client):
    def stop_once_it_waits(*_):
        if total(client, "room_waiters"):
            raise KeyboardInterrupt
        signal.setitimer(signal.ITIMER_REAL, 0.05)  # A period would nest this in itself if slow.

    before = signal.signal(signal.SIGALRM, stop_once_it_waits)
    signal.setitimer(signal.ITIMER_REAL, 0.05)
    try:
        with leasehold.Client(node.addresses) as writer, pytest.raises(KeyboardInterrupt):
            writer.put_many_under("job/", [bytes(40 * MIB)] * 2, keep=True, wait=60)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, before)
    assert total(client, "puts") == 1
    assert listed(client) == []


def test_a_child_of_multiprocessing_removes_what_it_abandons_before_it_ends(client):
    def write():
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client.put_many_under("job/", [bytes(4096)] * 20_000, keep=True, wait=60)

    child = multiprocessing.get_context("fork").Process(target=write)
    child.start()
    until_total(client, "room_waiters", 1)
    os.kill(child.pid, signal.SIGINT)
    child.join()
    assert total(client, "puts") > 1000
    assert listed(client) == []


@pytest.mark.parametrize("nodes", [4, 6])
def test_a_job_fills_its_share_of_every_node_and_its_save_loads_elsewhere(client, tmp_path, nodes):
    value = bytes(MIB // 4)
    with (
        local.cluster(nodes=nodes, memory="32MiB") as cluster,
        leasehold.Client(cluster.addresses) as admin,
    ):
        secret = admin.create_job("job/", limit=16 * MIB)
        with leasehold.Client(cluster.addresses, secret=secret) as writer:
            with pytest.raises(leasehold.Unauthorized):
                writer.put_under("other/", value)
            results = writer.put_many_under("job/", [value] * 99, keep=True, return_exceptions=True)
            keys = [each for each in results if not isinstance(each, leasehold.Full)]
            # Four nodes form no pairs, so room on the last one has no partner for a second copy.
            filled = sorted(each["objects"] for each in admin.stats())[nodes == 4 :]
            assert min(filled) >= 0.9 * 128 / nodes
            assert (56 if nodes == 6 else 48) <= len(keys) <= 64
            writer.save("job/", tmp_path / "save")
    client.load(tmp_path / "save")
    keys.append(client.put_under("job/", value))
    assert listed(client) == sorted(keys)
    assert client.get_many(keys) == [value] * len(keys)


def test_one_copy_reaches_every_kind_of_call(node, client):
    async def put():
        async with aio.AsyncClient(node.addresses) as writer:
            return await writer.put_many_under("job/", [b"a"], copies=1)

    keys = [client.put_under("job/", b"a", copies=1), *asyncio.run(put())]
    array = tensors.put_under(client, "job/", np.arange(3), copies=1)
    assert client.get_many(keys) == [b"a", b"a"]
    assert tensors.get(client, array).tolist() == [0, 1, 2]
    queue = pickle.loads(pickle.dumps(client.queue("job/q", copies=1)))
    queue.put(b"whole")
    queue.put(b"named", item="name")
    assert ["{~" in key for key in listed(client)] == [True] * 6
    assert sorted(queue.take(2).values) == [b"named", b"whole"]


def test_a_listing_ends_after_the_last_single_partition(client):
    client.queue("q", copies=1).put(b"a", item="645", part="a", parts=2)
    assert [each.key[:15] for each in client.list().objects] == ["q/~queue/{~__~}"]


@pytest.mark.parametrize("copies", [0, -1, 2, 256])
def test_copies_that_the_cluster_cannot_keep_are_refused(client, copies):
    with pytest.raises(leasehold.InvalidArgument, match="copies"):
        client.put_under("job/", b"a", copies=copies)
    with pytest.raises(leasehold.InvalidArgument, match="copies"):
        client.queue("q", copies=copies).put(b"a")
