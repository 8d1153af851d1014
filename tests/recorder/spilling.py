"""A writer that outgrows its host's share of a job, and the promise that its values then spill."""

from .recording import KiB, MiB

ROLES = ["spiller"]
PREFIX, LIMIT = "spill/", 12 * MiB
BATCH = [64 * KiB] * 8


def spiller(r, rng):
    """Half of the limit is more than a node's share, from five nodes on. It reads only then."""
    while True:
        retention = rng.choice([{}, {}, {"reads": 1}])
        batches = []
        for _ in range(LIMIT // 2 // sum(BATCH)):
            batches.append(r.put_under(PREFIX, BATCH, **retention))
            yield 0.02
        for keys in filter(None, batches):
            r.get(keys)
        for pause in 3.0, 0:  # The second is for what a fault has left.
            r.remove_prefix(PREFIX)
            yield pause


def check_spilling(c):
    for key, ops in c.keys.items():
        if not key.startswith(PREFIX):
            continue
        evictions = [e for lines in c.evicted.get(key, {}).values() for e in lines]
        put = ops[0]
        for get in (op for op in ops if op["op"] == "get"):
            if c.in_force(put["t0"], get["t1"], harmful=True):
                continue
            forced = any(not c.nodes.choice(e) for e in evictions)
            what = "a job at half of its limit lost an unread placed value"
            c.expect("N8 spill", get["res"] != "miss" or forced, what, get)
