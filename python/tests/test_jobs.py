"""A job's limit, usage and removal, on a node of its own and in a cluster."""

import asyncio
import itertools
import math
from concurrent.futures import ThreadPoolExecutor

import pytest

import leasehold
from leasehold import aio, local
from waiting import total, until, until_total

KIB, MIB = 1 << 10, 1 << 20
VALUE = bytes(64 * KIB)


@pytest.fixture(scope="module", params=["node", "cluster"])
def nodes(request):
    start = local.node if request.param == "node" else local.cluster
    with start(memory="64MiB", threads=2) as running:
        yield running


@pytest.fixture
def c(nodes):
    with leasehold.Client(nodes.addresses) as client:
        yield client
        for prefix in client.jobs():
            assert client.remove_job(prefix)
        client.remove_all()


def fill(put):
    """Gives how many calls came before the first `Full`, and its message."""
    for count in itertools.count():
        try:
            put(count)
        except leasehold.Full as full:
            return count, str(full)


def keep_until_full(c, prefix):
    return fill(lambda n: c.put(f"{prefix}{n}", VALUE, keep=True))


def parts(c, prefix):
    return [job for node in c.stats() for job in node["jobs"] if job["name"] == prefix]


def within_its_shares(c, prefix):
    return all(part["used_bytes"] <= part["share_bytes"] for part in parts(c, prefix))


