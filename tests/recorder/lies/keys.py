"""Lies about keys, leases, listings and failed calls."""

from ..chains import partition
from .tools import (
    LINEAR,
    after,
    chain,
    eviction,
    fault,
    find,
    lie,
    miss_of,
    only_put,
    read_of,
    without_evictions,
)


def sight_of(put):
    return {**miss_of(put), "op": "contains", "res": "ok"}


def read_up(ops, events):
    """Leaves one put, and its writer's reads of it."""
    put, events[:] = only_put(ops), without_evictions(events)
    for _ in range(put["reads"]):
        after(ops, read_of(put))
    return put


def only_listing(ops):
    scan, put = find(ops, op="scan", res="ok")[0], only_put(ops)
    return after(ops, scan, partial=False, found=[[put["key"], 1, 1, True, 0]])


@lie("big/", "B1 L1 L10")
def flipped_bit(ops, events):
    find(ops, op="get", res="ok")[0]["crc"] ^= 1


@lie("cold/", LINEAR)
def stale_read(ops, events):
    first, _, *_ = sorted(find(ops, op="put", res="ok"), key=lambda op: op["version"])
    after(ops, read_of(first))


@lie("ballast/", "K1 C1")
def lost_put(ops, events):
    after(ops, miss_of(only_put(ops)))


@lie("ballast/", "K1 C1")
def loss_of_another_partition_is_no_excuse(ops, events):
    put = only_put(ops)
    events.append(fault(put, "wipe-two", may_lose=[partition(put["key"]) ^ 1], lost=1))
    after(ops, miss_of(put))


@lie("ballast/", "B4 K2")
def kept_object_evicted(ops, events):
    events.append(eviction(only_put(ops)))


@lie("fill/", "K1 C1")
def eviction_not_logged(ops, events):
    after(ops, miss_of(only_put(ops)))
    events[:] = without_evictions(events)


@lie("fill/", "K1")
def miss_though_one_copy_has_it(ops, events):
    assert find(events, event="run")[0]["copies"] > 1
    after(ops, miss_of(only_put(ops)))
    events[:] = [*without_evictions(events), eviction(ops[0])]


@lie("ledger/", LINEAR)
def resurrection(ops, events):
    assert find(ops, op="remove", res="ok")
    after(ops, read_of(find(ops, op="put", res="ok")[0]))


@lie("swept/", LINEAR)
def survives_remove_prefix(ops, events):
    put = find(ops, op="put", res="ok")[-1]
    assert any(op["t0"] > put["t1"] for op in find(ops, op="clear", res="ok"))
    ops[:] = [put, *find(ops, op="clear")]
    after(ops, read_of(put))


@lie("swept/", "K4 K11")
def wrong_count(ops, events):
    ops[:] = [
        next(op for op in find(ops, op="clear", res="ok") if op.get("expected") == op["count"])
    ]
    ops[0]["count"] += 1


@lie("cold/", LINEAR)
def version_falls(ops, events):
    put = find(ops, op="put", res="ok")[0]
    after(ops, put, id=1, version=put["version"] - 1, if_absent=False)


@lie("ballast/", "K1 C1")
def if_absent_overwrites(ops, events):
    put = only_put(ops)
    after(ops, put, id=1, version=put["version"] + 1, if_absent=True)


@lie("wait/", LINEAR)
def write_applied_twice(ops, events):
    put = find(ops, op="put", res="ok")[0]
    assert find(ops, op="remove", res="ok") and find(ops, op="get", res="ok")
    put.update(res="Unavailable")
    after(ops, read_of(put))


@lie("cold/", "K2")
def refused_put_is_stored(ops, events):
    find(ops, op="put", id=find(ops, op="get", res="ok")[0]["id"])[0].update(res="Full")


@lie("ttl/", "K5")
def outlives_ttl(ops, events):
    put = only_put(ops)
    after(ops, read_of(put), delay=put["ttl"] + 0.6)


@lie("ttl/", "K5")
def ttl_ends_early(ops, events):
    put = only_put(ops)
    assert put["t1"] - put["t0"] < 0.4
    after(ops, miss_of(put))


@lie("reads/", "K6 K8")
def freed_before_kth_read(ops, events):
    put = read_up(ops, events)
    after(ops, miss_of(put))
    put["reads"] += 1


@lie("relay/", "K2 K6")
def evicted_unread_beside_a_fault(ops, events):
    put = only_put(ops)
    events += [eviction(put, node) for node in "abc"] + [
        fault(put, "kill", touched=[partition(put["key"])])
    ]
    after(ops, {**miss_of(put), "op": "contains"})


@lie("relay/", "K8 A8")
def cancelled_get_makes_it_evictable(ops, events):
    put = only_put(ops)
    for _ in range(put["reads"]):
        after(ops, {**miss_of(put), "res": "Cancelled"})
    events += [eviction(put, node) for node in "abc"]
    after(ops, {**miss_of(put), "op": "contains"})


