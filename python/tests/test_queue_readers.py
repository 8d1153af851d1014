"""Queues with several readers."""

import asyncio
import contextlib
import pickle
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import leasehold
from leasehold import InvalidArgument, LeaseInvalid, aio, local
from waiting import until

READERS = ["reward", "train"]


@pytest.fixture
def spread():
    with local.cluster(3, "64MiB") as running, leasehold.Client(running.addresses) as opened:
        yield opened


def take(queue, count, reader, **options):
    """A take that does not wait may end before it has asked every node."""
    return queue.take(count, at_least=count, wait=60, reader=reader, **options)


def fill(queue, count, **options):
    names = [f"{n}" for n in range(count)]
    assert all(queue.put_many([n.encode() for n in names], item=names, part="tokens", **options))
    return names


def by_name(batch):
    return dict(zip(batch.names, batch.values, strict=True))


def test_an_item_is_stored_once_and_goes_with_its_last_reader(spread):
    queue = spread.queue("q", readers=["a", "b", "c"])
    queue.put(np.arange(100_000.0), step=3)
    size = queue.stats()["bytes"]
    assert 800_000 < size < 810_000
    for reader in "abc":
        assert queue.stats()["bytes"] == size
        with queue.take(2, reader=reader) as batch:
            assert (batch.values[0][-1], batch.steps) == (99_999, [3])
            assert (queue.stats()["taken"], queue.stats(reader)["taken"]) == (1, 1)
            assert batch.done() == [True]
        assert not queue.take(reader=reader)
        assert queue.stats(reader)["done"] == 1
    assert (queue.stats()["bytes"], queue.stats()["done"]) == (0, 1)
    assert not spread.list("q/").objects


def test_a_take_waits_for_its_parts_and_fetches_only_those(spread):
    queue = spread.queue("q", readers=READERS)
    names = fill(queue, 20, step=7)
    queue.put_many([bytes(1000)] * 20, item=names, part="image")
    assert not queue.take(reader="train", parts=["tokens", "reward"])
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(
            queue.take, 20, at_least=20, wait=60, reader="train", after=["reward"]
        )
        with take(queue, 20, "reward", parts=["tokens"]) as batch:
            assert by_name(batch) == {name: {"tokens": name.encode()} for name in names}
            scores = [float(name) for name in batch.names]
            assert batch.done(add={"reward": scores, "why": [b"so"] * 20}) == [True] * 20
        batch = waiting.result()
    assert by_name(batch)["3"] == {"image": bytes(1000), "reward": 3, "tokens": b"3", "why": b"so"}
    batch.hand_back()
    with take(queue, 20, "train", parts=["reward"]) as batch:
        assert (batch.steps, batch[:].steps) == ([7] * 20, [7] * 20)
        assert by_name(batch)["5"] == {"reward": 5}
        assert all(batch.done())
    assert queue.put(b"late", item="3", part="tokens") is False
    assert queue.stats()["bytes"] == 0


def test_takers_of_one_reader_may_wait_for_different_parts(spread):
    queue = spread.queue("q", readers=READERS)
    with ThreadPoolExecutor() as pool:
        takes = [pool.submit(queue.take, reader="train", parts=[part], wait=60) for part in "xy"]
        until(lambda: queue.stats("train")["takers"] == 2)
        queue.put_many([b"1", b"2"], item=["has x", "has y"], part=["x", "y"])
        assert [each.result().names for each in takes] == [["has x"], ["has y"]]


def test_a_count_of_parts_keeps_an_item_from_all_readers_until_then(client):
    queue = client.queue("q", readers=READERS)
    queue.put(b"1", item="i", part="x", parts=2)
    assert not queue.take(reader="train")
    assert queue.stats()["unfinished"] == 1
    queue.put(b"2", item="i", part="y", parts=2)
    assert queue.take(reader="train").values == [{"x": b"1", "y": b"2"}]


def test_an_episode_grows_for_more_turns_than_it_has_deliveries(any_client):
    queue = any_client.queue("q", readers=READERS, max_deliveries=2)
    fill(queue, 1)
    for turn in range(12):
        batch = queue.take(reader="reward")
        assert (len(batch.values[0]), batch.redelivered) == (turn + 1, [False])
        assert batch.hand_back(add={f"turn{turn}": [bytes(1000)]}) == [True]
        with pytest.raises(LeaseInvalid):
            batch.done()
    assert queue.stats()["bytes"] == 12_001


