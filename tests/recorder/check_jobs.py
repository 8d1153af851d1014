"""The promises of jobs."""

import bisect
from collections import defaultdict

from .linear import INF
from .recording import MiB

LARGEST_PUTS = 9 * MiB  # a batch of two
SET_OF_WEIGHTS = 4 * MiB


def check_jobs(c):
    limits = c.run_info["jobs"]
    for op in c.unkeyed["jobs"]:
        if op["res"] == "ok":
            removed = [
                prefix
                for prefix in op["limits"]
                if any(
                    o["via"] == "remove_job" and o["res"] == "ok" and o["t1"] < op["t0"]
                    for o in c.clears.get(prefix, ())
                )
            ]
            c.expect(
                "J2",
                limits.items() <= op["limits"].items() and not removed,
                "a job was forgotten, or came back",
                op,
            )
    for op in c.unkeyed["trespass"]:
        c.expect(
            "J4",
            op["res"] in ("Unauthorized", "Unavailable"),
            "a job's secret reached a key outside it",
            op,
        )
    # "Repair is never refused for a limit", so the shares add up only while nothing has moved.
    first_move = min((f["t"] for f in c.faults if f["victims"]), default=INF)
    _limit(c, "flood/", limits["flood/"], min(first_move, c.final["t0"] if c.final else INF))
    _limit(c, "flood/last/", limits["flood/"], INF)
    _shares(c, "flood/")
    for key in (key for key in c.keys if key.startswith("calm/")):
        _spared(c, key)


class Nodes:
    """What each node said of its memory, and the plain objects of no job that it evicted."""

    def __init__(self, c):
        self.c, self.samples, self.fillers = c, defaultdict(list), defaultdict(list)
        puts = (op for key, ops in c.keys.items() if key.startswith("big") for op in ops)
        self.large = [op for op in puts if op["op"] == "put"] + c.unkeyed["publish"]
        for e in c.h.of["memory"]:
            for node, (free, evictable, _, _, jobs) in e["nodes"].items():
                shares = {job["name"]: job["share_bytes"] for job in jobs or ()}
                self.samples[node].append(
                    (e.get("asked", e["t"]), e["t"], free + evictable, shares)
                )
        for e in c.h.of["evicted"]:
            put = c.keys.get(e["key"], [{}])[0]
            filler = e["key"].startswith("fill/") and put.get("version") == e["version"]
            if filler and not _repeats(c, e):
                self.fillers[e["node"]].append((put["t1"], e))

    def around(self, node, t0, t1):
        """Its room and its shares, from the last sample before that time to the first after."""
        samples = self.samples[node]
        first = bisect.bisect(samples, t0, key=lambda s: s[1]) - 1
        last = bisect.bisect(samples, t1, key=lambda s: s[0])
        return [s[2:] for s in samples[max(first, 0) : last + 1]]

    def large_puts(self, node, t0, t1):
        """The room that those may have held there at once, between two samples."""
        return sum(
            op.get("size", SET_OF_WEIGHTS)
            for op in self.large
            if op["t0"] < t1
            and t0 < op["t1"]
            and ("key" not in op or node in self.c.chains.ever(op["key"], op["t0"], op["t1"]))
        )

    def choice(self, e):
        """What shows that the node could have spared this object, or None."""
        node = e["node"]
        room = min((room for room, _ in self.around(node, e["t"], e["by"])), default=INF)
        if room >= max(LARGEST_PUTS, self.large_puts(node, e["t"], e["by"]) + MiB):
            return f"{room} bytes were free or evictable"
        # Nobody leases a filler, and one that it evicted later was still there.
        return next(
            (
                f"{other['key']} stayed until {other['t']:.3f}"
                for stored, other in self.fillers[node]
                if stored < e["t"]
                and e["by"] < other["t"]
                and node in self.c.chains.always(other["key"], stored, other["t"])
            ),
            None,
        )


def _repeats(c, e):
    """A copy logs again what it has evicted, if it is offered or sent that once more."""
    lines = c.evicted[e["key"]][e["version"]]
    return any(o["node"] == e["node"] and o["t"] < e["t"] for o in lines)


def _declined(c, e):
    """A copy that rejoins a chain logs what it lacks, and declines to be sent."""
    since = min([e["t"] - 1, *(f["t"] for f in c.in_force(e["t"] - 1, e["by"]))])
    changed = c.chains.next_change(e["key"], since) < e["by"]
    return changed and e["node"] in c.chains.ever(e["key"], e["t"], e["by"])


def _spared(c, key):
    forced = INF
    for e in (e for lines in c.evicted.get(key, {}).values() for e in lines):
        choice = c.nodes.choice(e)
        if not choice:
            forced = min(forced, e["t"])
        what = "a job under its limit had an object evicted"
        c.expect("J3", not choice or _repeats(c, e) or _declined(c, e), what, e, choice)
    put = None
    for op in c.keys[key]:
        if (op["op"], op["res"]) == ("put", "ok"):
            put = op
        elif put and op["t1"] < min(forced, c.lost_between(key, put["t0"], INF)):
            c.expect("J3", op["res"] != "miss", "a job under its limit lost an object", op)


def _kept(c, prefix):
    """Each acknowledged put, with those whose objects were surely there as it returned."""
    lives, live = [], []
    for key, ops in c.keys.items():
        put = ops[0]
        if key.startswith(prefix) and (put["op"], put["res"]) == ("put", "ok"):
            ends = [op for op in ops if op["op"] == "remove"]
            ends += [op for op in c.clears.get("flood/", ()) if op["t1"] > put["t0"]]
            lost = c.lost_between(key, put["t0"], INF)
            lives.append((put, min([lost, *(op["t0"] for op in ends)])))
    for put, gone in sorted(lives, key=lambda life: life[0]["t1"]):
        live = [life for life in [*live, (put, gone)] if life[1] > put["t1"]]
        yield put, [other for other, _ in live]


def _limit(c, prefix, limit, until):
    for put, live in _kept(c, prefix):
        if put["t1"] < until:
            held = sum(other["size"] for other in live)
            c.expect("J1", held <= limit, "a job passed its limit", put, held)


def _shares(c, prefix):
    for put, live in _kept(c, prefix):
        holders = [c.chains.always(other["key"], other["t0"], put["t1"]) for other in live]
        for node in c.chains.always(put["key"], put["t0"], put["t1"]):
            held = sum(o["size"] for o, at in zip(live, holders, strict=True) if node in at)
            shares = [s.get(prefix, INF) for _, s in c.nodes.around(node, put["t0"], put["t1"])]
            share = max(shares, default=INF)
            what = "a put took a job past its share of a node"
            c.expect("J1 share", held <= share, what, put, (node, held, share))
