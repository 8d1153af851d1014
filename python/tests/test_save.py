"""Client.save and Client.load, between two nodes."""

import asyncio
import base64
import itertools
import os
import re
import subprocess
import sys
import threading
from concurrent import futures
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

import leasehold
from leasehold import aio, local, weights
from waiting import until

MiB = 1 << 20
# As the first release that had saves wrote it.
FORMAT_1 = base64.b64decode(
    "bGVhc2Vob2xkIHNhdmUKAAEAAAA7AAAAAAAAAE8BAAAAAAAAxq1JTJvH/X52YWx1ZXJlYWR5YXNpZGUEAAAAam9iLwQA"
    "AAAHAAAAam9iL2tleSwAAAAAAAAABQAAAAAAAAAHvezWAQAAAAAAAAAAAAAAAAAAAAAuAAAAam9iL3EvfnF1ZXVlL3tr"
    "djAwfWZmZmZmZmZmZmZmZmZmZmYwMDAxMDAwMXhhfjYAAAAAAAAABQAAAAAAAAAGoVaQAQAAAAAAAAAAAAAAAAAAAAA1"
    "AAAAam9iL3EvfnF1ZXVlL3trdjAwfWZmZmZmZmZmZmZmZmZmZmZlYWYwNmM2NDgwYjJjZDExRkY2AAAAAAAAAAAAAAAA"
    "AAAAAAAAAAEAAAAAAAAAAAAAAAABAAEANQAAAGpvYi9xL35xdWV1ZS97MFMxMH1mZmZmZmZmZmZmZmZmZmZmNmI1MTcz"
    "YzU0MzQ1MzhkZTAwMQAAAAAAAAAFAAAAAAAAAMZmzC8BAAAAAAAAAAAAAAAAAAAAAA=="
)


@pytest.fixture
def other():
    with local.node("64MiB", threads=2) as node, leasehold.Client(node.addresses) as opened:
        yield opened


def state_of(client, prefix="job/"):
    return {o.key: (o.size, o.keep, o.reads_left) for o in client.scan(prefix)}


def drain(queue, **options):
    values = []
    while batch := queue.take(1000, **options):
        values += batch.values
        assert all(batch.done())
    return values


def test_keys_come_back_as_they_were_and_none_is_consumed(any_client, other, tmp_path):
    c = any_client
    values = {f"job/{n}": os.urandom(n) for n in (0, 1, 4096, 65537, 9 * MiB, 33 * MiB)}
    values |= {f"job/{{tag}}{n}": b"%d" % n for n in range(3000)} | {b"job/\xff\x00": b"odd"}
    c.put_many(values)
    c.put("job/kept", b"k", keep=True)
    c.put("job/once", b"o", reads=1)
    c.put("job/thrice", b"t", reads=3)
    c.get("job/thrice")
    c.put("jo", b"outside")
    other.put_many({"job/stale": b"x", "else": b"y"}, keep=True)
    before, reports = state_of(c), []

    saved = c.save("job/", tmp_path / "new" / "folder", progress=lambda *each: reports.append(each))
    assert other.load(tmp_path / "new" / "folder", replace=True) == saved

    total = sum(size for size, _, _ in before.values())
    assert saved == {"prefix": "job/", "objects": len(before), "bytes": total}
    assert reports == sorted(reports)
    assert reports[-1] == (1, total)
    assert state_of(c) == state_of(other) == before
    assert other.get_many([*values]) == [*values.values()]
    assert [other.get("job/thrice") for _ in range(3)] == [b"t", b"t", None]
    assert other.get_many(["jo", "else"]) == [None, b"y"]
    until(lambda: c.stats()[0]["leased_bytes"] == 0)


def test_what_changes_after_the_instant_is_saved_as_it_was(any_client, other, tmp_path):
    c, changed = any_client, []
    values = {f"job/{name}": name.encode() * 10_000 for name in ("replaced", "removed", "1", "3")}
    for key, value in values.items():
        c.put(key, value, reads=int(key[4:]) if key[4:].isdigit() else None)
    c.queue("job/q").put(b"item")
    before = state_of(c, "job/3")

    def change(*_):
        if not changed:
            changed.append(c.get_many(["job/1", "job/3"]))
            c.put_many({"job/replaced": b"later", "job/new": b"later"})
            c.remove("job/removed")
            drain(c.queue("job/q"))

    assert c.save("job/", tmp_path, progress=change)["objects"] == 5
    other.load(tmp_path)
    assert state_of(other, "job/3") == before != state_of(c, "job/3")
    assert other.get_many([*values]) == [*values.values()]
    assert drain(other.queue("job/q")) == [b"item"]
    assert c.stats()[0]["leased_bytes"] == 0


