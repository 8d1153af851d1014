"""Work queues from Python. Their promises under faults are tested in C++, and by the chaos test."""

import asyncio
import collections
import pickle
import signal

import numpy as np
import pytest
import torch

import leasehold
from leasehold import aio


def test_items_come_back_as_they_were_put(any_client):
    queue = any_client.queue("job/rollouts")
    nest = {"tokens": torch.arange(5), "logits": np.ones((2, 3), np.float16), "reward": 0.5}
    queue.put(b"plain", step=7)
    queue.put_many([bytearray(b""), [b"several", b"values"], nest], step=8)
    with queue.take(10) as batch:
        *others, found = batch.values
        assert others == [b"plain", b"", [b"several", b"values"]]
        assert torch.equal(found["tokens"], nest["tokens"])
        assert (found["logits"] == nest["logits"]).all() and found["reward"] == 0.5
        assert batch.steps == [7, 8, 8, 8]
        assert batch.done() == [True] * 4
        assert batch.done() == [False] * 4
    assert not queue.take()
    assert queue.stats()["done"] == 4


def test_the_memory_of_an_item_is_used_again_only_once_nothing_refers_to_it(any_client):
    queue = any_client.queue("q")

    def relay(number):
        queue.put({"odd": np.ones(3, np.uint8), "large": torch.full((1 << 18,), number)})
        with queue.take() as batch:
            batch.done()
            return batch.values[0]["large"][1:]

    first, second = relay(1), relay(2)
    place = second.data_ptr()
    del second
    third, fourth = relay(3), relay(4)
    assert third.data_ptr() == place
    for number, tensor in [(1, first), (3, third), (4, fourth)]:
        assert (tensor == number).all()


def test_leaving_a_batch_hands_back_what_is_not_done(client):
    queue = client.queue("q")
    queue.put_many([b"a", b"b", b"c"])
    with pytest.raises(ZeroDivisionError), queue.take(3) as first:
        first.done([-1])
        raise ZeroDivisionError
    second = queue.take(3)
    assert [*second] == [b"a", b"b"]
    assert second.redelivered == [True, True]
    assert second.keys == first.keys[:2]
    del second
    assert len(queue.take(3)) == 2


def test_stale_items_are_dropped_and_a_limit_holds(client):
    queue = client.queue("q", limit=2000)
    queue.put(bytes(1000), step=1)
    queue.put(bytes(1000), step=2)
    with pytest.raises(leasehold.Full, match="limit"):
        queue.put(b"more")
    assert queue.take(2, min_step=2).steps == [2]
    queue.put(b"more", wait=5)
    assert queue.stats()["dropped"] == 1
    queue.clear()
    assert queue.stats()["bytes"] == 0


def test_a_queue_can_be_sent_to_another_process(client):
    pickle.loads(pickle.dumps(client.queue("q"))).put(b"item")
    assert client.queue("q").take().values == [b"item"]


def test_bad_arguments_are_refused(client):
    queue = client.queue("q")
    for call in (
        lambda: client.queue(""),
        lambda: client.queue("q", limit=0),
        lambda: client.queue("q", max_deliveries=-1),
        lambda: queue.put(b"", step=-1),
        lambda: queue.put(b"", ttl=0),
        lambda: queue.take(0),
        lambda: queue.take(1, at_least=2),
    ):
        with pytest.raises(leasehold.InvalidArgument):
            call()
    for call in (lambda: queue.put(object()), lambda: queue.put_many(b"ab")):
        with pytest.raises(TypeError):
            call()
    assert queue.stats()["ready"] == 0


@pytest.mark.parametrize("kind", [list, np.array, torch.tensor])
def test_done_takes_indices_and_refuses_masks(client, kind):
    queue = client.queue("q")
    queue.put_many([b"a", b"b", b"c", b"d"])
    with queue.take(4) as batch:
        with pytest.raises(TypeError, match="mask"):
            batch.done(kind([False, False, True, True]))
        with pytest.raises(leasehold.InvalidArgument, match="mask"):
            batch.done(kind([0, 0, 1, 1]))
        assert batch.done(kind([2, 3])) == [True, True]
    assert queue.take(4).values == [b"a", b"b"]


