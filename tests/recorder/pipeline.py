"""The load on a queue with two readers. Workers in several processes race for the same items.

"score" adds a turn and hands the item back, and then adds two parts as it is done. "train" waits
for those. An owner also saves such a queue half way, and rolls it back.
"""

import tempfile
from time import monotonic as now

import leasehold as lh

from .owners import PATIENCE, owner
from .recording import KiB, describe, value
from .rig import LEASE_TTL, SHM

ROLES = ["pipe_writer", "pipe_worker", "own_readers"]
READERS = ["score", "train"]
SCORES = ["reward", "reason"]


def queue(r):
    return r.client.queue("pipeline", readers=READERS, max_deliveries=1000)


def put(r, name, size):
    data = value(next(r.ids), size)
    line = {"name": name, "added": {"tokens": describe(data)}}
    r.call("rput", "put", [line], lambda: [queue(r).put(data, item=name, part="tokens")])


def end_turn(r, reader, batch, index, size, taken):
    goes_on = reader == "score" and "turn" not in batch.values[index]
    names = ["turn"] if goes_on else SCORES if reader == "score" else []
    add = {name: [value(next(r.ids), size)] for name in names}
    line = {"name": batch.names[index], "added": {name: describe(add[name][0]) for name in add}}
    end = batch.hand_back if goes_on else batch.done
    r.call("rend", end.__name__, [line], lambda: end([index], add=add), reader=reader, taken=taken)


def work(r, reader, count, wait, size, finishes):
    """Gives how many items it took."""

    def seen(_, got):
        rows = zip(got[0].names, got[0].keys, got[0].values, strict=True)
        return {
            "items": [
                {"name": name, "item": key, "parts": {p: describe(v) for p, v in parts.items()}}
                for name, key, parts in rows
            ]
        }

    def take():
        after = SCORES[:1] if reader == "train" else None
        return [[queue(r).take(count, wait=wait, reader=reader, after=after)]]

    taken = now()
    [got] = r.call("rtake", "take", [{}], take, seen, reader=reader, wait=wait)
    if not got:
        return 0
    with got[0] as batch:
        for index in range(len(batch)):
            if finishes():
                end_turn(r, reader, batch, index, size, taken)
        return len(batch)


def pipe_writer(r, rng):
    while True:
        put(
            r,
            str(int(now() * 2) - rng.choice([0, 0, 1, rng.randrange(60)])),
            rng.choice([40, 9 * KiB]),
        )
        yield 0.3


def pipe_worker(r, rng):
    while True:
        reader, size = rng.choice(["score", *READERS]), rng.choice([40, 3000])
        work(r, reader, rng.choice([1, 4]), rng.choice([0, 0.3]), size, lambda: rng.random() < 0.8)
        yield 0.2


def finish(r):
    while sum(work(r, reader, 64, 1.0, 40, lambda: True) for reader in READERS):
        pass
    r.once("rstats", "stats", lambda: {"stats": queue(r).stats()})


@owner
def own_readers(t, c, rng):
    with tempfile.TemporaryDirectory(dir=SHM) as folder:
        try:
            roll_back_readers(t, c, rng, f"{folder}/save")
        except lh.LeaseInvalid as error:
            t.claim(
                "Q18", now() - t.t0 > LEASE_TTL, "an addition was refused under a live lease", error
            )


def roll_back_readers(t, c, rng, folder):
    q = c.queue(t.prefix + "q", readers=READERS)
    tokens = {str(i): data for i, data in t.values(rng, 6).items()}
    t.do("put", q.put_many, [*tokens.values()], item=[*tokens], part="tokens", wait=1.0)

    def take_all(reader, count, **options):
        return t.do("take", q.take, count, at_least=count, wait=PATIENCE, reader=reader, **options)

    def score(batch, indices):
        add = {"reward": [batch.values[i]["tokens"][::-1] for i in indices]}
        return t.do("done", lambda: batch.done(indices, add=add, wait=1.0))

    with take_all("score", 6) as batch:
        t.claim("Q17", len(batch) == 6, "a reader was not given every item", batch.names)
        scored = {batch.names[i] for i in range(min(3, len(batch))) if score(batch, [i])[0]}
        t.do("save", c.save, t.prefix, folder)
        score(batch, range(len(batch)))
    t.do("load", c.load, folder, replace=True)
    with take_all("score", 6 - len(scored)) as batch:
        is_the_rest = {*batch.names} == tokens.keys() - scored
        t.claim("Q17", is_the_rest, "a load did not restore how far a reader was", batch.names)
        score(batch, range(len(batch)))
    with take_all("train", 6, after=["reward"]) as batch:
        found = dict(zip(batch.names, batch.values, strict=True))
        wanted = {name: {"tokens": data, "reward": data[::-1]} for name, data in tokens.items()}
        t.claim("Q18", found == wanted, "a load gave other parts than were added", [*found])
        t.do("done", batch.done)
