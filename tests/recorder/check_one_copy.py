"""When a value with one copy may be lost, or out of reach. Every rule for keys holds for it too."""

from .chains import has_one_copy
from .linear import INF


def struck(c, fault, key):
    """Whether the fault was aimed at a node that held the key. A new partition has none yet."""
    holders = c.chains.ever(key, fault["t"], fault["whole"] or INF)
    return not holders or not holders.isdisjoint(fault["victims"])


def may_have_lost(c, key, since, until):
    """Its node was struck by a fault that wiped a node, or that lasted long enough."""
    return any(
        struck(c, f, key)
        and (f.get("wiped") or (f["whole"] or INF) - f["t"] >= c.run_info["rejoin_wait"])
        for f in c.in_force(since, until, harmful=True)
    )


def removes_what_is_lost(c, op):
    """Its reads fail, and its removal gives false."""
    ops = c.keys[op["key"]]
    later = (o for o in ops if o["t0"] > op["t1"] and o["op"] in ("get", "lease", "contains"))
    return (
        op["op"] == "remove"
        and not any(o["res"] == "ok" for o in later)
        and any(o.get("reason") == "lost" for o in ops)
        and may_have_lost(c, op["key"], ops[0]["t0"], op["t1"])
    )


def judges_failure(c, op):
    """Whether this call failed for having one copy. If so, it is judged here alone."""
    key = op.get("key")
    if op["res"] != "Unavailable" or not c.run_info.get("one_copy"):
        return False
    faults = c.in_force(op["t0"], op["t1"], harmful=True)
    if key and has_one_copy(key):
        if op.get("reason") != "lost":
            return any(struck(c, f, key) for f in faults)
        what = "a value with one copy was lost, though its node kept its data and came back in time"
        c.expect("N7 loss", may_have_lost(c, key, c.keys[key][0]["t0"], op["t1"]), what, op)
        return True
    if not faults or op["op"] != "gave_up":
        return False
    # The owners' keys all start alike, so their saves and loads wait for values with one copy.
    saves = any(call in step for step in op["steps"] for call in ("c.save", "c.load"))
    return saves or op["role"] == "own_single_queue"
