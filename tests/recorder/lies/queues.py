"""Lies about work queues and items of parts."""

from typing import NamedTuple

from ..chains import partition
from .tools import (
    PARTS,
    after,
    chain,
    fault,
    find,
    lie,
)


class Item(NamedTuple):
    put: dict
    take: dict
    done: dict


def only_item(ops):
    """Leaves one item that was put, taken at once and done, and the last figures."""
    puts = {op["id"]: op for op in find(ops, op="qput", res="ok")}
    dones = {(op["batch"], op["item"]): op for op in find(ops, op="qdone", res="ok")}
    item = next(
        Item(
            put,
            {**take, "items": [{**got, "again": False}], "at_least": 1, "set_aside": False},
            done,
        )
        for take in find(ops, op="qtake", res="ok")
        for got in take["items"]
        if (put := puts.get(got["id"]))
        and (done := dones.get((take["batch"], got["item"])))
        and put["t1"] < done["t0"] < put["t0"] + 60
    )
    figures = [{**op, "t0": 0, "t1": 0} for op in find(ops, op="qstats", res="ok")]
    assert find(figures, queue=item.put["queue"])
    ops[:] = [*item, *figures]
    return item


@lie("queue plain", "Q1")
def item_lost(ops, events):
    put, _, _ = only_item(ops)
    ops[:] = [put, *find(ops, op="qstats")]


@lie("queue plain", "Q1")
def item_damaged(ops, events):
    only_item(ops).take["items"][0]["crc"] ^= 1


@lie("queue plain", "Q2")
def two_takers(ops, events):
    take = only_item(ops).take
    ops.append({**take, "batch": 1, "t0": take["t1"] + 1e-7, "t1": take["t1"] + 2e-7})


@lie("queue plain", "Q2")
def two_takers_in_a_failover(ops, events):
    two_takers(ops, events)
    events.append(fault(ops[-1], "kill", touched=[partition(ops[-1]["items"][0]["item"])]))


@lie("queue plain", "Q3")
def silent_redelivery(ops, events):
    after(ops, only_item(ops).take, batch=1)


@lie("queue plain", "Q3 Q7")
def false_redelivery(ops, events):
    only_item(ops).take["items"][0]["again"] = True


@lie("queue plain", "Q3 Q5")
def put_gives_two_items(ops, events):
    after(ops, only_item(ops).take, batch=1)["items"][0]["item"] += "x"


@lie("queue plain", "Q4")
def done_twice(ops, events):
    after(ops, only_item(ops).done)


@lie("queue plain", "Q4")
def delivered_after_done(ops, events):
    after(ops, only_item(ops).take, batch=1)


@lie("queue plain", "Q8")
def take_gives_up(ops, events):
    only_item(ops).take.update(items=[], wait=100)


@lie("queue plain", "Q2 Q7 Q8 ready")
def take_misses_a_ready_item(ops, events):
    put, take, _ = only_item(ops)
    ops[:] = [put]
    after(ops, take, delay=1, items=[], wait=0)
    after(ops, take, delay=1)


@lie("queue bursty", "Q6")
def take_skips_old_item(ops, events):
    take = only_item(ops).take
    put = {
        **find(ops, op="qput", res="ok")[0],
        "id": 1,
        "t0": take["t0"] - 100,
        "t1": take["t0"] - 99,
    }
    ops.append(put)
    after(
        ops,
        take,
        items=[
            {
                **take["items"][0],
                **{k: put[k] for k in ("id", "size", "crc")},
                "item": "x",
                "again": False,
            }
        ],
    )


@lie("queue stepped", "Q8")
def below_min_step(ops, events):
    take = only_item(ops).take
    take["min_step"] = take["items"][0]["step"] + 1


@lie("queue limited", "Q9")
def over_the_limit(ops, events):
    only_item(ops).put["size"] += 1 << 20


@lie("queue poison", "Q10")
def delivered_too_often(ops, events):
    take = only_item(ops).take
    for _ in range(5):
        after(ops, take, batch=1, set_aside=False)


@lie("queue poison", "Q10 faults")
def delivered_too_often_across_a_failover(ops, events):
    delivered_too_often(ops, events)
    events.append(fault(ops[0], "pause", touched=[partition(ops[-1]["items"][0]["item"])]))


def first_whole(ops):
    return next(op for op in find(ops, op="ptake", res="ok") if op["items"])


@lie(PARTS, "Q12")
def item_lacks_a_part(ops, events):
    first_whole(ops)["items"][0]["parts"].popitem()


@lie(PARTS, "Q12")
def item_has_a_higher_step(ops, events):
    first_whole(ops)["items"][0]["step"] += 1


@lie(PARTS, "Q13")
def repeated_part_replaces_the_first(ops, events):
    [put] = find(ops, op="pput", id=first_whole(ops)["items"][0]["parts"]["a"]["id"])
    ops.append({**put, "id": 1, "res": "ok", "t0": put["t0"] - 2, "t1": put["t0"] - 1})


@lie(PARTS, "Q13")
def item_of_parts_comes_after_its_done(ops, events):
    done = {op["item"] for op in find(ops, op="pdone", res="ok")}
    takes = [op for op in find(ops, op="ptake", res="ok") if op["items"]]
    after(ops, next(op for op in takes if op["items"][0]["item"] in done))


@lie(PARTS, "Q14")
def item_of_parts_lost(ops, events):
    for part in "abc":
        after(ops, find(ops, op="pput", res="ok")[0], name="lost", part=part, id=ord(part))


@lie("queue plain", "Q1")
def item_lost_long_before_a_counted_loss(ops, events):
    take = only_item(ops).take
    item_lost(ops, events)
    for _ in range(3):
        after(ops, take, delay=60, items=[], wait=0)
    events.append(fault(after(ops, ops[-1], delay=1), "wipe-two", may_lose=[7], lost=1))


@lie("queue stepped", "Q1")
def item_lost_before_a_take_could_drop_it(ops, events):
    put, take, done = only_item(ops)
    done["res"] = "miss"
    after(ops, take, items=[], wait=0, min_step=put["step"] + 1)


@lie("queue plain", "Q2")
def two_takers_after_a_short_stall(ops, events):
    _, take, done = only_item(ops)
    t = take["t1"]
    done.update(t0=t + 60, t1=t + 61)
    ops.append({"c": take["c"], "op": "stall", "t0": t, "t1": t + 1.2})
    ops.append({**take, "batch": 1, "t0": t + 50, "t1": t + 51})


@lie("queue plain", "Q3 Q7")
def false_redelivery_after_a_failover(ops, events):
    put, take, done = only_item(ops)
    key, ops[:] = done["item"], [put]
    after(ops, take, delay=2)["items"][0]["again"] = True
    events += [chain(key, 0, "x", "y"), chain(key, put["t1"] + 1, "y", "z")]
    events.append({"event": "dead", "node": "x", "signalled": put["t1"] + 1, "t": put["t1"] + 1})
    events.append(fault(put, "kill", touched=[partition(key)]))


@lie("queue limited", "Q9")
def over_the_limit_after_a_fault(ops, events):
    over_the_limit(ops, events)
    events += [chain(ops[2]["item"], 0, "y", "z"), fault({"t0": 1, "t1": 1}, "kill")]
