"""Lies about the nodes' memory at rest, and about losses."""

from .tools import (
    fault,
    find,
    lie,
)


@lie("rest", "K6 leak")
def kept_memory_leaks(ops, events):
    find(events, event="stats", when="at rest", settled=True)[0]["nodes"][0]["kept_bytes"] += (
        1 << 40
    )


@lie("rest", "B3 L5 L8 I6")
def lease_never_ends(ops, events):
    find(events, event="stats")[0]["nodes"][0]["leased_bytes"] = 64


@lie("rest", "K11 leak")
def orphan_after_clearing(ops, events):
    for node in find(find(events, event="stats", when="cleared")[0]["nodes"], up=True):
        node["objects"] += 1


@lie("rest", "Q11 leak")
def receipts_of_nothing(ops, events):
    for node in find(find(events, event="stats", when="cleared")[0]["nodes"], up=True):
        node["queue_receipts"] += 1


@lie("rest", "W1 W4")
def old_shard_stays(ops, events):
    assert all(op["res"] == "ok" for op in ops)
    find(ops, final=True)[0]["found"].append(["policy/.old", 1 << 20, 1, True, 0])


@lie("rest", "B2 L4")
def slow_release(ops, events):
    events.append(
        {"event": "squeeze", "what": "release", "transport": "lie", "delay": 0.006, "intact": True}
    )


@lie("rest", "C1 C2")
def uncounted_loss(ops, events):
    events.append(fault(ops[0], "wipe-two", may_lose=[7]))


@lie("rest", "C1 C2")
def rack_takes_a_partition_with_it(ops, events):
    events.append(fault(ops[0], "wipe-rack", lost=1, logged=list("abcdefgh")))


@lie("rest", "O24")
def node_outlives_stop(ops, events):
    events.append({"event": "stopped", "node": "x", "code": "running"})
