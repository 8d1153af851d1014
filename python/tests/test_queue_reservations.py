"""Places in a queue, and takes that wait for stragglers. The simulator has them under faults."""

import asyncio
import multiprocessing
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import leasehold
from leasehold import aio, local
from waiting import until


@pytest.fixture(scope="module")
def cluster():
    with local.cluster(nodes=3, memory="64MiB", lease_ttl="2s") as running:
        yield running


@pytest.fixture
def spread(cluster):
    with leasehold.Client(cluster.addresses) as opened:
        yield opened
        opened.remove_prefix("q/")


def test_a_place_lasts_from_its_reservation_until_its_item_is_done(spread):
    queue = spread.queue("q", max_items=2)
    assert queue.reserve("a", step=7) and queue.reserve("b")
    assert queue.reserve("b", step=8)  # It needs no second place.
    assert queue.stats()["reserved"] == 2
    for refused in (
        lambda: queue.reserve("c"),
        lambda: queue.put(b"plain"),
        lambda: queue.put(b"part", item="c", part="p", parts=2, wait=0.05),
    ):
        with pytest.raises(leasehold.Full, match="max_items"):
            refused()
    assert queue.put(b"first", item="a") is True
    assert queue.put(b"again", item="a") is False
    with queue.take() as batch:
        assert (batch.values, batch.names, batch.steps) == ([b"first"], ["a"], [7])
        with pytest.raises(leasehold.Full):
            queue.reserve("c")
        batch.done()
    assert not queue.reserve("a")
    assert queue.reserve("c")
    queue.unreserve("c")
    results = queue.put_many([b"1", b"2"], return_exceptions=True)
    assert results[0] is None and isinstance(results[1], leasehold.Full)


def test_many_samplers_get_exactly_max_items(spread):
    queue = spread.queue("q", max_items=10)

    def has_place(name):
        try:
            return bool(queue.reserve(str(name)))
        except leasehold.Full:
            return False

    with ThreadPoolExecutor(16) as pool:
        assert sum(pool.map(has_place, range(64))) == 10


def test_a_reserved_size_fits_whatever_the_order_of_its_parts(spread):
    queue = spread.queue("q", limit=3 << 20)
    for name in "abc":
        queue.reserve(name, size=1 << 20)
    with pytest.raises(leasehold.Full, match="limit"):
        queue.reserve("d")
    for part, size in (("prompt", 1), ("answer", (1 << 20) - 1)):
        for name in "abc":
            assert queue.put(bytes(size), item=name, part=part, parts=2)
    assert queue.take(3, at_least=3, wait=10).sizes == [1 << 20] * 3


def reserve_and_begin(queue, begun):
    queue.reserve("dead", step=1)
    queue.put(b"x", item="dead", part="p", parts=2)
    begun.set()
    time.sleep(600)


def test_a_place_is_renewed_while_its_sampler_lives_and_no_longer(spread):
    queue = spread.queue("q", max_items=1)
    context = multiprocessing.get_context("fork")
    sampler = context.Process(target=reserve_and_begin, args=(queue, begun := context.Event()))
    sampler.start()
    try:
        assert begun.wait(30)
        with pytest.raises(leasehold.Full):
            queue.reserve("next", wait=5)
    finally:
        sampler.kill()
        sampler.join()
    assert queue.reserve("next", wait=30)


def test_a_put_in_another_client_has_the_reserved_step(spread, cluster):
    spread.queue("q").reserve("a", step=5)
    with leasehold.Client(cluster.addresses) as other:
        other.queue("q").put(bytes(4 << 20), item="a")
        assert other.queue("q").take().steps == [5]


def test_a_take_waits_for_stragglers_and_gives_the_lowest_steps(spread):
    queue = spread.queue("q")
    queue.reserve("slow", step=40)
    queue.reserve("young", step=41)
    for name, step in enumerate([42, 41, 42, 39]):
        queue.put(b"", item=str(name), step=step)
    assert not queue.take(3, min_step=40, stale="wait", wait=0.05)
    assert queue.take(1, min_step=40, stale="wait").steps == [39]  # No straggler is lower.
    with ThreadPoolExecutor(1) as pool:
        taking = pool.submit(queue.take, 3, at_least=3, min_step=40, stale="wait", wait=30)
        queue.put(b"", item="slow")
        batch = taking.result()
    assert (sorted(batch.steps), batch.dropped) == ([39, 40, 41], [])
    assert queue.take(9, at_least=9, min_step=40, stale="wait", wait=0.05).steps == [42, 42]
    assert queue.stats()["dropped"] == 0


