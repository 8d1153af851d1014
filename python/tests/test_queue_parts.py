"""Items made of parts, and ranks that take together."""

import asyncio
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import leasehold
from leasehold import _queue, aio


def await_figures(queue, **wanted):
    for _ in range(3000):
        if wanted.items() <= queue.stats().items():
            return
        assert not queue.take(wait=0.02)
    pytest.fail(str(queue.stats()))


def test_an_item_is_ready_at_its_last_part_and_repeats_do_nothing(any_client):
    queue = any_client.queue("q")
    queue.put(b"tokens", item="p", part="t", parts=2, step=7)
    queue.put(b"other", item="p", part="t", parts=2, step=1)
    assert not queue.take() and queue.stats()["unfinished"] == 1
    queue.put(0.5, item="p", part="r", parts=2, step=9)
    queue.take().hand_back()
    with queue.take(5) as batch:
        assert batch.values == [{"r": 0.5, "t": b"tokens"}]
        assert (batch.names, batch.steps, batch.redelivered) == (["p"], [7], [True])
        assert batch.done() == [True]
    queue.put_many([b"a", b"b"], item="p", part=["t", "r"], parts=2)
    assert not queue.take()
    assert {"bytes": 0, "done": 1, "repeated": 3}.items() <= queue.stats().items()


@pytest.mark.parametrize("size", [1, 5 << 20])
def test_a_put_says_whether_it_was_a_repeat(any_client, size):
    queue, value = any_client.queue("q"), bytes(size)
    assert queue.put(value, item="p", part="a", parts=2) is True
    assert queue.put(value, item="p", part="a", parts=2) is False
    assert queue.put(value, item="p", part="a", parts=2, step=3) is False
    assert queue.put_many([value] * 2, item="p", part=["a", "b"], parts=2) == [False, True]
    assert queue.take().done() == [True]
    assert queue.put(value, item="p", part="b", parts=2) is False
    assert queue.put(value) is None


def test_a_coroutines_put_says_whether_it_was_a_repeat(node):
    async def put_twice():
        async with aio.AsyncClient(node.addresses) as client:
            queue = client.queue("q")
            return [await queue.put(b"", item="p", part="a", parts=2) for _ in range(2)]

    assert asyncio.run(put_twice()) == [True, False]


@pytest.mark.parametrize(
    "wrong", [{"parts": 2}, {"part": "b"}, {"parts": 0}, {"item": "x" * 256}, {"part": None}]
)
def test_a_part_that_does_not_fit_is_refused(client, wrong):
    queue, right = client.queue("q"), {"item": "p", "part": "a", "parts": 1}
    queue.put(b"", **right)
    with pytest.raises(leasehold.InvalidArgument):
        queue.put(b"", **right | wrong)


def test_a_take_that_waits_for_stragglers_gets_a_whole_batch_at_the_limit(client):
    queue, names = client.queue("q", limit=1 << 20), [f"{n}" for n in range(100)]
    assert all(queue.put_many([bytes(5000)] * 100, item=names, part="prompt", parts=2))
    answer = {"part": "answer", "parts": 2, "wait": 120}
    with ThreadPoolExecutor(1) as pool:
        puts = pool.submit(queue.put_many, [bytes(100_000)] * 8, item=names[:8], **answer)
        taken = queue.take(8, at_least=8, stale="wait", wait=60).done()
        queue.clear()
    assert taken == puts.result() == [True] * 8


def test_a_limit_holds_back_only_new_items(client):
    queue = client.queue("q", limit=250)
    queue.put(bytes(100), item="p", part="a", parts=2)
    with pytest.raises(leasehold.Full):
        queue.put(bytes(100), item="new", part="a", parts=2)
    queue.put(bytes(5 << 20), item="p", part="b", parts=2)
    assert queue.take().done() == [True]
    queue.put(bytes(100), item="new", part="a", parts=2)
    queue.put(bytes(100), item="p", part="a", parts=2)


def test_items_end_whole_by_step_ttl_or_clear(client):
    queue = client.queue("q")
    queue.put_many([b"a", b"b"], item="whole", part=["a", "b"], parts=2, step=1)
    queue.put(b"a", item="old", part="a", parts=2, step=1)
    queue.put(b"a", item="brief", part="a", parts=3)
    queue.put(b"b", item="brief", part="b", parts=3, ttl=0.05)
    assert not queue.take(min_step=2)
    await_figures(queue, bytes=0, dropped=2, expired=1)
    queue.put(b"b", item="old", part="b", parts=2)
    assert queue.stats()["unfinished"] == 0
    queue.put(b"before", item="cleared", part="a", parts=1)
    queue.clear()
    queue.put(b"after", item="cleared", part="a", parts=1)
    assert queue.take(5).values == [{"a": b"after"}]