def test_a_taker_whose_lease_has_ended_adds_nothing(client):
    queue = client.queue("q", readers=READERS)
    fill(queue, 1)
    first = queue.take(reader="reward")
    late = pickle.loads(pickle.dumps(first[:]))
    first.hand_back()
    second = queue.take(reader="reward")
    for end in late.done, late.hand_back:
        with pytest.raises(LeaseInvalid):
            end(add={"reward": [b"late"], "why": [b"late"]})
    assert pickle.loads(pickle.dumps(second[:])).done(add={"reward": [b"live"]}) == [True]
    assert late.done(add={"other": [b"late"]}) == [False]
    assert queue.take(reader="train").values == [{"tokens": b"0", "reward": b"live"}]


def test_an_addition_that_does_not_fit_leaves_nothing(client):
    queue = client.queue("q", readers=READERS)
    fill(queue, 1)
    client.put("ballast", bytes(48 << 20), keep=True)
    with queue.take(reader="reward") as batch, pytest.raises(leasehold.Full):
        batch.done(add={"small": [b"x"], "large": [bytes(32 << 20)]})
    assert queue.take(reader="train").values == [{"tokens": b"0"}]
    until(lambda: queue.stats()["bytes"] == 1)
    assert queue.take(reader="reward").done(add={"small": [b"y"]}) == [True]


def test_each_reader_sets_aside_and_drops_for_itself(spread):
    queue = spread.queue("q", readers=READERS, max_deliveries=1)
    fill(queue, 1, step=1)
    queue.take(reader="reward").hand_back(failed=True)
    assert not queue.take(reader="reward")
    assert (queue.stats()["set_aside"], queue.stats("train")["ready"]) == (1, 1)
    assert queue.take(reader="train", parts=["reward"], min_step=2).dropped == ["0"]
    assert not queue.take(reader="train")
    with queue.take(reader="reward", set_aside=True) as batch:
        assert batch.done() == [True]
    until(lambda: queue.stats()["dropped"] == 1)
    assert queue.stats()["bytes"] == 0


def test_an_item_keeps_its_place_until_every_reader_is_done(spread):
    queue = spread.queue("q", readers=READERS, max_items=2, limit=1 << 20)
    assert queue.reserve("a", step=4, size=600_000)
    queue.put(b"a", item="a", part="tokens")
    with pytest.raises(leasehold.Full):
        queue.reserve("b", size=600_000)
    queue.put(b"b", item="b", part="tokens")
    queue.put(b"more", item="b", part="more")
    assert (queue.stats()["ready"], queue.stats()["reserved"]) == (2, 0)
    for reader in READERS:
        with pytest.raises(leasehold.Full):
            queue.put(b"c", item="c", part="tokens")
        with take(queue, 2, reader) as batch:
            assert dict(zip(batch.names, batch.steps, strict=True)) == {"a": 4, "b": None}
            batch.done()
    assert not queue.reserve("a")
    assert queue.reserve("c", size=1 << 20, wait=60)


@pytest.mark.parametrize(("parts", "stale"), [(None, "drop"), (2, "drop"), (None, "wait")])
def test_the_limit_holds_when_small_parts_come_first(spread, parts, stale):
    queue, size = spread.queue("q", readers=READERS, limit=1 << 20), 100_000
    names = fill(queue, 200, parts=parts)
    large = {"part": "image", "parts": parts}
    puts = queue.put_many([bytes(size)] * 200, item=names, return_exceptions=True, **large)
    left = [name for name, put in zip(names, puts, strict=True) if put is not True]
    assert all(put is True or isinstance(put, leasehold.Full) for put in puts)
    assert queue.stats()["bytes"] < 4 << 20  # A slow run passes the overdrafts on a few times.

    def score():
        for _ in range(200):
            take(queue, 1, "reward", parts=["image"]).done(add={"reward": [b"r"]})

    with ThreadPoolExecutor(len(left) + 1) as pool:
        puts = [pool.submit(queue.put, bytes(size), item=n, wait=120, **large) for n in left]
        pool.submit(score)
        for _ in range(8):  # Each batch is larger than the limit.
            assert take(queue, 25, "train", after=["reward"], stale=stale).done() == [True] * 25
        assert all(put.result() for put in puts)