def test_a_ttl_rests_on_disk_and_then_runs_out(client, other, tmp_path):
    client.put("job/brief", b"x", keep=True, ttl=2)
    client.put("job/long", b"x", ttl=3600)
    client.save("job/", tmp_path)
    until(lambda: not client.contains("job/brief"))
    other.load(tmp_path)
    assert other.contains("job/brief")
    until(lambda: [*state_of(other)] == ["job/long"])


def test_a_queue_keeps_its_order_steps_and_deliveries(client, other, tmp_path):
    queue = client.queue("job/q", max_deliveries=2)
    queue.put(b"poison")
    for _ in range(2):
        queue.take().hand_back(failed=True)
    for n in range(2500):
        queue.put({"n": n}, step=n)
    assert all(queue.take(10).done())
    with queue.take(5):
        client.save("job/", tmp_path)
    other.load(tmp_path)

    loaded = other.queue("job/q", max_deliveries=100)
    stats = loaded.stats()
    assert (stats["ready"], stats["taken"], stats["set_aside"]) == (2490, 0, 1)
    saved = re.findall(rb"~queue/.{6}(0.{15})", (tmp_path / "leasehold.save").read_bytes())
    assert sorted(saved[:5]) + saved[5:] == [b"%016x" % n for n in range(10, 2500)]
    taken = []
    while batch := loaded.take(1000):
        taken += zip(batch.steps, batch.values, batch.redelivered, strict=True)
        batch.done()
    assert sorted(taken[:5]) + taken[5:] == [(n, {"n": n}, n < 15) for n in range(10, 2500)]
    assert drain(loaded, set_aside=True) == [b"poison"]
    assert other.stats()[0]["queue_receipts"] == 0
    assert queue.stats()["ready"] == 2490


def test_the_fence_of_a_loads_own_removal_reorders_nothing(client, other, tmp_path):
    items = [b"%d" % n for n in range(1000)]
    for item in items:
        client.queue("job/q").put(item.ljust(4096))
    client.save("job/", tmp_path)
    for _ in range(30):
        other.load(tmp_path, replace=True)
        assert [item.rstrip() for item in drain(other.queue("job/q"))] == items


@pytest.mark.parametrize(
    "write",
    [
        lambda c: c.put("job/evictable", b""),
        lambda c: c.put("job/once", b"", keep=True, reads=1),
        lambda c: c.queue("job/q").put(b"item"),
        lambda c: c.queue("job/q").put(b"half", item="x", part="a", parts=2),
    ],
    ids=["evictable", "reads", "item", "part"],
)
def test_a_prefix_that_holds_anything_is_refused_at_once(client, other, tmp_path, write):
    client.put("job/a", b"saved")
    client.save("job/", tmp_path)
    write(other)
    before = state_of(other)
    with pytest.raises(leasehold.InvalidArgument, match=r"'job/' is not empty.*'replace'"):
        other.load(tmp_path, progress=lambda *_: pytest.fail("it has begun to read values"))
    assert state_of(other) == before != {}


def test_what_is_written_at_any_point_of_a_load_stays(client, other, tmp_path):
    client.put_many({"job/a": b"saved", "job/b": b"saved"})
    client.save("job/", tmp_path)
    later = {"job/b": b"later", "job/c": b"later"}

    def is_refused_if_written_at(report):
        reports, refused = itertools.count(), False
        other.remove_prefix("job/")

        def write(fraction, _):
            number = next(reports)
            if number == report or (number < report and fraction == 1):
                other.put_many(later)

        try:
            other.load(tmp_path, progress=write)
        except leasehold.InvalidArgument:
            refused = True
        found = {key: other.get(key) for key in state_of(other)}
        assert found == (later if refused else later | {"job/a": b"saved"})
        return refused

    assert {*map(is_refused_if_written_at, [*range(6), 10**9])} == {True, False}


def test_only_one_of_several_loads_at_once_goes_on(client, other, tmp_path):
    items = [b"%04d" % n for n in range(1500)]
    client.queue("job/q").put_many(items)
    client.save("job/", tmp_path)
    with ThreadPoolExecutor(4) as pool:
        loads = [pool.submit(other.load, tmp_path) for _ in range(4)]
    refusals = [str(load.exception()) for load in loads if load.exception()]
    assert ["is not empty" in refusal for refusal in refusals] == [True] * 3
    assert sorted(drain(other.queue("job/q"))) == items
    assert not state_of(other)