@lie("reads/", "K6")
def outlives_kth_read(ops, events):
    after(ops, sight_of(read_up(ops, events)), delay=2, c="conductor")


@lie("reads/", "K6 faults")
def outlives_kth_read_beside_a_kill(ops, events):
    outlives_kth_read(ops, events)
    events.append(fault(ops[0], "kill", touched=[partition(ops[0]["key"])]))


@lie("relay/", "K8 A8")
def failed_get_makes_it_evictable(ops, events):
    cancelled_get_makes_it_evictable(ops, events)
    for op in find(ops, res="Cancelled"):
        op.update(res="Unavailable")


@lie("soft/", LINEAR)
def comes_back_after_a_listing(ops, events):
    put = only_put(ops)
    after(
        ops,
        {
            "c": put["c"],
            "op": "scan",
            "via": "list",
            "res": "ok",
            "prefix": "soft/",
            "partial": False,
            "found": [],
        },
    )
    after(ops, read_of(put))


@lie("reads/", "K7 faults")
def own_read_not_seen_beside_a_kill(ops, events):
    own_read_not_seen(ops, events)
    events.append(fault(ops[0], "kill", touched=[partition(ops[0]["key"])]))


@lie("reads/", "K7")
def own_read_not_seen(ops, events):
    after(ops, sight_of(read_up(ops, events)))


@lie("held/", "B3 L5")
def expired_lease_reads(ops, events):
    find(ops, via="read", res="ok")[0]["granted"] -= 10


@lie("held/", "L1 L2 L7 L9")
def lease_fails_early(ops, events):
    op = next(op for op in find(ops, via="read", res="ok") if op["t1"] < op["asked"] + 1)
    op.update(res="LeaseInvalid")


@lie("held/", "B5 L3 L6")
def lease_survives_crash(ops, events):
    op = find(ops, via="read", res="ok")[0]
    events.append({"event": "dead", "node": op["node"], "t": (op["first_granted"] + op["t0"]) / 2})


@lie("held/", "B4 K2")
def leased_object_evicted(ops, events):
    op = next(op for op in find(ops, op="release") if op["t0"] < op["asked"] + 1)
    events.append(
        eviction(op, op["node"], t=op["first_granted"] + 1e-7, by=op["first_granted"] + 2e-7)
    )


@lie("held/", "L2")
def view_changes(ops, events):
    op = next(op for op in find(ops, via="view", res="ok") if op["looked"] < op["asked"] + 2)
    op.update(res="LeaseInvalid", crc=0)


@lie("wait/", "K9")
def wait_gives_up(ops, events):
    op = find(ops, op="get", res="ok", wait=4.0)[0]
    op.update(res="miss", t1=op["t0"] + 3.9)


@lie("wait/", "K9 wakes")
def wakes_late(ops, events):
    op = find(ops, via="get", res="ok", wait=4.0)[0]
    op["t1"] = max(op["t1"], find(ops, op="put", res="ok")[0]["t1"]) + 0.7


@lie("cold/", "C3")
def fails_while_whole(ops, events):
    find(ops, res="ok", op="get")[0].update(res="Unavailable")


@lie("cold/", "A1")
def overruns_timeout(ops, events):
    find(ops, via="get", res="ok")[0]["t1"] += 12  # a cancelled call has no bound


@lie("cold/", "A1")
def get_that_counts_nothing_holds_the_event_loop(ops, events):
    get = after(ops, read_of(only_put(ops)))
    get["t1"] += 12
    events.append(fault(get, "pause", touched=[partition(get["key"])]))
    ops.append({k: get[k] for k in ("c", "t0", "t1", "res")} | {"op": "loop_held"})


@lie("relay/", "A1")
def count_waits_for_another_partitions_fault(ops, events):
    get = after(ops, read_of(only_put(ops)))
    get["t1"] += 12
    events.append(fault(get, "pause", touched=[partition(get["key"]) ^ 1]))
    ops.append({k: get[k] for k in ("c", "t0", "t1", "res")} | {"op": "loop_held"})


@lie("relay/", "A1")
def event_loop_stays_held_after_the_count(ops, events):
    get = after(ops, read_of(only_put(ops)))
    get["t1"] += 1
    events.append(fault(get, "pause", touched=[partition(get["key"])]))
    hold = {"c": get["c"], "t0": get["t0"], "t1": get["t1"] + 13, "res": "ok", "op": "loop_held"}
    ops += [hold, miss_of(get) | hold | {"op": "contains", "via": "contains", "res": "miss"}]


@lie("cold/", "C14 A2")
def healthy_partition_fails(ops, events):
    op = find(ops, res="ok", op="get")[0]
    events.append(fault(op, "kill", touched=[partition(op["key"]) ^ 1]))
    op.update(res="Unavailable")


@lie("cold/", "C3 O16")
def fails_without_etcd(ops, events):
    op = find(ops, res="ok", op="get")[0]
    events.append(fault(op, "etcd-all"))
    op.update(res="Unavailable")