def test_writers_that_race_make_each_item_once(client):
    queue = client.queue("q")

    def write(writer):
        for n in range(100):
            queue.put(b"%d" % n, item=str(n), part=str(writer % 3), parts=3, step=writer)

    with ThreadPoolExecutor(6) as pool:
        list(pool.map(write, range(6)))
    batch = queue.take(200)
    assert sorted(zip(map(int, batch.names), batch.values, strict=True)) == [
        (n, dict.fromkeys("012", b"%d" % n)) for n in range(100)
    ]


def test_every_rank_gets_its_share_or_none_does(node, client):
    queue, votes, barrier = client.queue("q", max_deliveries=1), [], threading.Barrier(2)

    def group(vote):
        votes.append(vote)
        barrier.wait(60)
        return votes[-2:]

    async def second_rank():
        async with aio.AsyncClient(node.addresses) as other:
            await other.queue("q").put(b"", item="p", part="a", parts=1)
            return await (await other.queue("q").take(4, at_least=2, group=group)).done()

    def take_together():
        with ThreadPoolExecutor(1) as pool:
            first = pool.submit(lambda: queue.take(4, at_least=2, group=group).done())
            return asyncio.run(second_rank()), first.result()

    queue.put_many([b"1", b"2"])
    assert take_together() == ([], [])
    queue.put(b"4")
    assert take_together() == ([True] * 2, [True] * 2)


@pytest.mark.parametrize("wrong", [{"at_least": 0}, {"wait": "long"}, {}])
def test_a_rank_that_fails_tells_the_others(client, monkeypatch, wrong):
    def allocate(size):
        raise MemoryError

    queue, votes = client.queue("q"), []
    queue.put([0.5])
    monkeypatch.setattr(_queue, "allocate", allocate)
    with pytest.raises((leasehold.InvalidArgument, TypeError, MemoryError)):
        queue.take(group=lambda vote: votes.append(vote) or votes, **wrong)
    assert votes == [False]


@pytest.mark.parametrize("removed", [0, 1, 2])
def test_an_item_ends_with_any_of_its_keys(client, removed):
    queue = client.queue("q")
    queue.put_many([b"a", b"b"], item="p", part=["a", "b"], parts=2)
    assert client.remove(sorted(entry.key for entry in client.list("q/").objects)[removed])
    await_figures(queue, bytes=0, ready=0, expired=1)


def test_a_job_that_starts_again_after_a_clear_may_use_the_same_names(client):
    queue = client.queue("job/q")
    for run, clear in enumerate([queue.clear, lambda: client.remove_prefix("job/"), queue.clear]):
        queue.put_many([run, run], item="p", part=["a", "b"], parts=2)
        with queue.take() as batch:
            assert batch.values == [{"a": run, "b": run}] and batch.done() == [True]
        assert not clear()


def test_a_late_done_leaves_a_new_item_of_the_same_name(client):
    queue = client.queue("q")
    queue.put(b"old", item="p", part="a", parts=1)
    late = queue.take()
    queue.clear()
    queue.put(b"new", item="p", part="a", parts=1)
    assert late.done() == [False]
    assert queue.take().values == [{"a": b"new"}]


def test_a_part_that_comes_after_all_others_have_expired_does_nothing(client):
    queue = client.queue("q")
    queue.put(b"tokens", item="p", part="t", parts=2, ttl=0.05)
    await_figures(queue, bytes=0, expired=1)
    queue.put(0.5, item="p", part="r", parts=2)
    assert {"unfinished": 0, "repeated": 1}.items() <= queue.stats().items()


def test_the_largest_items_are_taken_whole(any_client):
    queue = any_client.queue("q" * 256)
    parts = {f"{n:0255}": b"%d" % n for n in range(1024)}
    for item, count in enumerate([1023, 1024, 1024]):
        names = [*parts][:count]
        queue.put_many(map(parts.get, names), item=f"{item:0255}", part=names, parts=count)
    with queue.take(3, at_least=3) as batch:
        assert sorted(map(len, batch.values)) == [1023, 1024, 1024] and parts in batch.values
        assert batch.done() == [True] * 3
    assert queue.stats()["bytes"] == 0


def test_the_time_that_other_ranks_take_is_not_part_of_the_timeout(node, client):
    client.queue("q").put_many([b"1", b"2", b"3"])
    hasty = leasehold.Client(node.addresses, timeout=2).queue("q")
    assert len(hasty.take(3, group=lambda vote: time.sleep(2.1) or [vote])) == 3


def keys_of(client):
    return sorted(entry.key for entry in client.scan("q/"))


@pytest.mark.parametrize("parts", [3, 4])
@pytest.mark.parametrize("removed", [0, 1, -1])
def test_all_of_an_item_has_gone_when_the_remove_of_one_key_returns(client, parts, removed):
    queue = client.queue("q")
    queue.put_many([b"old"] * 3, item="p", part=[*"abc"], parts=parts)
    keys = keys_of(client)
    assert client.remove(keys[removed])
    assert not any(client.contains_many(keys)) and not client.remove(keys[removed])
    queue.put(b"new", item="p", part="b", parts=1)
    assert queue.take().values == [{"b": b"new"}]