def test_a_drained_queue_counts_as_empty_and_its_names_shut_nothing_out(client, tmp_path):
    queue = client.queue("job/q")
    for part in "ab":
        queue.put(b"value", item="x", part=part, parts=2)
    client.save("job/", tmp_path)
    (item,) = drain(queue)
    until(lambda: not state_of(client))
    client.load(tmp_path)
    assert drain(queue) == [item]


@pytest.mark.parametrize("back", [False, True], ids=["elsewhere", "rolled back"])
def test_items_of_parts_go_on_from_where_they_were(client, other, tmp_path, back):
    def put(c, item, parts="ab"):
        for part in parts:
            c.queue("job/q").put(f"{item}{part}".encode(), item=item, part=part, parts=2)

    def whole(item):
        return {part: f"{item}{part}".encode() for part in "ab"}

    queue = client.queue("job/q", max_deliveries=1)
    put(client, "done")
    drain(queue)
    put(client, "aside")
    queue.take().hand_back(failed=True)
    put(client, "ready")
    put(client, "half", "a")
    client.save("job/", tmp_path)
    put(client, "half", "b")
    put(client, "later")
    assert len(drain(queue)) == 3

    target = client if back else other
    target.load(tmp_path, replace=back)
    for item, parts in ("done", "ab"), ("half", "b"), ("later", "ab"):
        put(target, item, parts)
    assert drain(target.queue("job/q")) == [whole("ready"), whole("half"), whole("later")]
    assert drain(target.queue("job/q"), set_aside=True) == [whole("aside")]


def test_weights_with_deltas_are_fetched_and_then_replaced(client, tmp_path):
    state = {"w": np.random.default_rng(0).integers(0, 1 << 16, MiB, dtype=np.uint16)}
    with local.cluster(2, "32MiB") as cluster, leasehold.Client(cluster.addresses) as c:
        for step in range(4):
            state["w"][step::97] += 1
            version = weights.publish(c, "job/policy", state, step=step, deltas=8)
        assert c.save("job/", tmp_path)["bytes"] < 3 * MiB
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(weights.fetch, client, "job/policy", wait=60)
        client.load(tmp_path)
    new = waiting.result()
    assert new.step == 3
    assert new.version < version  # The saved verdicts would outrank every later set.
    assert (new.state["w"] == state["w"]).all()
    weights.publish(client, "job/policy", state, step=4)
    assert weights.fetch(client, "job/policy", newer_than=new.version).step == 4
    assert len(state_of(client, "job/policy/.slots/")) == 1


def test_every_save_has_each_item_that_moves_between_queues(client, other, tmp_path):
    stop, names = threading.Event(), ["job/a", "job/b", "job/c"]
    items = {b"%d" % n for n in range(200)}
    client.queue(names[0]).put_many([*items])

    def move(source, to):
        while not stop.is_set():
            if batch := client.queue(source).take(7, wait=0.05):
                client.queue(to).put_many(batch.values)
                batch.done()

    def count():
        n = 0
        while not stop.is_set():
            client.put(f"job/count/{n % 50}", b"%d" % n, keep=True)
            n += 1

    with ThreadPoolExecutor(4) as pool:
        workers = [pool.submit(move, names[i - 1], names[i]) for i in range(3)]
        workers.append(pool.submit(count))
        try:
            for _ in range(30):
                client.save("job/", tmp_path)
                other.load(tmp_path, replace=True)
                found = [value for name in names for value in drain(other.queue(name))]
                assert {*found} == items
                assert len(found) <= len(items) + 3 * 7
                counts = sorted(map(int, other.get_many([*state_of(other, "job/count/")])))
                assert not counts or counts[-1] - counts[0] == len(counts) - 1
        finally:
            stop.set()
        for worker in workers:
            worker.result()
    assert client.queue(names[0]).stats()["done"] > len(items)


def test_values_that_are_evicted_meanwhile_are_left_out_or_right(any_client, other, tmp_path):
    stop = threading.Event()

    def value(key):
        return key.encode().ljust(16) * 4096

    def flood():
        n = 0
        while not stop.is_set():
            any_client.put_many({key: value(key) for key in (f"job/{n}", f"else/{n}")})
            n += 1

    with ThreadPoolExecutor() as pool:
        flooding = pool.submit(flood)
        try:
            until(lambda: any_client.stats()[0]["evictions"] > 0)
            for _ in range(10):
                any_client.save("job/", tmp_path)
                other.load(tmp_path, replace=True)
                assert all(other.get(key) == value(key) for key in state_of(other))
        finally:
            stop.set()
        flooding.result()