def test_readers_that_wait_for_whole_batches_do_not_hold_each_other_back(client):
    queue = client.queue("q", readers=["a", "b"], limit=1 << 20)
    fill(queue, 96, step=1)
    first, second = take(queue, 16, "a"), take(queue, 8, "a")
    second.done(add={"a": [bytes(100_000)] * 8})
    take(queue, 8, "b").done(add={"b": [bytes(100_000)] * 8})
    first.hand_back()

    def finish(reader):
        return sum(sum(take(queue, 11, reader, stale="wait").done()) for _ in range(8))

    with ThreadPoolExecutor() as pool:
        assert list(pool.map(finish, "ab", timeout=40)) == [88, 88]


def test_a_full_queue_holds_back_no_reader_that_adds_little(client):
    queue = client.queue("q", readers=READERS, limit=1 << 20)
    stored = queue.put_many([bytes(10_000)] * 200, return_exceptions=True).count(None)
    for _ in range(stored):
        queue.take(reader="reward").done(add={"reward": [bytes(1000)]})
    assert queue.stats()["bytes"] == stored * 11_000 > 1 << 20


def test_a_trainer_waits_for_a_straggler_that_is_with_another_reader(spread):
    queue = spread.queue("q", readers=READERS)
    queue.put(b"", item="old", part="tokens", step=1)
    scoring = queue.take(reader="reward")
    queue.put_many([b"", b""], item="new", part=["tokens", "reward"], step=2)
    options = {"reader": "train", "parts": ["reward"], "min_step": 1, "stale": "wait"}
    assert not queue.take(**options)
    scoring.done(add={"reward": [b""]})
    assert queue.take(**options).names == ["old"]


def test_a_ttl_a_remove_and_a_clear_end_an_item_for_all(spread):
    queue = spread.queue("q", readers=READERS)
    fill(queue, 3)
    queue.put(b"", item="0", part="brief", ttl=0.05)
    until(lambda: queue.stats()["expired"] == 1)
    batch = take(queue, 2, "reward")
    assert spread.remove(batch.keys[0])
    assert queue.take(3, reader="train").names == batch.names[1:]
    queue.clear()
    assert not spread.list("q/").objects
    fill(queue, 3)
    assert batch.done() == [False, False]
    assert len(take(queue, 3, "reward")) == 3


def test_a_save_has_how_far_each_reader_is(spread, client, tmp_path):
    queue = spread.queue("q", readers=READERS, max_deliveries=1)
    fill(queue, 4)
    batch = take(queue, 4, "reward")
    scored, grown, failed, held = batch.names
    batch.done([0], add={"reward": [b"r"], "why": [b"w"]})
    batch.hand_back([1], add={"turn": [b"t"]})
    batch[[2]].hand_back()
    spread.save("q/", tmp_path / "save")
    for loader in client, spread:
        loader.load(tmp_path / "save", replace=True)
        loaded = loader.queue("q", readers=READERS, max_deliveries=1)
        assert batch.done([3]) == [loader is client]
        with take(loaded, 2, "reward") as rest:
            assert {name: len(parts) for name, parts in by_name(rest).items()} == {
                grown: 2,
                held: 1,
            }
            rest.done()
        assert loaded.take(4, reader="reward", set_aside=True).names == [failed]
        with take(loaded, 4, "train") as rest:
            assert by_name(rest)[scored] == {"tokens": scored.encode(), "reward": b"r", "why": b"w"}
            rest.done()
        assert loaded.stats()["set_aside"] == 1


@contextlib.contextmanager
def load_with_a_lapsed_lock(node, queue, folder):
    """Its loader is stopped once it has stored some bytes, and finishes after the block."""
    code = "import sys, leasehold; leasehold.Client(sys.argv[1]).load(sys.argv[2])"
    with subprocess.Popen([sys.executable, "-c", code, node.addresses, folder]) as load:
        while queue.stats()["bytes"] == 0 and load.poll() is None:
            pass
        load.send_signal(signal.SIGSTOP)
        try:
            time.sleep(5.5)  # The lock lasts for 5 s.
            yield
        finally:
            load.send_signal(signal.SIGCONT)
    assert load.returncode == 0