def flood(c, prefix, mib=200):
    c.put_many({f"{prefix}{n}": VALUE for n in range(mib * MIB // len(VALUE))})


def test_a_refusal_at_the_limit_has_that_reason(c):
    c.create_job("leak/", limit=8 * MIB)
    with pytest.raises(leasehold.Full) as raised:
        c.put_many_under("leak/", [VALUE] * (9 * MIB // len(VALUE)), keep=True)
    assert raised.value.reason == "job_limit"


def test_kept_objects_stop_at_the_limit_and_others_go_on(c):
    c.create_job("leak/", limit=8 * MIB)
    count, message = keep_until_full(c, "leak/")
    assert 96 <= count <= 128
    assert "job 'leak/'" in message
    until(lambda: c.jobs()["leak/"]["kept_bytes"] == count * len(VALUE))
    job = c.jobs()["leak/"]
    assert (job["limit"], job["objects"], job["puts_refused"]) == (8 * MIB, count, 1)
    assert job["used_bytes"] == job["kept_bytes"] == count * len(VALUE)
    c.put("other", bytes(32 * MIB), keep=True)
    c.remove_prefix("leak/")
    until(lambda: c.jobs()["leak/"]["used_bytes"] == 0)


def test_a_queue_cannot_fill_a_node_and_is_drained_at_the_limit(c):
    c.create_job("q/", limit=8 * MIB)
    queue = c.queue("q/rollouts")
    count, message = fill(lambda _: queue.put(VALUE))
    assert 64 <= count <= 128
    assert "job 'q/'" in message
    assert within_its_shares(c, "q/")
    for _ in range(count):
        assert queue.take(1, wait=10).done() == [True]
    queue.put(VALUE, wait=10)


def test_empty_objects_count_as_their_part_of_the_table(c):
    c.create_job("tiny/", limit=64 * KIB)
    count, _ = fill(lambda n: c.put(f"tiny/{n}", b"", keep=True))
    assert 800 <= count <= 1024


@pytest.mark.parametrize("limit", [8 * MIB, 2 << 40, None])
def test_no_flood_evicts_a_job_that_is_within_its_limit(c, limit):
    memory = max(64, 32 * len(c.stats()))  # In MiB, for one copy of each object.
    c.create_job("good/", limit=memory * MIB * 3 // 4)
    if limit:
        c.create_job("flood/", limit=limit)
    prompts = {f"good/{n}": VALUE for n in range(memory * 10)}
    c.put_many(prompts)
    flood(c, "flood/")
    assert total(c, "evictions") > 0
    assert c.get_many(list(prompts)) == list(prompts.values())
    assert within_its_shares(c, "flood/")


def test_a_job_evicts_its_least_recently_used(c):
    c.create_job("lru/", limit=8 * MIB)
    c.put("outside", VALUE)
    flood(c, "lru/old/", 4)
    flood(c, "lru/later/", 16)
    flood(c, "lru/new/", 2)
    left = {info.key for info in c.scan()}
    assert {"outside", *(f"lru/new/{n}" for n in range(32))} <= left
    assert not any(key.startswith("lru/old/") for key in left)


def test_an_overcommitted_job_gives_way_to_newer_objects(c):
    c.create_job("huge/", limit=2 << 40)
    assert c.jobs()["huge/"]["overcommitted"]
    flood(c, "huge/")
    flood(c, "outside/", 16)
    assert len(list(c.scan("outside/"))) == 256


def test_leaked_leases_count(c):
    c.create_job("held/", limit=4 * MIB)
    leases = []

    def replace_and_hold(_):
        c.put("held/key", VALUE)
        leases.append(c.lease("held/key"))

    count, message = fill(replace_and_hold)
    assert count <= 128
    assert "job 'held/'" in message
    assert sum(part["leased_bytes"] for part in parts(c, "held/")) == count * len(VALUE)
    c.release_many(leases)
    c.put("held/key", VALUE, wait=10)


@pytest.mark.parametrize("size", [256 * KIB, 5 * MIB])
def test_a_put_waits_for_its_job_and_holds_up_no_other(c, size):
    c.create_job("wait/", limit=12 * MIB)
    keep_until_full(c, "wait/{a}")
    with pytest.raises(leasehold.Full, match="job 'wait/'"):
        c.put("wait/big{a}", bytes(size), wait=1.2)
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(c.put, "wait/big{a}", bytes(size), keep=True, wait=30)
        until(lambda: c.jobs()["wait/"]["waiting_puts"] == 1)
        assert total(c, "room_waiters") == 0
        c.remove_prefix("wait/{a}")
        assert waiting.result()
    until(lambda: c.jobs()["wait/"]["used_bytes"] == size)


def test_a_large_put_is_not_starved_by_small_ones(c):
    c.create_job("busy/", limit=6 * MIB)
    count, _ = keep_until_full(c, "busy/{a}")
    with ThreadPoolExecutor() as pool:
        waiting = pool.submit(c.put, "busy/big{a}", bytes(2 * MIB), keep=True, wait=30)
        for n in itertools.takewhile(lambda _: not waiting.done(), itertools.count()):
            c.remove(f"busy/{{a}}{n}")
            c.put_many({f"busy/{{a}}{n + count}": VALUE}, keep=True, return_exceptions=True)
        assert waiting.result()


def test_a_put_that_cannot_fit_evicts_nothing(c):
    c.create_job("small/", limit=MIB)
    c.put("small/{a}", VALUE)
    for size in 2 * MIB, 8 * MIB:
        with pytest.raises(leasehold.Full, match="job 'small/'"):
            c.put("small/{a}big", bytes(size))
    assert c.jobs()["small/"]["used_bytes"] == len(VALUE)


@pytest.mark.parametrize("wait", [0, 0.1])
def test_a_put_that_one_copy_refuses_evicts_on_no_other(c, wait):
    c.create_job("j/", limit=24 * MIB)
    share = min(part["share_bytes"] for part in parts(c, "j/"))
    c.put("j/kept", bytes(share // 2), keep=True)
    flood(c, "j/", mib=8)
    evictions = total(c, "evictions")
    for n in range(12):
        with pytest.raises(leasehold.Full, match="job 'j/'"):
            c.put(f"j/large{n}", bytes(share - MIB), wait=wait)
    assert total(c, "evictions") == evictions


def test_a_put_of_most_of_a_share_waits_at_each_copy_in_turn(c):
    c.create_job("j/", limit=24 * MIB)
    share = min(part["share_bytes"] for part in parts(c, "j/"))
    for turn in range(4):
        for n in range(3):
            c.put(f"j/kept{turn}{n}", bytes(2 * MIB), keep=True, ttl=0.2 + 0.8 * n)
        assert c.put(f"j/large{turn}", bytes(share - MIB), wait=8)


def test_older_objects_count_and_a_lower_limit_evicts_only_plain_ones(c):
    c.put_many({f"late/kept/{n}": VALUE for n in range(64)}, keep=True)
    flood(c, "late/plain/", 4)
    secret = c.create_job("late/", limit=32 * MIB)
    assert c.jobs()["late/"]["used_bytes"] == 8 * MIB
    assert c.create_job("late/", limit=MIB) == secret
    until(lambda: c.jobs()["late/"]["used_bytes"] == 4 * MIB)
    assert len(list(c.scan("late/kept/"))) == 64


def test_removal_takes_the_objects_and_spares_a_successor(c):
    c.put("gone", VALUE, keep=True)
    for _ in range(3):
        c.create_job("gone/", limit=4 * MIB)
        count, _ = keep_until_full(c, "gone/")
        assert len(list(c.scan("gone/"))) == count > 32
        assert c.remove_job("gone/")
        assert ([info.key for info in c.scan()], c.jobs()) == (["gone"], {})
    assert not c.remove_job("gone/")
    c.remove("gone")
    until_total(c, "kept_bytes", 0)


def test_an_idle_job_is_removed_and_one_in_use_is_not(c):
    for prefix in "used/", "idle/":
        c.put(f"{prefix}key", VALUE, keep=True)
        c.create_job(prefix, limit=MIB, idle_ttl=3)
    until(lambda: c.get("used/key") and "idle/" not in c.jobs(), seconds=40)
    assert [info.key for info in c.scan()] == ["used/key"]
    c.create_job("used/", limit=MIB)
    assert c.jobs()["used/"]["idle_ttl"] is None


def test_bad_settings_are_refused(c):
    c.create_job("a/b/", limit=MIB)
    for prefix in "", "a/", "a/b/c/", b"\xffa", "x" * 257:
        with pytest.raises(leasehold.InvalidArgument, match="prefix"):
            c.create_job(prefix, limit=MIB)
    for limit in 0, -1:
        with pytest.raises(leasehold.InvalidArgument, match="limit"):
            c.create_job("a/b/", limit=limit)
    for idle_ttl in 0, -1, 0.5, math.nan:
        with pytest.raises(leasehold.InvalidArgument, match="idle_ttl"):
            c.create_job("z/", limit=MIB, idle_ttl=idle_ttl)
    for order in None, 7, "", "AAAA", "?":
        with pytest.raises(leasehold.InvalidArgument, match="malformed"):
            c.admin({"op": "job", "order": order})
    assert {prefix: job["limit"] for prefix, job in c.jobs().items()} == {"a/b/": MIB}


def test_callers_that_create_at_once_get_one_job(c, nodes):
    async def main():
        async with aio.AsyncClient(nodes.addresses) as a:
            secrets = await asyncio.gather(*(a.create_job("same/", limit=MIB) for _ in range(8)))
            assert len(set(secrets)) == 1
            assert list(await a.jobs()) == ["same/"]
            assert any(await asyncio.gather(*(a.remove_job("same/") for _ in range(4))))

    asyncio.run(main())
    assert c.jobs() == {}