def test_any_damage_is_refused_before_anything_changes(client, other, tmp_path):
    client.put("job/a", b"value", reads=2, ttl=60)
    client.queue("job/q").put(b"item")
    client.save("job/", tmp_path)
    other.put("job/present", b"x")
    (file,) = tmp_path.iterdir()
    good = file.read_bytes()
    flipped = [good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :] for at in range(len(good))]
    for bad in [*flipped, *(good[:size] for size in range(len(good))), good + b"\0"]:
        file.write_bytes(bad)
        with pytest.raises(leasehold.InvalidArgument, match=r"is damaged|has format"):
            other.load(tmp_path, replace=True)
    assert [*state_of(other)] == ["job/present"]


@pytest.mark.parametrize(
    ("count", "size", "reason"), [(20, MiB, "would need"), (40_000, 1, "max-objects")]
)
@pytest.mark.parametrize("queued", [False, True])
def test_a_save_that_cannot_fit_changes_nothing(client, tmp_path, count, size, reason, queued):
    values = {f"job/{n}": bytes(size) for n in range(count)}
    client.queue("job/q").put_many([*values.values()]) if queued else client.put_many(values)
    client.save("job/", tmp_path)
    with local.node("16MiB", max_objects=10_000) as node, leasehold.Client(node.addresses) as c:
        c.put_many({"job/present": b"x", "else": b"y"})
        with pytest.raises(leasehold.Full, match=reason):
            c.load(tmp_path, replace=True)
        assert {*state_of(c, "")} == {"job/present", "else"}


def test_a_jobs_secret_is_enough_and_its_limit_holds(node, client, tmp_path):
    values = {f"job/{n}": os.urandom(MiB) for n in range(8)}
    with leasehold.Client(node.addresses, secret=client.create_job("job/", limit=10 * MiB)) as c:
        c.put_many(values, keep=True)
        c.queue("job/q").put(b"item")
        c.queue("job/q", max_deliveries=1).take().hand_back(failed=True)
        c.save("job/", tmp_path)
        c.load(tmp_path, replace=True)
        assert c.get_many([*values]) == [*values.values()]
        assert drain(c.queue("job/q"), set_aside=True) == [b"item"]
        c.remove_many([*values][1:])
        client.create_job("job/", limit=6 * MiB)
        with pytest.raises(leasehold.Full, match="the job 'job/' would need"):
            c.load(tmp_path, replace=True)
        assert [*state_of(c)] == ["job/0"]


def test_a_load_has_the_room_of_what_it_replaces(client, tmp_path):
    client.put_many({f"job/{n}": bytes([n]) * MiB for n in range(60)}, keep=True)
    client.save("job/", tmp_path)
    client.put("job/0", b"later", keep=True)
    client.load(tmp_path, replace=True)
    assert all(client.get(f"job/{n}") == bytes([n]) * MiB for n in range(60))


@pytest.mark.parametrize(
    "progress", ["lambda *_: os._exit(9)", "None"], ids=["killed", "disk full"]
)
def test_a_save_that_ends_half_way_leaves_the_last_one(node, client, other, tmp_path, progress):
    client.put("job/a", b"first")
    client.save("job/", tmp_path)
    client.put_many({f"job/{n}": bytes(MiB) for n in range(20)})
    program = f"""if True:
        import leasehold, os, resource
        resource.setrlimit(resource.RLIMIT_FSIZE, (10 << 20, 10 << 20))
        leasehold.Client({node.addresses!r}).save("job/", {str(tmp_path)!r}, progress={progress})"""
    ended = subprocess.run([sys.executable, "-c", program], capture_output=True, check=False)
    assert b"leasehold.Full" in ended.stderr if progress == "None" else ended.returncode == 9
    assert other.load(tmp_path)["objects"] == 1
    client.remove_prefix("job/")
    until(lambda: client.stats()[0]["leased_bytes"] == 0)
    client.put("job/b", b"second")
    assert client.save("job/", tmp_path)["bytes"] == len(b"second")
    assert os.listdir(tmp_path) == ["leasehold.save"]


def test_a_save_excludes_another_and_ends_if_its_progress_raises(client, tmp_path):
    with pytest.raises(leasehold.InvalidArgument, match="another save"):
        client.save("job/", tmp_path, progress=lambda *_: client.save("job/", tmp_path))
    assert os.listdir(tmp_path) == []


