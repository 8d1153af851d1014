"""The load on items of parts, deltas and streams, jobs, and saves.

Each role takes a recorder and a source of chance, and yields how long to pause after each turn.
"""

import itertools
import time
import zlib
from time import monotonic as now

import numpy as np

import leasehold as lh
from leasehold import weights

from . import spilling
from .recording import KiB, MiB, describe, value
from .rig import SHM, SPARE

PARTS = ("a", "b", "c")
MODELS = ("deltas", "streamed")
ELEMENTS = {"a": 600_001, "b": 150_000, "c": 32}
JOBS = {"flood/": 4 * MiB, "calm/": 16 * MiB, spilling.PREFIX: spilling.LIMIT}

# Items of parts


def put_parts(r, name, parts, size, step, wait):
    q, values = r.queue("parts", max_deliveries=1000), [value(next(r.ids), size) for _ in parts]

    def put():
        errors = q.put_many(
            values,
            item=name,
            part=parts,
            parts=len(PARTS),
            step=step,
            wait=wait,
            return_exceptions=True,
        )
        return [error or True for error in errors]

    lines = [{"part": part, **describe(v)} for part, v in zip(parts, values, strict=True)]
    r.call("pput", "put_many", lines, put, name=name, of=len(PARTS), step=step, wait=wait)


def take_parts(r, count, wait, finishes):
    """Takes items, and is done with those for which `finishes()`. Gives how many it took."""

    def seen(_, got):
        batch = got[0]
        rows = zip(batch.values, batch.keys, batch.steps, batch.redelivered, strict=True)
        return {
            "items": [
                {
                    "parts": {p: describe(v) for p, v in parts.items()},
                    "item": key,
                    "step": step,
                    "again": again,
                }
                for parts, key, step, again in rows
            ]
        }

    q = r.queue("parts", max_deliveries=1000)
    [got] = r.call("ptake", "take", [{}], lambda: [[q.take(count, wait=wait)]], seen, wait=wait)
    if not got or not (batch := got[0]):
        return 0
    keys = batch.keys
    if chosen := [i for i in range(len(keys)) if finishes()]:
        r.call(
            "pdone",
            "done",
            [{"item": keys[i]} for i in chosen],
            lambda: batch.done(chosen, return_exceptions=True),
        )
    r.call("pback", "hand_back", [{}], lambda: [batch.hand_back() or True])
    return len(keys)


def part_writer(r, rng):
    """Writers race for the parts of the same items, and repeat some long after they were done."""
    while True:
        name = str(int(now() * 4) - rng.choice([0, 0, 0, 1, 2, rng.randrange(120)]))
        parts = rng.sample(PARTS, rng.choice([1, 1, 2]))
        put_parts(
            r,
            name,
            parts,
            rng.choice([40, 3000, 27 * KiB]),
            rng.randrange(1, 99),
            rng.choice([0, 0.5]),
        )
        yield 0.1


def part_taker(r, rng):
    while True:
        take_parts(r, rng.choice([1, 4]), rng.choice([0, 0.3]), lambda: rng.random() < 0.7)
        yield 0.3


def finish_parts(r, puts):
    """Adds only the parts that were never acknowledged, so that the loss of any other shows."""
    stored = {(op["name"], op["part"]) for op in puts if op["res"] == "ok"}
    for name in {op["name"] for op in puts}:
        if missing := [part for part in PARTS if (name, part) not in stored]:
            put_parts(r, name, missing, 40, 50, 1.0)
    while take_parts(r, 64, 1.0, lambda: True):
        pass
    r.once("pstats", "stats", lambda: {"stats": r.queue("parts").stats()})


# Deltas and streams


def crcs(state):
    return {name: zlib.crc32(array) for name, array in state.items()}


def trainer(r, rng, name="deltas", wrap=dict):
    """Some steps come at once, and so interrupt the base that is stored in the background."""
    noise = np.random.default_rng(rng.getrandbits(32))
    state = {k: noise.integers(1 << 16, size=n, dtype=np.uint16) for k, n in ELEMENTS.items()}

    def publish(tag):
        r.once(
            "publish",
            "weights",
            lambda: {
                "version": weights.publish(
                    r.client, name, wrap(state), step=tag, deltas=3, wait=2.0
                )
            },
            id=tag,
            name=name,
            crcs=crcs(state),
            wait=2.0,
        )

    while True:
        for array in state.values():
            changed = noise.integers(
                array.size, size=int(array.size * rng.choice([0, *[0.02] * 18, 0.6]))
            )
            array[changed] += noise.integers(1, 9, size=changed.size, dtype=np.uint16)
        publish(next(r.ids))
        yield rng.choice([0, 0.005, 0.5, 1.0])


def streamer(r, rng):
    return trainer(r, rng, "streamed", lambda state: iter(state.items()))