def test_remove_prefix_counts_every_key_of_an_item(client):
    client.queue("q").put_many([b"a", b"b"], item="whole", part=["a", "b"], parts=2)
    client.queue("q").put_many([b"a", b"b"], item="begun", part=["a", "b"], parts=3)
    assert len(keys_of(client)) == client.remove_prefix("q/") == 5


def test_the_key_of_a_done_item_is_a_miss_to_every_call(client):
    client.queue("q").put(b"a", item="p", part="a", parts=1)
    batch = client.queue("q").take()
    (key,) = batch.keys
    assert batch.done() == [True]
    assert client.get(key, wait=0.05) is None
    assert not client.contains(key) and not client.remove(key)


@pytest.mark.parametrize("when", ["at once", "waiting", "voting"])
def test_a_cancelled_rank_has_the_outcome_of_the_others(node, client, when):
    queue, votes, got, others_vote = client.queue("q"), [], [], threading.Event()

    def group(vote):
        votes.append(vote)
        return [vote, others_vote.wait(60)]

    async def rank(own):
        got.extend(await own.queue("q").take(wait=60, group=group))
        await asyncio.sleep(60)

    async def cancel_it():
        async with aio.AsyncClient(node.addresses) as own:
            task = asyncio.create_task(rank(own))
            await asyncio.sleep(0)
            while when != "at once" and not (votes or queue.stats()["takers"]):
                await asyncio.sleep(0.01)
            task.cancel()
            await asyncio.sleep(0)
            others_vote.set()
            await asyncio.wait([task])
            return task.cancelled()

    if when == "voting":
        queue.put(b"item")
    assert asyncio.run(cancel_it())
    assert (votes, got) == (([True], [b"item"]) if when == "voting" else ([False], []))


@pytest.mark.parametrize("bounds", [{}, {"limit": 1 << 20}, {"max_items": 2000}])
def test_one_call_puts_parts_of_many_items(client, bounds):
    queue, names = client.queue("q", **bounds), [str(n) for n in range(1100)]
    tokens = [name.encode() for name in names]
    assert queue.put_many(tokens, item=names, part="tokens", parts=2) == [True] * 1100
    mixed = queue.put_many(
        [b"a", b"b", b"c"], item=["0", "1", "0"], part=["r", "r", "tokens"], parts=2
    )
    assert mixed == [True, True, False]
    rewards = queue.put_many([b"z"] * 1100, item=names, part="r", parts=2)
    assert rewards == [False, False] + [True] * 1098
    assert queue.put_many([b"whole"], item=["named"]) == [True]
    batch = queue.take(2000)
    expected = {name: {"tokens": name.encode(), "r": b"z"} for name in names}
    expected["0"]["r"], expected["1"]["r"], expected["named"] = b"a", b"b", b"whole"
    assert dict(zip(batch.names, batch.values, strict=True)) == expected


@pytest.mark.parametrize(
    "names", [{"item": ["a"]}, {"item": ["a", "a"]}, {"item": ["a", ""]}, {"part": ["p"]}]
)
def test_names_that_do_not_match_their_values_store_nothing(client, names):
    queue = client.queue("q")
    with pytest.raises(leasehold.InvalidArgument):
        queue.put_many([b"1", b"2"], **{"item": ["a", "b"], "part": "p", "parts": 2, **names})
    assert queue.stats()["bytes"] == 0


def test_names_that_cannot_be_matched_with_their_values_are_refused(client):
    queue = client.queue("q")
    with pytest.raises(TypeError, match="no order"):
        queue.put_many([b"1", b"2"], item={"a", "b"})
    with pytest.raises(leasehold.InvalidArgument, match="an item's name was given twice"):
        queue.put_many([b"1", b"2"], item=["a", "a"])
    assert queue.stats()["ready"] == 0


@pytest.mark.parametrize("readers", [None, ["train"]])
@pytest.mark.parametrize("first", [None, 1])
def test_writers_of_parts_may_not_disagree_about_copies(client, readers, first):
    own, other = (
        client.queue("q", readers=readers, copies=n) for n in (first, None if first else 1)
    )
    own.put(b"a", item="p", part="a", parts=2)
    with pytest.raises(leasehold.InvalidArgument, match="copies=1"):
        other.put(b"b", item="p", part="b", parts=2)
    assert own.put(b"b", item="p", part="b", parts=2)
    assert other.put(b"a", item="next", part="a", parts=2)
    with pytest.raises(leasehold.InvalidArgument, match="copies=1"):
        own.put(b"b", item="next", part="b", parts=2)


def test_a_process_whose_first_put_is_a_repeat_is_warned_once(node, client):
    client.queue("q").put_many([b"", b""], item=["a", "b"])
    code = (
        "import sys, leasehold\n"
        "for name in sys.argv[2]: leasehold.Client(sys.argv[1]).queue('q').put(b'', item=name)"
    )
    for names, warnings in ("ab", 1), ("cab", 0):
        command = [sys.executable, "-c", code, node.addresses, names]
        said = subprocess.run(command, check=True, capture_output=True, text=True).stderr
        assert said.count("name is taken") == warnings