def test_a_save_leaves_that_of_another_prefix(client, other, tmp_path):
    client.put("job/a", b"saved")
    saved = client.save("job/", tmp_path)
    with pytest.raises(leasehold.InvalidArgument, match="holds a save of 'job/'"):
        client.save("jbo/", tmp_path)
    assert os.listdir(tmp_path) == ["leasehold.save"]
    assert other.load(tmp_path) == saved


def test_an_empty_prefix_replaces_only_an_empty_save(client, other, tmp_path):
    for _ in range(2):
        assert client.save("job/", tmp_path)["objects"] == 0
    client.queue("job/q").put(b"x", item="a", part="b", parts=1)
    saved = client.save("job/", tmp_path)
    drain(client.queue("job/q"), wait=0.2)
    with pytest.raises(leasehold.InvalidArgument, match="is empty"):
        client.save("job/", tmp_path)
    assert other.load(tmp_path) == saved


@pytest.mark.parametrize("at", [0, 16, -1], ids=["header", "later format", "index"])
def test_a_save_that_cannot_be_read_is_not_replaced(client, tmp_path, at):
    client.put("job/a", b"saved")
    client.save("job/", tmp_path)
    file = tmp_path / "leasehold.save"
    changed = bytearray(file.read_bytes())
    changed[at] ^= 2
    file.write_bytes(changed)
    with pytest.raises(leasehold.InvalidArgument, match="not replaced"):
        client.save("job/", tmp_path)
    assert file.read_bytes() == changed


def test_a_replaced_save_keeps_a_name_while_a_load_reads_it(client, other, tmp_path):
    client.put("job/a", b"first")
    client.save("job/", tmp_path)
    with (tmp_path / "leasehold.save").open() as first:
        other.load(tmp_path, progress=lambda *_: client.save("job/", tmp_path))
        assert os.fstat(first.fileno()).st_nlink == 1
    client.save("job/", tmp_path)
    assert os.listdir(tmp_path) == ["leasehold.save"]


@pytest.mark.parametrize("replace", [False, True])
def test_no_part_of_an_unfinished_load_is_saved(client, other, tmp_path, replace):
    client.put_many({f"job/in/{n}": b"x" for n in range(2000)}, keep=True)
    client.save("job/", tmp_path)

    def stop(*_):
        if other.contains("job/~loading"):
            raise ZeroDivisionError

    with pytest.raises(ZeroDivisionError):
        other.load(tmp_path, replace=replace, progress=stop)
    for prefix in "j", "job/", "job/in/":
        with pytest.raises(leasehold.InvalidArgument, match="'job/' is only partly loaded"):
            other.save(prefix, tmp_path / "next")
    assert other.load(tmp_path, replace=True) == other.save("job/", tmp_path)


@pytest.mark.parametrize("inner", ["j", "job/", "job/in/"])
def test_a_rollback_shuts_out_those_of_overlapping_prefixes(client, other, tmp_path, inner):
    client.put("job/in/a", b"x")
    client.save("job/", tmp_path / "first")
    client.save(inner, tmp_path / "second")
    refusals = []

    def load_beside(*_):
        if other.contains("job/~loading") and not refusals:
            with pytest.raises(leasehold.InvalidArgument, match="another load") as refusal:
                other.load(tmp_path / "second", replace=True)
            refusals.append(refusal)

    other.load(tmp_path / "first", replace=True, progress=load_beside)
    assert refusals


def test_a_load_fails_if_its_prefix_is_removed_meanwhile(client, other, tmp_path):
    client.put("job/a", b"x")
    client.save("job/", tmp_path)
    with pytest.raises(leasehold.Unavailable, match="removed during the load"):
        other.load(tmp_path, progress=lambda *_: other.remove_prefix("job/"))


def test_the_longest_prefix_loads_without_replace(client, other, tmp_path):
    client.put("p" * 1024, b"x")
    assert client.save("p" * 1024, tmp_path) == other.load(tmp_path)


def test_a_rollback_waits_for_a_reader_before_it_removes(client, tmp_path):
    values = {f"job/{n}": os.urandom(MiB) for n in range(40)}
    client.put_many(values, keep=True)
    client.save("job/", tmp_path)
    leases = client.lease_many([*values])
    with ThreadPoolExecutor() as pool:
        load = pool.submit(client.load, tmp_path, replace=True)
        with pytest.raises(futures.TimeoutError):
            load.result(1)
        assert all(client.contains_many([*values]))
        client.release_many(leases)
    assert load.result()["objects"] == 40
    assert client.get_many([*values]) == [*values.values()]


