"""Shares of a batch, and takes that fetch nothing or map what they can."""

import asyncio
import multiprocessing
import pickle

import numpy as np
import pytest
from torch.utils.data import DataLoader, IterableDataset

import leasehold
from leasehold import aio, local
from waiting import until


def copy_of(share):
    return pickle.loads(pickle.dumps(share))


def test_a_take_describes_its_items_without_their_bytes(any_client):
    queue = any_client.queue("q")
    queue.put(b"abc", step=3)
    queue.put_many([b"12345", b"67"], item="group", part=["x", "y"], parts=2, step=4)
    queue.put(b"")
    batch = queue.take(3, fetch=False)
    assert (batch.sizes, batch.steps) == ([3, 7, 0], [3, 4, None])
    assert batch.names == [None, "group", None]
    share = copy_of(batch[[1, 0]])
    assert (share.sizes, share.steps, share.names) == ([7, 3], [4, 3], ["group", None])
    assert share.keys == batch.keys[1::-1]
    assert share.values == [{"x": b"12345", "y": b"67"}, b"abc"]
    assert share[1:].done() == [True]
    assert share.done() == [True, False]
    assert batch[np.array([2])].values == [b""]
    assert batch.done() == [False, False, True]
    assert queue.stats()["bytes"] == 0


def finish(share):
    return [int(value.sum()) for value in share.values], share.done()


@pytest.mark.parametrize("method", ["fork", "spawn"])
def test_other_processes_fetch_and_finish_their_shares(client, method):
    queue = client.queue("q")
    queue.put_many([np.full(1000, n) for n in range(6)])
    with multiprocessing.get_context(method).Pool(2) as pool, queue.take(6, fetch=False) as batch:
        found = pool.map(finish, [batch[0::2], batch[1::2]])
    assert found == [([0, 2000, 4000], [True] * 3), ([1000, 3000, 5000], [True] * 3)]
    assert queue.stats()["done"] == 6


def test_a_forked_child_takes_shares_of_its_parents_batch(client):
    queue = client.queue("q")
    queue.put_many([np.ones(1), np.ones(2)])
    batch = queue.take(2, fetch=False)
    child = multiprocessing.get_context("fork").Process(target=lambda: finish(batch[[1]]))
    child.start()
    child.join()
    assert batch.done() == [True, False]


def test_a_share_ends_with_its_lease_and_leaves_the_next_taker_its_item(client):
    queue = client.queue("q")
    queue.put(b"item")
    with queue.take(fetch=False) as batch:
        share = copy_of(batch[:])
    for _ in range(2):
        with pytest.raises(leasehold.LeaseInvalid, match="handed back"):
            _ = share.values
        with pytest.raises(leasehold.LeaseInvalid, match="handed back"):
            share.done()
        share.hand_back()
        batch = queue.take() or batch
    assert batch.done() == [True]
    with pytest.raises(leasehold.LeaseInvalid, match="is done"):
        _ = share.values
    assert share.done() == [False]


def test_a_share_never_gives_the_parts_of_a_namesake(client):
    queue = client.queue("q")
    queue.put(b"old", item="i", part="p", parts=1)
    share = queue.take(fetch=False)[:]
    queue.clear()
    queue.put(b"new", item="i", part="p", parts=1)
    with pytest.raises(leasehold.LeaseInvalid):
        _ = share.values
    assert share.done() == [False]
    assert queue.take().values == [{"p": b"new"}]


def test_a_detached_batch_is_renewed_until_a_share_ends_each_item():
    with local.node("64MiB", lease_ttl="1s") as node, leasehold.Client(node.addresses) as client:
        queue = client.queue("q")
        queue.put_many([b"a", b"b"])
        with queue.take(2, fetch=False) as batch:
            share = copy_of(batch.detach())
        assert not queue.take(wait=2.5)
        assert share[:1].done() == [True]
        share.hand_back()
        assert queue.take().values == [b"b"]
        until(lambda: not batch._leases.holds_any())
        assert queue.take().values == [b"b"]  # The first taker has not taken it up again.


class Rollouts(IterableDataset):
    def __init__(self, queue):
        self.queue = queue

    def __iter__(self):
        while batch := self.queue.take(8):
            yield batch.values, batch.detach()


def test_a_loaders_workers_free_nothing_that_was_not_trained():
    with local.node("64MiB", lease_ttl="2s") as node, leasehold.Client(node.addresses) as client:
        queue = client.queue("q")
        queue.put_many([*range(200)])
        trained = []
        for values, share in DataLoader(Rollouts(queue), batch_size=None, num_workers=4):
            trained += values
            assert all(share.done())
            if len(trained) == 40:
                break
        rest = queue.take(160, at_least=160, wait=30)
        assert sorted(trained + rest.values) == [*range(200)]


@pytest.mark.parametrize("indices", [0, [True], [0, 0], [2], "0", None])
def test_bad_indices_are_refused(client, indices):
    queue = client.queue("q")
    queue.put_many([b"a", b"b"])
    with pytest.raises((TypeError, IndexError, leasehold.InvalidArgument)):
        queue.take(2)[indices]


def test_an_empty_share_works_and_a_batch_says_how_to_pickle_it(client):
    batch = client.queue("q").take(fetch=False)
    share = copy_of(batch[:])
    assert (batch.values, share.values, share.done(), bool(share)) == ([], [], [], False)
    with pytest.raises(TypeError, match=r"batch\[:\]"):
        pickle.dumps(batch)


@pytest.mark.parametrize("fetch", [True, False])
def test_a_view_maps_local_items_and_outlives_their_done(any_client, fetch):
    queue = any_client.queue("q")
    mapped = any_client.transports()[0]["transport"] == "shm"
    queue.put_many([np.full(1 << 20, 0.5), b"plain"])
    queue.put(np.ones(3), item="i", part="p", parts=1)
    with queue.take(3, view=True, fetch=fetch) as batch:
        array, plain, parts = batch.values
        assert batch.done() == [True] * 3
    del batch
    assert array.flags.writeable != mapped and parts["p"].flags.writeable != mapped
    for _ in range(16):  # Twice the node's memory.
        any_client.put("other", bytes(8 << 20))
    assert (array == 0.5).all() and plain == b"plain"
    del array, plain, parts
    any_client.remove("other")
    until(lambda: any_client.stats()[0]["payload_bytes"] == 0)


def test_coroutines(node):
    async def main():
        async with aio.AsyncClient(node.addresses) as client:
            queue = client.queue("q")
            await queue.put_many([b"a", b"bc", b"def"])
            async with await queue.take(3, fetch=False) as batch:
                assert batch.sizes == [1, 2, 3]
                assert await batch[:1].fetch() == [b"a"]
                share = queue.share(copy_of(batch[[2, 1]]))
                assert await share.fetch() == [b"def", b"bc"]
                assert await share.done([0]) == [True]
                await share.hand_back()
            async with await queue.take(3, view=True) as batch:
                assert batch.values == [b"a", b"bc"] and type(batch.values[0]) is memoryview
                assert await batch.done() == [True, True]

    asyncio.run(main())