def test_a_batch_names_what_was_dropped(client):
    queue = client.queue("q", max_items=5)
    queue.reserve("reserved", step=1)
    queue.put(b"", item="begun", part="p", parts=2, step=1)
    queue.put(b"", item="named", step=1)
    queue.put(b"", step=1)
    key = queue.take(2).keys[1]
    queue.put(b"fresh", step=2)
    batch = queue.take(5, min_step=2)
    assert sorted(batch.dropped) == sorted(["reserved", "begun", "named", key])
    assert batch.values == [b"fresh"]
    assert queue.take(min_step=2).dropped == []
    assert queue.put(b"late", item="reserved") is False
    until(lambda: queue.stats()["dropped"] == 4 and queue.stats()["reserved"] == 0)


def test_places_hold_through_a_save_and_a_load(spread, tmp_path):
    queue = spread.queue("q", max_items=2, limit=1 << 20)
    queue.reserve("a", step=3, size=1 << 19)
    queue.put(b"", item="b", step=4)
    spread.save("q/", tmp_path / "save")
    spread.load(tmp_path / "save", replace=True)
    with pytest.raises(leasehold.Full):
        queue.reserve("c")
    assert not queue.take(min_step=3, stale="wait")
    assert queue.put(bytes(1 << 19), item="a")
    assert sorted(queue.take(2, min_step=3, stale="wait").steps) == [3, 4]


def test_an_exception_gives_the_place_up(client):
    queue = client.queue("q", max_items=1)
    with pytest.raises(ZeroDivisionError), queue.reserve("a"):
        raise ZeroDivisionError
    with queue.reserve("b"):
        pass
    assert queue.stats()["reserved"] == 1


@pytest.mark.parametrize(
    "call",
    [
        lambda c: c.queue("q", max_items=0),
        lambda c: c.queue("q", max_items=-1),
        lambda c: c.queue("q", pack="zip"),
        lambda c: c.queue("q").reserve(""),
        lambda c: c.queue("q").reserve("a", size=-1),
        lambda c: c.queue("q").reserve("a", size=1 << 50),
        lambda c: c.queue("q").reserve("a", size=1 << 39),  # No node could hold it.
        lambda c: c.queue("q", limit=10).reserve("a", size=11),
        lambda c: c.queue("q").take(stale="keep"),
        lambda c: c.queue("q").take(stale="wait", set_aside=True),
    ],
)
def test_bad_arguments_are_refused(client, call):
    with pytest.raises(leasehold.InvalidArgument):
        call(client)


def test_coroutines_and_their_cancellation(node):
    async def main():
        async with aio.AsyncClient(node.addresses) as client:
            queue = client.queue("q", max_items=1)
            for turns in range(40):
                task = asyncio.ensure_future(queue.reserve("cancelled", wait=30))
                await asyncio.sleep(turns * 2e-5)
                if not task.cancel():
                    await queue.unreserve("cancelled")
                await asyncio.wait([task])
                del task
            async with await queue.reserve("a", step=1, wait=10) as place:
                assert place and not await queue.take(min_step=1, stale="wait", wait=0.01)
                assert await queue.put(b"x", item="a")
            batch = await queue.take(min_step=5, stale="wait")
            assert (batch.values, batch.steps, batch.dropped) == ([b"x"], [1], [])

    asyncio.run(main())


def test_a_take_does_not_wait_for_a_straggler_that_waits_for_it(client):
    queue = client.queue("q", limit=1000)
    queue.reserve("outgrown", step=1)
    queue.put(bytes(900), item="fresh", step=2)
    with ThreadPoolExecutor(1) as pool:
        putting = pool.submit(queue.put, bytes(900), item="outgrown", wait=20)
        with queue.take(min_step=1, stale="wait", wait=10) as batch:
            assert batch.names == ["fresh"] and batch.done() == [True]
        assert putting.result()


@pytest.mark.parametrize("way", ["put", "reserve"])
def test_writers_that_wait_for_one_name_share_its_place(spread, way):
    queue = spread.queue("q", max_items=1)
    queue.reserve("earlier")

    def write(part):
        if way == "reserve":
            return bool(queue.reserve("group", wait=10))
        return queue.put(b"", item="group", part=part, parts=8, wait=10)

    with ThreadPoolExecutor(8) as pool:
        written = pool.map(write, "abcdefgh")
        time.sleep(0.3)  # So that they meet in the line.
        queue.unreserve("earlier")
        assert [*written] == [True] * 8


def test_a_place_grows_while_other_samplers_wait_for_theirs(spread):
    queue = spread.queue("q", max_items=1, limit=1 << 20)
    queue.reserve("a", size=1000)
    with ThreadPoolExecutor(1) as pool:
        waiting = pool.submit(queue.reserve, "b", wait=10)
        time.sleep(0.3)  # So that it has the turn.
        assert queue.reserve("a", size=2000)
        queue.unreserve("a")
        assert waiting.result()