def test_a_loader_that_stalls_past_its_lock_shows_only_whole_items(node, client, tmp_path):
    queue, names = client.queue("q", readers=READERS), [f"{n}" for n in range(200)]
    for part in range(100):
        assert all(queue.put_many([b"x"] * len(names), item=names, part=f"{part}"))
    client.save("q/", tmp_path / "save")
    queue.clear()
    with (
        load_with_a_lapsed_lock(node, queue, tmp_path / "save"),
        queue.take(len(names), reader="train", wait=0.5) as early,
    ):
        sizes = early.sizes
    assert sizes == [100] * len(sizes)
    assert take(queue, len(names), "train").sizes == [100] * len(names)


def test_a_writer_beside_a_stalled_loader_makes_no_item_ready_early(node, client, tmp_path):
    queue, names = client.queue("q", readers=READERS), [f"{n}" for n in range(2000)]
    for part in range(10):
        assert all(queue.put_many([b"x"] * len(names), item=names, part=f"{part}"))
    client.save("q/", tmp_path / "save")
    queue.clear()
    with load_with_a_lapsed_lock(node, queue, tmp_path / "save"):
        assert all(queue.put_many([b"x"] * len(names), item=names, part="new"))
        with queue.take(len(names), reader="train", wait=0.5) as early:
            sizes = early.sizes
    assert sizes == [11] * len(sizes)
    assert take(queue, len(names), "train").sizes == [11] * len(names)


@pytest.mark.parametrize("parts", [None, 2])
def test_a_loaded_item_is_as_open_to_its_writers_as_it_was(client, tmp_path, parts):
    queue = client.queue("q", readers=READERS)
    queue.put_many([b"", b""], item="i", part=["a", "b"], parts=parts)
    for more in "cd":
        client.save("q/", tmp_path / more)
        client.load(tmp_path / more, replace=True)
        assert bool(queue.reserve("i")) == (parts is None)
        assert queue.put(b"", item="i", part=more)
    assert sorted(take(queue, 1, "train").values[0]) == [*"abcd"]


def test_a_loader_that_stalls_past_its_lock_loses_no_readers_work(node, client, tmp_path):
    queue, count = client.queue("q", readers=[*"abc"]), 4000
    fill(queue, count)
    take(queue, count, "a").done()
    take(queue, count, "b").done(add={"x": [b"x"] * count, "y": [b"y"] * count})
    client.save("q/", tmp_path / "save")
    queue.clear()
    with load_with_a_lapsed_lock(node, queue, tmp_path / "save"):
        again = [len(queue.take(count, reader=reader)) for reader in "ab"]
    assert again == [0, 0]
    assert not any(queue.take(reader=reader) for reader in "ab")
    assert [sorted(item) for item in take(queue, count, "c")] == [["tokens", "x", "y"]] * count


def test_readers_finish_in_a_job_that_is_full(tmp_path):
    (secret := tmp_path / "secret").write_text("s" * 32)
    secret.chmod(0o600)
    with (
        local.cluster(2, "64MiB", secret_file=secret) as running,
        leasehold.Client(running.addresses, secret_file=secret) as operator,
        leasehold.Client(running.addresses, secret=operator.create_job("j/", 1 << 20)) as client,
    ):
        queue = client.queue("j/q", readers=READERS)
        puts = queue.put_many([bytes(4000)] * 1000, return_exceptions=True)
        assert 0 < puts.count(None) < 1000
        client.save("j/", tmp_path / "save")
        client.load(tmp_path / "save", replace=True)
        for reader in READERS:
            assert take(queue, puts.count(None), reader).done() == [True] * puts.count(None)
        assert queue.stats()["bytes"] == 0


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("padding", [1, 250])
def test_readers_finish_in_turn_in_a_table_that_is_full(nodes, padding):
    with (
        local.cluster(nodes, "64MiB", max_objects=4096) as running,
        leasehold.Client(running.addresses) as client,
    ):
        queue, names = client.queue("q", readers=[*"abcd"]), [f"{n:{padding}}" for n in range(6000)]
        stored = queue.put_many([b""] * len(names), item=names, return_exceptions=True).count(True)
        assert 0 < stored < len(names)
        for reader in "abcd":
            assert take(queue, stored, reader).done() == [True] * stored
        until(lambda: queue.stats()["done"] == stored)


