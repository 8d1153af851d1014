"""What lies are made with. Each changes calls and events in place, and must be false whatever else
they hold. One that finds no calls to suit it raises, and is offered others."""

import copy

from ..chains import partition

LINEAR = "K1 K3 K4 K11 C1"
WEIGHTS, PARTS, SAVES = "calls publish fetch", "calls pput ptake pdone pstats", "calls save"
LIES = []


def lie(part, promise):
    """`part` is a prefix of keys, or `queue NAME`, `calls KIND...`, `scans` or `rest`."""
    return lambda function: LIES.append((function, part, promise)) or function


def find(ops, **fields):
    return [op for op in ops if all(op.get(k) == v for k, v in fields.items())]


def after(ops, op, delay=0.0, **fields):
    """Adds a call like `op`, made after everything else."""
    t = max(o["t1"] for o in ops) + delay + 0.001
    ops.append({**copy.deepcopy(op), "t0": t, "t1": t + 0.001, **fields})
    return ops[-1]


def read_of(put):
    return {
        **{k: put[k] for k in ("c", "key", "id", "size", "crc")},
        "op": "get",
        "via": "get",
        "res": "ok",
    }


def miss_of(put):
    return {"c": put["c"], "key": put["key"], "op": "get", "via": "get", "res": "miss"}


def only_put(ops):
    ops[:] = [find(ops, op="put", res="ok")[0]]
    return ops[0]


def eviction(put, node="x", **fields):
    return {
        "event": "evicted",
        "key": put["key"],
        "version": put["version"],
        "t": put["t1"],
        "by": put["t1"],
        "node": node,
        **fields,
    }


def fault(op, kind, **fields):
    return {
        "event": "fault",
        "kind": kind,
        "t": op["t0"] - 0.01,
        "undone": op["t1"] + 9,
        "whole": op["t1"] + 10,
        "victims": ["x"],
        "cut_hosts": [],
        "touched": [],
        "may_lose": [],
        "lost": 0,
        "logged": [],
        "busy": 0.1,
        **fields,
    }


def without_evictions(events):
    return [e for e in events if e["event"] != "evicted"]


def chain(key, t, *nodes):
    return {"event": "map", "t": t, "by": t, "changed": [(partition(key), list(nodes))]}