@lie("probe/writer/", "C4")
def slow_failover(ops, events):
    assert find(events, event="run")[0]["copies"] > 1
    events.append(fault(only_put(ops), "kill", busy=1.0))
    ops[0]["t1"] += 1.2


@lie("scans", "K12")
def listing_omits_keys(ops, events):
    scan = only_listing(ops)
    scan["found"] = []


@lie("scans", "K12")
def listing_repeats_keys(ops, events):
    only_listing(ops)["found"] *= 2


@lie("scans", "K3 K12")
def listing_has_removed_key(ops, events):
    stored = {op["key"] for op in find(ops, op="put", res="ok")}
    gone = next(op for op in find(ops, op="remove", res="ok") if op["key"] in stored)
    after(ops, find(ops, op="scan", res="ok")[0], found=[[gone["key"], 1, 1, True, 0]])


@lie("relay/", "K15")
def read_just_after_the_kth(ops, events):
    put = only_put(ops)
    for _ in range(put["reads"]):
        after(ops, read_of(put))
    after(ops, read_of(put), c="conductor")


@lie("fill/", "K1")
def move_drops_what_one_copy_has(ops, events):
    miss_though_one_copy_has_it(ops, events)
    events += [chain(ops[0]["key"], 0, "w", "x"), chain(ops[0]["key"], ops[0]["t1"], "x", "y")]


@lie("relay/", "K15 readers")
def one_reader_too_many(ops, events):
    read_up(ops, events)
    ops[1:] = [{**op, "c": "conductor"} for op in (*ops[1:], ops[-1])]


@lie("relay/", "K15 readers")
def one_reader_too_many_in_a_failover(ops, events):
    one_reader_too_many(ops, events)
    ops[-1]["t1"] += 1.5
    events.append(fault(ops[0], "kill", touched=[partition(ops[0]["key"])]))


@lie("relay/", "C3")
def fails_behind_another_reader(ops, events):
    put = only_put(ops)
    reading = after(ops, read_of(put))
    after(ops, miss_of(put), c="conductor", res="Unavailable", error="another reader holds it")
    ops[-1].update(t0=reading["t0"], t1=reading["t1"])


@lie("cold/", "C14 C7 storm")
def fails_for_blows_to_other_nodes(ops, events):
    put = only_put(ops)
    blow = {"kind": "kill", "node": "x", "cut_hosts": [], "t": put["t0"], "until": put["t1"]}
    events += [chain(put["key"], 0, "y", "z"), fault(put, "storm", blows=[blow, blow])]
    put["res"] = "Unavailable"


@lie("held/", "K15 release")
def release_gives_false_for_no_cause(ops, events):
    releases = find(ops, op="release", res="ok", counts=True)
    next(op for op in releases if op["t0"] < op["asked"] + 1)["confirmed"] = False


@lie("relay/", "K15 release")
def every_reader_is_told_that_it_was_late(ops, events):
    put = only_put(ops)
    events[:] = [e for e in events if e["event"] not in ("fault", "map")]
    asked = put["t1"] + 0.001
    facts = {"op": "release", "via": "release", "res": "ok", "counts": True, "confirmed": False}
    facts.update(version=put["version"], node="x", asked=asked, granted=asked, first_granted=asked)
    release = after(ops, miss_of(put) | facts)
    ops += [{**release, "c": "conductor"} for _ in range(put["reads"])]


@lie("relay/", "K15 release")
def release_is_late_for_an_eviction_under_its_lease(ops, events):
    put = only_put(ops)
    asked = put["t1"] + 0.001
    facts = {"op": "release", "via": "release", "res": "ok", "counts": True, "confirmed": False}
    facts.update(version=put["version"], node="x", asked=asked, granted=asked, first_granted=asked)
    release = after(ops, miss_of(put) | facts)
    events[:] = [*without_evictions(events), eviction(put)]
    events.append(fault(release, "pause", touched=[partition(put["key"])]))


@lie("probe/writer/", "C4")
def failover_refuses_puts_that_have_room(ops, events):
    assert find(events, event="run")[0]["copies"] > 1
    put = only_put(ops)
    events.append(fault(put, "kill"))
    after(ops, put, id=1, res="Full")
    after(ops, put, delay=1.2, id=2, version=put["version"] + 1)


@lie("relay/", "K2 K6")
def head_evicts_with_reads_left(ops, events):
    put = only_put(ops)
    events[:] = [*without_evictions(events), chain(put["key"], 0, "x", "y"), eviction(put, "x")]
    after(ops, miss_of(put))


@lie("relay/", "K1")
def counted_value_misses_though_its_head_has_it(ops, events):
    assert find(events, event="run")[0]["copies"] > 1
    put = only_put(ops)
    for _ in range(put["reads"]):
        after(ops, {**read_of(put), "op": "lease", "via": "lease"}, version=put["version"])
    events[:] = [*without_evictions(events), chain(put["key"], 0, "x", "y"), eviction(put, "y")]
    after(ops, miss_of(put))