def test_a_put_that_fails_keeps_no_place(client):
    queue = client.queue("q", max_items=2, limit=1000)
    queue.put(bytes(900), item="fresh", step=2)
    with pytest.raises(leasehold.Full, match="limit"):
        queue.put(bytes(900), item="refused", step=1)
    assert queue.stats()["reserved"] == 0
    assert queue.take(min_step=1, stale="wait").names == ["fresh"]


def test_a_place_that_was_cleared_lets_no_put_pass_max_items(spread):
    queue = spread.queue("q", max_items=1)
    queue.reserve("cleared")
    spread.remove_prefix("q/")
    queue.put(b"", item="new")
    with pytest.raises(leasehold.Full, match="max_items"):
        queue.put(b"", item="cleared")


def test_plain_puts_that_wait_for_memory_keep_to_max_items(spread):
    queue = spread.queue("q", max_items=1)
    filler = {f"q/filler/{i}": bytes(1 << 18) for i in range(600)}
    spread.put_many(filler, keep=True, return_exceptions=True)
    with ThreadPoolExecutor(3) as pool:
        puts = [pool.submit(queue.put, bytes(1 << 20), wait=60) for _ in range(3)]
        time.sleep(3)  # Longer than a turn lasts by itself.
        spread.remove_prefix("q/filler/")
        counts = []
        for _ in puts:
            with queue.take(wait=30) as batch:
                time.sleep(0.2)  # For any other put that is under way.
                counts.append(queue.stats()["ready"] + len(batch))
                batch.done()
    assert counts == [1, 1, 1]


@pytest.mark.parametrize("other_call", ["before", "after"])
def test_a_cancelled_reserve_leaves_the_place_of_another_call(node, other_call):
    async def main():
        async with aio.AsyncClient(node.addresses) as client:
            queue = client.queue("q", max_items=1)
            for turns in range(200):
                if other_call == "before":
                    await queue.reserve("a", step=1)
                task = asyncio.ensure_future(queue.reserve("a", step=2))
                await asyncio.sleep(0)
                time.sleep(turns * 1e-5)  # The call goes on, and the loop does not hear of it.
                task.cancel()
                if other_call == "after":
                    await queue.reserve("a", step=1)
                await asyncio.wait([task])
                del task
                await asyncio.sleep(0.005)
                assert (await queue.stats())["reserved"] == 1
                await queue.unreserve("a")
                await queue.reserve("b", wait=5)
                await queue.unreserve("b")

    asyncio.run(main())


def test_a_second_attempt_has_the_room_that_the_first_left_set_aside(client):
    queue = client.queue("q", limit=4000)
    for name in "ab":
        queue.reserve(name, size=2000)
        queue.put(bytes(1000), item=name, part="prompt", parts=2)
        queue.unreserve(name)
    for name in "ab":
        with pytest.raises(leasehold.Full):
            queue.reserve(name, size=2001)
        assert queue.reserve(name, size=2000)


def test_a_take_does_not_wait_for_stragglers_whose_larger_sizes_wait_for_it(client):
    queue = client.queue("q", limit=1000)
    for name in "ab":
        queue.reserve(name, step=1, size=10)
    queue.put(bytes(900), item="fresh", step=2)
    with pytest.raises(leasehold.Full):
        queue.reserve("a", step=1, size=400)
    assert not queue.take(min_step=1, stale="wait")
    with ThreadPoolExecutor(2) as pool:
        growing = [pool.submit(queue.reserve, name, step=1, size=400, wait=20) for name in "ab"]
        with queue.take(min_step=1, stale="wait", wait=10) as batch:
            assert batch.names == ["fresh"] and batch.done() == [True]
        assert all(each.result() for each in growing)
    queue.put(b"", item="later", step=2)
    assert not queue.take(min_step=1, stale="wait")


def test_thousands_of_dropped_items_are_all_named(client):
    queue = client.queue("q")
    names = [str(i) for i in range(3000)]
    queue.put_many([b""] * len(names), item=names, part="p", parts=2, step=1)
    assert sorted(queue.take(min_step=2).dropped) == sorted(names)


def test_names_that_were_dropped_before_a_clear_are_not_reported(client):
    queue = client.queue("q")
    names = [str(i) for i in range(1500)]
    queue.put_many([b""] * len(names), item=names, part="p", parts=2, step=1)
    queue.put(b"", step=2)
    assert queue.take(min_step=2).done() == [True]  # It ends before it has heard of them all.
    queue.clear()
    assert queue.take(min_step=1).dropped == []


def test_a_take_for_stragglers_may_want_more_than_a_node_lists(client):
    queue = client.queue("q")
    count = (1 << 16) + 1
    queue.put_many([b""] * count, step=1)
    queue.reserve("later", step=1)
    assert len(queue.take(count, at_least=count, min_step=1, stale="wait", fetch=False)) == count