def sampler(r, rng):
    own = {name: {k: np.zeros(n, np.uint16) for k, n in ELEMENTS.items()} for name in MODELS}
    versions = dict.fromkeys(MODELS, 0)

    def seen(got, state):
        return {
            "version": got.version,
            "tags": [got.step],
            "arrays": len(state),
            "crcs": crcs(state),
        }

    def in_place(name, line):
        before = crcs(own[name])
        line.update(newer_than=versions[name], wait=rng.choice([0, 0.5]))
        got = weights.fetch(
            r.client, name, into=own[name], newer_than=versions[name], wait=line["wait"]
        )
        if got is None:
            line["wrote"] = crcs(own[name]) != before
            return None
        versions[name] = got.version
        return seen(got, own[name])

    def afresh(name, line):
        got = weights.fetch(r.client, name)
        return None if got is None else seen(got, got.state)

    def streaming(name, line):
        if (got := weights.stream(r.client, name)) is None:
            return None
        with got:
            time.sleep(rng.choice([0, 0.5]))
            return seen(got, dict(iter(got)))

    def fetch(name, way):
        line = {"name": name}
        r.call("fetch", way.__name__, [line], lambda: [way(name, line)], lambda i, facts: facts)

    while True:
        fetch(rng.choice(MODELS), rng.choice([in_place, in_place, in_place, afresh, streaming]))
        yield 0.25


# Jobs


def flooder(r, rng):
    """Keeps its job at the limit."""
    live = []
    for turn in itertools.count():
        keys = [f"flood/{turn}/{i}" for i in range(8)]
        r.put(keys, rng.choice([20, 60]) * KiB, keep=True, wait=rng.choice([0, 0, 0.1]))
        live.append(keys)
        if len(live) > 24:
            r.remove(live.pop(0))
        yield 0.15


def flood_at_rest(r):
    """Offers twice the limit, which must still hold after every fault."""
    r.remove_prefix("flood/")
    for batch in range(2 * JOBS["flood/"] // MiB):
        r.put([f"flood/last/{batch}/{i}" for i in range(32)], 32 * KiB, keep=True)


def bystander(r, rng):
    """Far below its job's limit, it leaves plain objects alone while all others are evicted."""
    for turn in itertools.count():
        r.put([f"calm/{turn % 200}"], rng.choice([100, 4000]), wait=1.0)
        r.get([f"calm/{turn % 200}"])
        yield 0.3


def trespasser(r, rng):
    """With a job's secret, asks for a key outside the job."""
    key = "ballast/first/0/0"
    while True:
        via = rng.choice(["get", "contains", "remove"])
        r.call("trespass", via, [{}], lambda via=via: [getattr(r.client, via)(key)])
        yield 0.5


# Saves


def saved_writer(r, rng):
    """Writes in strict turn, so that few states of these keys ever existed."""
    for turn in itertools.count(1):
        r.put([f"saved/{r.name}/ring/{turn % 24}"], rng.choice([100, 9 * KiB]), keep=True, wait=1.0)
        r.put([f"saved/{r.name}/token/{turn}"], 100, keep=True, wait=1.0)
        r.remove([f"saved/{r.name}/token/{turn - 1}"])
        yield rng.choice([0, 0, 0, 0.1])


def saver(r, rng):
    """Saves from the cluster, and sees what the save holds by loading it on the spare node."""
    spare, folder = lh.Client(SPARE), f"{SHM}/saved"

    def contents(i, summary):
        spare.load(folder, replace=True)
        keys = [o.key for o in spare.list("saved/", 0, 10_000).objects]
        found = dict(zip(keys, map(describe, spare.get_many(keys)), strict=True))
        return {"found": found, "objects": summary["objects"]}

    while True:
        r.call("save", "save", [{}], lambda: [r.client.save("saved/", folder)], contents)
        yield 1.0


def loader(r, rng):
    """Loads on the cluster what it saved from the spare node, over the load before."""
    spare, folder = lh.Client(SPARE), f"{SHM}/loaded"
    keys = [f"loaded/{i}" for i in range(60)]

    def look():
        pairs = zip(keys, r.client.get_many(keys), strict=True)
        return {"found": {key: zlib.crc32(data) for key, data in pairs if data is not None}}

    while True:
        values = {
            key: value(next(r.ids), rng.choice([100, 9 * KiB])) for key in rng.sample(keys, 40)
        }
        spare.remove_prefix("loaded/")
        spare.put_many(values, keep=True)
        spare.save("loaded/", folder)
        began = now()
        if r.once("load", "load", lambda: r.client.load(folder, replace=True)):
            yield rng.choice([0, 1.0])
            r.once(
                "loaded",
                "get_many",
                look,
                began=began,
                wanted={key: zlib.crc32(v) for key, v in values.items()},
            )
        yield 1.0
