"""Lies about placed puts."""

from .features import full_node
from .tools import after, chain, eviction, fault, find, lie, miss_of, only_put, without_evictions


@lie("placed/", "N1 names")
def key_is_given_twice(ops, events):
    put = only_put(ops)
    after(ops, put, id=1, version=put["version"] + 1)


@lie("rest", "N3 leftovers")
def abandoned_value_stays(ops, events):
    find(ops, final=True)[0]["found"].append(["placed/nobody/0", 64, 1, False, 0])


@lie("placed/", "N4 room")
def full_beside_a_chain_with_room(ops, events):
    put = only_put(ops)
    roomy = full_node(put["t0"], "y")
    roomy["nodes"]["y"][0] = 1 << 30
    events += [chain(put.pop("key"), 0, "y"), roomy]
    put["res"] = "Full"


@lie("placed/", "N5 round")
def placed_put_waits_for_a_failover(ops, events):
    put = only_put(ops)
    find(events, event="run")[0]["nodes"] = 9
    events.append(fault(put, "pause"))
    put["t1"] += put.get("wait", 0) + 1.6


@lie("spill/", "N8 spill")
def jobs_share_evicts_what_should_have_spilt(ops, events):
    put = only_put(ops)
    events[:] = [*without_evictions(events), eviction(put)]
    after(ops, miss_of(put))


@lie("spill/", "N8 spill")
def head_evicts_beside_its_second_copy(ops, events):
    put = only_put(ops)
    during = {"t": put["t0"], "by": put["t1"]}
    events[:] = [*without_evictions(events), chain(put["key"], 0, "x", "y")]
    events += [eviction(put, node, **during) for node in "xy"]
    after(ops, miss_of(put))