@pytest.mark.parametrize(
    "one", [b"\0", collections.UserDict({0: False}), collections.namedtuple("Rollout", "step")(0)]
)
def test_one_value_is_not_taken_for_a_list(client, one):
    queue = client.queue("q")
    queue.put(b"item")
    with queue.take() as batch:
        for call in (queue.put_many, batch.done):
            with pytest.raises(TypeError):
                call(one)
    assert queue.take(2).values == [b"item"]


def test_short_batches_that_are_handed_back_set_nothing_aside(client):
    queue = client.queue("q", max_deliveries=1)
    queue.put(b"early")
    with queue.take(2, at_least=2) as batch:
        assert batch.values == [b"early"]
    queue.take(2, at_least=2).hand_back()
    batch = queue.take(2, at_least=2)
    assert batch.values == [b"early"]
    batch.hand_back(failed=False)
    assert queue.take(2, at_least=2).redelivered == [True]
    queue.put(b"later")
    assert queue.take(2, at_least=2).done() == [True, True]


def test_a_short_batch_that_was_tried_counts(client):
    def raises(batch):
        with pytest.raises(ZeroDivisionError), batch:
            raise ZeroDivisionError

    def catches(batch):
        try:
            raise ZeroDivisionError
        except ZeroDivisionError:
            batch.hand_back()

    queue = client.queue("q", max_deliveries=1)
    ways = [raises, catches, lambda batch: batch.hand_back(failed=True)]
    ways += [lambda batch: batch.done([]), lambda batch: batch.values]
    ways += [lambda batch: batch.values and batch.hand_back()]
    for count, way in enumerate(ways, 1):
        queue.put(b"item")
        way(queue.take(2, at_least=2))
        assert queue.stats()["set_aside"] == count


def test_an_interrupted_take_hands_its_items_back_unread(client):
    queue = client.queue("q")
    queue.put(b"item")
    before = signal.signal(signal.SIGALRM, signal.default_int_handler)
    try:
        with pytest.raises(KeyboardInterrupt):
            signal.setitimer(signal.ITIMER_REAL, 0.2)
            queue.take(2, at_least=2, wait=30)
    finally:
        signal.signal(signal.SIGALRM, before)
    assert queue.take(wait=10).redelivered == [False]


def test_asyncio_takers_wait_side_by_side(node):
    async def take_one(queue):
        async with await queue.take(wait=30) as batch:
            assert await batch.done() == [True]
            return batch.values[0]

    async def main():
        async with aio.AsyncClient(node.addresses) as client:
            queue = client.queue("q")
            takers = asyncio.gather(*(take_one(queue) for _ in range(20)))
            await queue.put_many([np.array(n) for n in range(20)])
            assert sorted(await takers) == [*range(20)]
            assert (await queue.stats())["done"] == 20

    asyncio.run(main())


def test_a_take_that_is_cancelled_at_any_moment_loses_nothing(node):
    async def main():
        async with aio.AsyncClient(node.addresses) as client:
            queue = client.queue("q")
            for moment in range(100):
                await queue.put(b"item")
                take = asyncio.ensure_future(queue.take(2, at_least=1 + moment % 2, wait=30))
                await asyncio.sleep(moment * 1e-5)
                take.cancel()
                try:
                    batch = await take
                except asyncio.CancelledError:
                    batch = await queue.take(wait=10)
                assert batch.redelivered == [False]
                await batch.done()

    asyncio.run(main())


@pytest.mark.parametrize("awaited", [False, True])
def test_a_batch_can_be_finished_after_its_client_is_closed(node, client, awaited):
    async def take_close_and_finish():
        async with aio.AsyncClient(node.addresses) as taker:
            batch = await taker.queue("q").take(2, wait=10, at_least=2)
        async with batch:
            return await batch.done([0])

    client.queue("q").put_many([b"x", b"x"])
    if awaited:
        assert asyncio.run(take_close_and_finish()) == [True]
    else:
        with leasehold.Client(node.addresses) as taker:
            batch = taker.queue("q").take(2, wait=10, at_least=2)
        with batch:
            assert batch.done([0]) == [True]
    assert client.queue("q").take(2, wait=10).done() == [True]
