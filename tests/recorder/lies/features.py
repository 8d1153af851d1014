"""Lies about weights, jobs and saves."""

from .tools import (
    SAVES,
    WEIGHTS,
    after,
    chain,
    eviction,
    fault,
    find,
    lie,
    miss_of,
    only_put,
    without_evictions,
)


@lie(WEIGHTS, "W1 W2")
def mixed_weights(ops, events):
    find(ops, op="fetch", res="ok")[0]["tags"].append(1)


@lie(WEIGHTS, "W4 W8")
def stale_weights(ops, events):
    old = find(ops, op="fetch", res="ok")[0]
    assert any(op["version"] > old["version"] for op in find(ops, res="ok", name=old.get("name")))
    after(ops, old, newer_than=None)


@lie(WEIGHTS, "W11")
def delta_is_skipped(ops, events):
    next(op for op in find(ops, op="fetch") if "crcs" in op)["crcs"]["a"] ^= 1


@lie(WEIGHTS, "W11")
def fetch_of_nothing_writes(ops, events):
    find(ops, op="fetch", res="miss")[0]["wrote"] = True


@lie("flood/", "J1")
def job_passes_its_limit(ops, events):
    only_put(ops)["size"] += 1 << 30


@lie("calls jobs", "J2")
def job_is_forgotten(ops, events):
    find(ops, res="ok")[0]["limits"].clear()


@lie("calm/", "J3")
def jobs_object_evicted_for_others(ops, events):
    events[:] = [*without_evictions(events), eviction(only_put(ops))]


@lie("calm/", "J3")
def jobs_object_goes_in_a_restart(ops, events):
    jobs_object_evicted_for_others(ops, events)
    events.append(fault(ops[0], "restart"))
    after(ops, miss_of(ops[0]))


@lie("calls trespass", "J4")
def jobs_secret_reaches_other_keys(ops, events):
    find(ops, res="Unauthorized")[0]["res"] = "ok"


@lie(SAVES, "V1")
def save_mixes_two_instants(ops, events):
    *earlier, last = find(ops, op="save", res="ok")
    stored = {op["key"] for op in find(ops, op="put", res="ok")}
    gone = stored & {op["key"] for op in find(ops, op="remove", res="ok") if op["t1"] < last["t0"]}
    key, old = next((key, v) for op in earlier for key, v in op["found"].items() if key in gone)
    last["found"][key] = old
    last["objects"] = len(last["found"])


@lie(SAVES, "V1")
def save_lacks_a_key(ops, events):
    save = find(ops, op="save", res="ok")[-1]
    there = {op["key"] for op in find(ops, op="put", res="ok") if op["t1"] < save["t0"]}
    there -= {op["key"] for op in find(ops, op="remove") if op["t0"] <= save["t1"]}
    del save["found"][min(there & save["found"].keys())]
    save["objects"] -= 1


@lie("calls loaded", "V2")
def load_leaves_an_old_key(ops, events):
    find(ops, res="ok")[0]["found"]["loaded/old"] = 1


def full_node(t, node, **shares):
    jobs = [{"name": f"{name}/", "share_bytes": share} for name, share in shares.items()]
    return {"event": "memory", "asked": t, "t": t, "nodes": {node: [0, 0, 0, 0, jobs]}}


@lie("flood/", "J1 share")
def job_passes_its_share_after_a_fault(ops, events):
    put = only_put(ops)
    events += [chain(put["key"], 0, "y"), full_node(put["t0"], "y", flood=put["size"] - 1)]
    events.append(fault(put, "kill"))


@lie("calm/", "J3")
def jobs_object_goes_before_one_of_no_job(ops, events):
    put = only_put(ops)
    filler = after(ops, put, key="fill/0")
    t = filler["t1"] + 1
    events[:] = [*without_evictions(events), chain("fill/0", 0, "x"), full_node(t, "x")]
    events += [eviction(put, t=t, by=t), eviction(filler, t=t + 1, by=t + 1)]


@lie("calls claim", "K12 rows")
def owner_finds_a_wrong_row(ops, events):
    ops[:] = [{**find(ops, promise="K12 rows", holds=True)[0], "holds": False}]