def test_evictable_keys_that_fit_only_with_fewer_copies_all_come_back(client, tmp_path):
    values = {f"job/{n}": os.urandom(16_000) for n in range(700)}
    client.put_many(values)
    client.save("job/", tmp_path)
    with local.cluster(2, "64MiB") as cluster, leasehold.Client(cluster.addresses) as c:
        c.create_job("job/", limit=16 * MiB)
        for replace in False, True:
            c.load(tmp_path, replace=replace)
            assert all(c.contains_many([*values]))
        assert c.save("job/", tmp_path)["objects"] == len(values)
        assert c.get_many([*values]) == [*values.values()]


def test_a_save_of_format_1_is_loaded_and_replaced(client, tmp_path):
    (tmp_path / "leasehold.save").write_bytes(FORMAT_1)
    assert client.load(tmp_path) == client.save("job/", tmp_path)
    assert client.get("job/key") == b"value"
    assert drain(client.queue("job/q")) == [b"ready"]
    assert drain(client.queue("job/q"), set_aside=True) == [{"a": b"aside"}]


def test_nodes_that_started_empty_replace_no_save_of_format_1(client, tmp_path):
    (tmp_path / "leasehold.save").write_bytes(FORMAT_1)
    client.put("job/other", b"", keep=True)
    with pytest.raises(leasehold.Unavailable, match="lost data since"):
        client.save("job/", tmp_path)


def test_items_keep_their_ages_through_saves(client, other, tmp_path):
    client.queue("job/whole").put(b"x")
    client.queue("job/parts").put(b"x", item="a", part="b", parts=1)
    until(lambda: client.queue("job/parts").stats()["oldest_seconds"] > 2)
    for source, target in (client, other), (other, client):
        source.save("job/", tmp_path / str(id(source)))
        target.load(tmp_path / str(id(source)), replace=True)
    assert all(client.queue(q).stats()["oldest_seconds"] > 1.9 for q in ("job/whole", "job/parts"))


def test_what_a_loss_has_left_replaces_no_save_until_a_load(tmp_path):
    with local.node("16MiB") as first:
        c = leasehold.Client(first.addresses)
        c.put("job/a", b"saved", keep=True)
        for name in "one", "two":
            c.save("job/", tmp_path / name)
    with local.node("16MiB", listen=first.addresses), c:
        c.put("job/b", b"later", keep=True)
        with pytest.raises(leasehold.Unavailable, match="lost data since"):
            c.save("job/", tmp_path / "one")
        with leasehold.Client(first.addresses) as launcher:
            launcher.load(tmp_path / "one", replace=True)
        assert c.get("job/a") == b"saved"
        assert c.save("job/", tmp_path / "two")["objects"] == 1


def test_no_part_of_a_prefix_that_is_being_removed_is_saved(client, tmp_path):
    values = {f"job/{n}": b"" for n in range(10_000)}
    with ThreadPoolExecutor() as pool:
        for turn in range(5):
            client.put_many(values, keep=True)
            removal = pool.submit(client.remove_prefix, "job/")
            while all(client.contains_many([f"job/{n}" for n in range(100)])):
                pass
            assert client.save("job/", tmp_path / str(turn))["objects"] == 0
            removal.result()


def test_bad_arguments_are_refused(client, tmp_path):
    (tmp_path / "file").touch()
    for prefix, folder in (
        ("", tmp_path),
        ("x" * 1025, tmp_path),
        ("a", ""),
        ("a", tmp_path / "file"),
    ):
        with pytest.raises(leasehold.InvalidArgument):
            client.save(prefix, folder)
    for folder in tmp_path, tmp_path / "absent", tmp_path / "file", "":
        with pytest.raises(leasehold.InvalidArgument):
            client.load(folder)
    with pytest.raises(TypeError):
        client.save("a", tmp_path, progress=True)


def test_both_can_be_awaited(node, tmp_path):
    async def roll_back():
        async with aio.AsyncClient(node.addresses) as c:
            await c.put("job/a", b"saved", reads=1)
            await c.save("job/", tmp_path)
            await c.put("job/a", b"later")
            with pytest.raises(leasehold.InvalidArgument, match="is not empty"):
                await c.load(tmp_path)
            await c.load(tmp_path, replace=True)
            return [await c.get("job/a"), await c.get("job/a")]

    assert asyncio.run(roll_back()) == [b"saved", None]