def test_handles_that_disagree_are_refused(spread):
    fill(spread.queue("q", readers=READERS), 1)
    assert spread.queue("q", readers=READERS[::-1]).take(reader="train")
    other = spread.queue("q", readers=["train", "audit"])
    for call in (
        lambda: other.put(b""),
        lambda: other.take(reader="train"),
        lambda: spread.queue("q").take(),
        lambda: spread.queue("q").put(b"", item="0"),
    ):
        with pytest.raises(InvalidArgument, match="reward,train"):
            call()
    spread.queue("q2").put(b"")
    with pytest.raises(InvalidArgument, match="readers"):
        spread.queue("q2", readers=READERS).put(b"")


def test_a_node_with_no_items_refuses_other_handles_until_the_queue_is_drained(spread):
    queue, other = spread.queue("q", readers=READERS), spread.queue("q", readers=["audit"])
    assert not other.take(reader="audit")  # It is not refused while the queue is empty.
    fill(queue, 1)
    for handle in spread.queue("q"), other:
        for name in [None, *"abcdefghijkl"] * 2:
            with pytest.raises(InvalidArgument, match="reward,train"):
                handle.put(b"", item=name)
    for reader in READERS:
        assert take(queue, 1, reader).done() == [True]
    until(lambda: queue.stats()["done"] == 1)
    spread.queue("q").put(b"plain")
    assert spread.queue("q").take(wait=60).values == [b"plain"]


def test_bad_arguments(client):
    queue, plain = client.queue("q", readers=READERS), client.queue("plain")
    fill(queue, 2)
    plain.put(b"")
    batch = queue.take(2, reader="reward")
    for call in (
        *(
            lambda bad=bad: client.queue("q", readers=bad)
            for bad in ([], ["a", "a"], ["a/b"], [""])
        ),
        queue.take,
        lambda: queue.take(reader="nobody"),
        lambda: queue.stats("nobody"),
        lambda: queue.take(reader="train", parts=[]),
        lambda: queue.put(b"", item="i", part="p", parts=0),
        lambda: client.queue("q" * 256, readers=["r" * 255]).put(
            b"", item="i" * 255, part="p" * 255
        ),
        lambda: plain.take(reader="train"),
        lambda: plain.take(parts=["tokens"]),
        lambda: plain.put(b"", item="i", part="p"),
        lambda: plain.take().done(add={"reward": [b""]}),
        lambda: batch.done(add={"reward": [b""]}),
        lambda: batch.done(add={"tokens": [b"", b""]}),
        lambda: batch.done(add={"tokens": [b"", b""], "reward": [b"", b""]}),
        lambda: batch.hand_back(add={}),
        lambda: batch.hand_back([0]),
    ):
        with pytest.raises(InvalidArgument):
            call()
    for call in (
        lambda: client.queue("q", readers="train"),
        lambda: queue.take(reader="train", parts="tokens"),
        lambda: batch.done(add={"reward": b"12"}),
        lambda: batch.done(add=[1, 2]),
    ):
        with pytest.raises(TypeError):
            call()
    assert batch.done(add={"reward": np.array([0.5, 1.5])}) == [True, True]


def test_asyncio(node):
    async def main():
        async with aio.AsyncClient(node.addresses) as client:
            queue = client.queue("q", readers=READERS)
            waiting = asyncio.ensure_future(queue.take(reader="train", after=["reward"], wait=60))
            assert await queue.put(b"t", item="i", part="tokens")
            batch = await queue.take(reader="reward", parts=["tokens"])
            assert await batch.hand_back(add={"turn": [b"1"]}) == [True]
            batch = await queue.take(reader="reward", fetch=False)
            assert await batch[:].done(add={"reward": [b"r"]}) == [True]
            async with await waiting as batch:
                assert batch.values == [{"tokens": b"t", "turn": b"1", "reward": b"r"}]
                await batch.done()
            assert (await queue.stats("train"))["done"] == 1

    asyncio.run(main())
