"""The load: each role is one thread of a client process, and runs until told to stop.

GROUP/hot/ERA/N      a few keys that every client of the group fights over
GROUP/thin/ERA/N     the same, in batches that are thinly spread over the nodes
GROUP/own/SLOT/...   values that one client consumes, and at once asks for again
GROUP/listed/...     kept values that one client changes and lists
GROUP/counter/N      keys that are overwritten without pause, and read meanwhile
GROUP/cold/N         many keys that change rarely, so that they live through several faults
GROUP/shard/N        large values that every client reads and overwrites
GROUP/weights        a large value that every client reads at the same instant
GROUP/crowd/SLOT/... values that one batch leases, reads or releases many times
GROUP/batch/ERA/...  large and small values that every client overwrites, many to a call
GROUP/buffers/ERA/N  values that every client overwrites, and reads many at a time into buffers
GROUP/stream/...     large values that are always on their way, so that faults land inside them
GROUP/churn/SLOT/... small values, so many that a large node frees and evicts them in bulk
GROUP/gone/SLOT/...  small values, most of which go or were never put, so that tombstones pile up
GROUP/claim/N        plain values that are only put with `if_absent`, so only eviction makes way
GROUP/fading/...     plain values that one client watches until they are evicted
GROUP/relay/SLOT/... rollouts that one client writes once, reads, audits and sweeps
GROUP/open, limited, parts  three work queues; see queue_load.py
GROUP/policy         a set of weights; see weights_load.py
GROUP/saved/         keys that are saved; see save_load.py
GROUP/probe/...      see report.py
"""

import heapq
import itertools
import random
import threading
import time
from collections import deque
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Any

from . import queue_load, save_load, values, weights_load
from .report import PROBE_MARK
from .session import CancelledCallError, Held, Session

_HOT_KEYS = 12
_THIN_KEYS = 60
_LISTED_KEYS = 40
_COLD_KEYS = 1500
_COUNTERS = 2
_COUNTER_WRITERS = 4  # For each key, in each client.
# A write in doubt can excuse one later answer. Fresh hot keys keep such excuses from piling up.
_ERA_SECONDS = 15
_PROBES = 12
_PROBE_PAUSE = 0.025
_MIN_SHARED_SIZE = 64
_BATCH = 64
_STEPS_ALIVE = 4
_WEIGHTS_SECONDS = 2
_CROWD_KEYS = 64
_LARGE_KEYS = 10
_MIDDLING_KEYS = 96
_BUFFER_KEYS = 48
_STREAM_KEYS = 4
_CHURN_BATCH = 200
_CHURN_BATCHES_WATCHED = 600
_GONE_TAGS = 6  # So few partitions that their shards fill with tombstones in seconds.
_GONE_BATCH = 60
_GONE_BATCHES_WATCHED = 300
_CLAIM_KEYS = 3000


@dataclass
class Load:
    writer: Session
    reader: Session  # Another connection, on the other transport if there are two.
    group: str
    slot: str  # A client that replaces a crashed one has the same slot.
    rate: float  # Rollouts a second. The other roles scale with it.
    keep_bytes: int
    lease_ttl: float
    stop: threading.Event

    def paced(self, per_second: float) -> Iterator[None]:
        while not self.stop.wait(1 / per_second):
            yield

    def session(self, rng: random.Random) -> Session:
        return rng.choice((self.writer, self.reader))

    def hot_prefix(self, eras_ago: int = 0) -> str:
        return f"{self.group}/hot/{int(time.time() / _ERA_SECONDS) - eras_ago}/"

    def hot_keys(self) -> list[str]:
        prefix = self.hot_prefix()
        return [f"{prefix}{n}" if n % 3 else f"{prefix}{{{prefix}}}{n}" for n in range(_HOT_KEYS)]

    def cold_keys(self) -> list[str]:
        return [f"{self.group}/cold/{n}" for n in range(_COLD_KEYS)]


def _pick(rng: random.Random, weights: dict[str, float]) -> str:
    return rng.choices(list(weights), list(weights.values()))[0]


def _retention(rng: random.Random, **weights: float) -> dict[str, Any]:
    choices: dict[str, dict[str, Any]] = {
        "plain": {},
        "keep": {"keep": True},
        "ttl": {"keep": rng.random() < 0.5, "ttl": round(rng.uniform(0.2, 4), 3)},
        "reads": {"reads": rng.randint(1, 3)},
    }
    return choices[_pick(rng, weights)]


def _shared_call(
    session: Session, rng: random.Random, keys: list[str], largest: int, count: int = 0
) -> None:
    some = rng.sample(keys, count or rng.choice((1, 1, 1, 4)))
    sizes = {key: _MIN_SHARED_SIZE + values.rollout_size(rng) % largest for key in some}
    retention = _retention(rng, plain=3, keep=6, ttl=0.5, reads=0.5)
    calls: dict[str, Callable[[], object]] = {
        "put": lambda: session.put(sizes, wait=0.5, **retention),
        "add": lambda: session.put(sizes, if_absent=True, **retention),
        "remove": lambda: session.remove(some),
        "get": lambda: session.get(some),
        "wait": lambda: session.get(some[:1], wait=0.1),
        "has": lambda: session.contains(some),
        "range": lambda: session.get_range(some[0], rng.randrange(48), rng.randint(8, largest)),
    }
    weights = {"put": 18, "add": 8, "remove": 9, "get": 45, "wait": 1, "has": 10, "range": 9}
    calls[_pick(rng, dict(weights))]()


def hot(load: Load, rng: random.Random) -> None:
    for _ in load.paced(load.rate):
        _shared_call(load.session(rng), rng, load.hot_keys(), 200_000)
        if rng.random() < 0.002:
            load.writer.sweep(load.hot_prefix(rng.choice((0, 1, 2, 2))))


def thin(load: Load, rng: random.Random) -> None:
    def prefix(eras_ago: int) -> str:
        return load.hot_prefix(eras_ago).replace("/hot/", "/thin/")

    for _ in load.paced(load.rate / 4):
        keys = [f"{prefix(0)}{n}" for n in range(_THIN_KEYS)]
        _shared_call(load.session(rng), rng, keys, rng.choice((2000, 2000, 100_000)), 14)
        if rng.random() < 0.01:
            load.writer.sweep(prefix(1))


def _consume(session: Session, rng: random.Random, sizes: dict[str, int], late: list[Held]) -> None:
    """Leases that it releases by their tokens go into `late`, to be released again."""
    way = _pick(rng, {"get": 4, "singly": 1, "into": 1, "lease": 1, "token": 1})
    if way == "get":
        session.get(list(sizes))
    elif way == "singly":
        for key in sizes:
            session.get([key])
    elif way == "into":
        session.get_many_into(sizes)
    else:
        for held in session.lease(list(sizes)):
            session.read(held)
            if way == "token":
                session.release_by_token(held)
                late.append(held)
            else:
                session.release(held)


def own_reads(load: Load, rng: random.Random) -> None:
    """Each value must last for exactly its reads, by any mix of calls, cancelled ones included."""
    for _ in load.paced(load.rate / 20):
        prefix = f"{load.group}/own/{load.slot}/{rng.getrandbits(48):x}-"
        count, reads = rng.choice((1, 1, 12)), rng.randint(1, 3)
        sizes = {f"{prefix}{n}": values.rollout_size(rng) for n in range(count)}
        load.session(rng).put(sizes, wait=1, reads=reads, ttl=20)
        session = load.session(rng)
        late: list[Held] = []
        for _ in range(reads):
            earlier, late = late, []
            _consume(session, rng, sizes, late)
            if earlier:
                session.release_many(earlier)
        then = _pick(rng, {"read": 5, "contains": 1, "add": 1, "remove": 1, "list": 0.3})
        if then == "contains":
            session.contains(list(sizes))
        elif then == "add":
            session.put(sizes, if_absent=True)
        elif then == "remove":
            session.remove(list(sizes))
        elif then == "list":
            session.scan(prefix, list(sizes))
        _consume(session, rng, sizes, late)
        if late:
            session.release_many(late)


def lister(load: Load, rng: random.Random) -> None:
    prefix = f"{load.group}/listed/{load.slot}/"
    keys = [f"{prefix}{n}" for n in range(_LISTED_KEYS)]
    for _ in load.paced(3):
        load.writer.put(dict.fromkeys(rng.sample(keys, 3), 100), keep=True, wait=1)
        load.writer.remove(rng.sample(keys, 1))
        load.writer.scan(prefix, keys)


def count(number: int, load: Load, rng: random.Random) -> None:
    while not load.stop.is_set():
        load.reader.put({f"{load.group}/counter/{number}": rng.randint(64 << 10, 256 << 10)})


def watch_counter(number: int, load: Load, rng: random.Random) -> None:
    for _ in load.paced(20):
        load.session(rng).get([f"{load.group}/counter/{number}"])


def cold(load: Load, rng: random.Random) -> None:
    keys = load.cold_keys()
    for _ in load.paced(load.rate / 5):
        _shared_call(load.session(rng), rng, keys, 1000)
        load.session(rng).get(rng.sample(keys, 4))


def shards(load: Load, rng: random.Random) -> None:
    """Values so large that they are streamed, and copied to the reader's own host."""
    for _ in load.paced(load.rate / 100):
        key, size = f"{load.group}/shard/{rng.randrange(2)}", rng.randint(4 << 20, values.MAX_SIZE)
        draw = rng.random()
        if draw < 0.15:
            load.writer.put({key: size}, wait=1, keep=draw < 0.1)
        elif draw < 0.17:
            load.writer.remove([key])
        elif draw < 0.4:
            load.writer.get_range(key, rng.randrange(1 << 20), rng.randint(8, size))
        else:
            load.writer.get([key])


def weights(load: Load, rng: random.Random) -> None:
    """Hosts that fetch one version together copy it from each other's mirrors."""
    key = f"{load.group}/weights"
    while not load.stop.wait(-time.time() % _WEIGHTS_SECONDS):
        load.writer.get([key])
        if rng.random() < 0.25:
            load.writer.put({key: rng.randint(4 << 20, values.MAX_SIZE)}, wait=1)


def _crowded_leases(load: Load, rng: random.Random, key: str, count: int) -> None:
    """The last of a run of leases must outlast the others' releases, and the value's end."""
    session = load.session(rng)
    many = list(session.lease([key] * count))
    if not many:
        return
    last = many.pop(rng.randrange(len(many)))
    tokens = [held.lease.token for held in many]
    load.writer.remove([key])
    session.release_many(many + many[: rng.randrange(3)])
    for token in tokens[: rng.choice((0, count))]:
        session.client.release(token)
    load.stop.wait(0.05)
    session.read(last)
    _let_go(load, session, rng, last)


def crowd(load: Load, rng: random.Random) -> None:
    """Batches that name one key many times, which a node grants and releases in one step."""
    for _ in load.paced(load.rate / 50):
        key = f"{load.group}/crowd/{load.slot}/{rng.randrange(_CROWD_KEYS)}"
        count, size = rng.choice((3, 8, 70)), {key: 64 + values.rollout_size(rng) % 8000}
        load.reader.contains([key])  # Whatever was last consumed here must be gone.
        if rng.random() < 0.5:
            load.writer.put(size, wait=1)
            _crowded_leases(load, rng, key, count)
        else:
            load.writer.put(size, wait=1, reads=count)
            session = load.session(rng)
            session.get_repeated(key, count)
            many = list(session.lease([key] * (count - 2)))
            for held in many:
                session.read(held)
            session.release_many(many)
            load.stop.wait(0.05)
            load.session(rng).get([key])


def fading(load: Load, rng: random.Random) -> None:
    """Watches plain values as their copies are evicted one by one. None may come back."""
    watched: deque[str] = deque(maxlen=160)
    for _ in load.paced(load.rate / 20):
        watched.append(f"{load.group}/fading/{rng.getrandbits(48):x}")
        load.writer.put({watched[-1]: values.rollout_size(rng)})
        load.writer.get([watched[-1]])
        load.reader.contains(rng.sample(watched, min(len(watched), 40)))


def _batch_prefix(load: Load, eras_ago: int = 0) -> str:
    return load.hot_prefix(eras_ago).replace("/hot/", "/batch/")


def large_batches(load: Load, rng: random.Random) -> None:
    """Large puts that reserve room together and travel side by side, with small ones between."""
    for _ in load.paced(load.rate / 400):
        prefix = _batch_prefix(load)
        large = [f"{prefix}large{n}" for n in rng.sample(range(_LARGE_KEYS), rng.randint(2, 6))]
        small = [f"{prefix}{n}" for n in rng.sample(range(_MIDDLING_KEYS), rng.choice((0, 3, 12)))]
        keys = rng.sample(large + small, len(large + small))
        sizes = {key: rng.randint(4 << 20, values.MAX_SIZE) for key in large}
        sizes |= {key: values.rollout_size(rng) for key in small}
        options = _retention(rng, plain=4, keep=3, reads=1)
        if options:  # Or they could leave no room for a repair.
            options["ttl"] = round(rng.uniform(1, 4), 3)
        load.session(rng).put(
            {key: sizes[key] for key in keys},
            wait=rng.choice((0, 0.3, 1)),
            if_absent=rng.random() < 0.3,
            **options,
        )
        load.session(rng).get(keys)
        load.session(rng).remove(rng.sample(keys, rng.randint(1, len(keys))))
        if rng.random() < 0.1:
            load.writer.sweep(_batch_prefix(load, 2))


def wide_batches(load: Load, rng: random.Random) -> None:
    """Batches that TCP sends partly by reference and partly as copies, and in several pieces."""
    for _ in load.paced(load.rate / 100):
        keys = [f"{_batch_prefix(load)}{n}" for n in range(_MIDDLING_KEYS)]
        sizes = {
            key: rng.randint(16, rng.choice((500, 8 << 10, 64 << 10, 300 << 10)))
            for key in rng.sample(keys, rng.choice((8, _BATCH)))
        }
        load.reader.put(sizes, wait=rng.choice((0, 1)), if_absent=rng.random() < 0.2)
        load.reader.get(rng.sample(keys, _BATCH))


def stream_puts(load: Load, rng: random.Random) -> None:
    """Large puts, one after another. Those of one key are kept, so that no miss has an excuse."""
    own = f"{load.group}/stream/{load.slot}"
    for _ in load.paced(load.rate / 5):
        size = rng.randint(4 << 20, values.MAX_SIZE)
        if rng.random() < 0.3:
            load.session(rng).get([own])
            load.session(rng).put({own: size}, wait=1, keep=True)
            continue
        key = f"{load.group}/stream/{rng.randrange(_STREAM_KEYS)}"
        if rng.random() < 0.15:
            load.session(rng).remove([key])
        load.session(rng).put({key: size}, wait=rng.choice((0, 1)), if_absent=rng.random() < 0.2)


def stream_reads(load: Load, rng: random.Random) -> None:
    """TCP reads that come in two halves, and are too short for a mirror to serve them."""
    for _ in load.paced(load.rate / 5):
        key = f"{load.group}/stream/{rng.randrange(_STREAM_KEYS)}"
        offset, length = rng.randrange(2 << 20), rng.randrange(2 << 20, 4 << 20)
        if rng.random() < 0.7:
            load.reader.get_range(key, offset, length)
            continue
        for held in load.reader.lease([key]):
            load.reader.read_many([(held, offset, length)])
            load.reader.release(held)


def _some_range(rng: random.Random, size: int) -> tuple[int, int]:
    """An offset and a length, which may reach past the end. Half begin at the start."""
    return rng.choice((0, rng.randint(0, size - 8))), rng.randint(8, 2 * size)


def buffers(load: Load, rng: random.Random) -> None:
    """Batches that fill the caller's buffers, some under leases on values that have since gone."""
    for _ in load.paced(load.rate / 20):
        prefix = load.hot_prefix().replace("/hot/", "/buffers/")
        keys = [f"{prefix}{n}" for n in range(_BUFFER_KEYS)]
        session = load.session(rng)
        leased = session.lease(rng.choices(keys, k=12))
        sizes = {key: values.rollout_size(rng) for key in rng.sample(keys, 8)}
        if rng.random() < 0.05:
            sizes[keys[0]] = rng.randint(4 << 20, values.MAX_SIZE)
        load.session(rng).put(sizes, wait=1)
        load.session(rng).remove(rng.sample(keys, 2))
        session.read_many([(held, *_some_range(rng, held.lease.size)) for held in leased])
        session.release_many(leased)
        lengths = {key: 2 * values.rollout_size(rng) for key in rng.sample(keys, 16)}
        if keys[0] in lengths:
            lengths[keys[0]] = values.MAX_SIZE
        load.session(rng).get_many_into(lengths)


def churn(load: Load, rng: random.Random) -> None:
    """Frees small values among others that stay, and reads those once the holes are reused."""
    watched: deque[list[str]] = deque(maxlen=_CHURN_BATCHES_WATCHED)

    def put(keys: list[str], **options: Any) -> list[str]:
        sizes = {key: rng.randint(16, rng.choice((500, 6000, 12_000))) for key in keys}
        return load.session(rng).put(sizes, wait=1, **options)

    for _ in load.paced(load.rate / 40):
        batch = f"{load.group}/churn/{load.slot}/{rng.getrandbits(40):x}"
        watched.append([f"{batch}-{n}" for n in range(_CHURN_BATCH)])
        put(watched[-1])
        once = put([f"{batch}-once{n}" for n in range(20)], reads=1, ttl=30)
        put(rng.sample(rng.choice(watched), 20))
        load.session(rng).get(once + rng.sample(rng.choice(watched), 40))
        load.session(rng).remove(rng.sample(rng.choice(watched), 20))


def tombstones(load: Load, rng: random.Random) -> None:
    """Makes repairs take checkpoints. What stayed and what went are both read again much later."""
    watched: deque[tuple[str, list[str]]] = deque()
    for _ in load.paced(load.rate / 20):
        tag = f"{{gone{rng.randrange(_GONE_TAGS)}}}"
        prefix = f"{load.group}/gone/{load.slot}/{tag}{rng.getrandbits(40):x}/"
        keys = [f"{prefix}{n}" for n in range(_GONE_BATCH)]
        watched.append((prefix, keys))
        options = _retention(rng, plain=2, keep=2, reads=1)
        load.session(rng).put(dict.fromkeys(keys[::3], 100), wait=1, **options)
        load.session(rng).contains(keys + [f"{key}-never" for key in keys])
        prefix, keys = rng.choice(watched)
        load.session(rng).remove(rng.sample(keys, 10))
        load.session(rng).put(dict.fromkeys(rng.sample(keys, 4), 100), if_absent=rng.random() < 0.7)
        if rng.random() < 0.1:
            load.writer.sweep(prefix)
        load.session(rng).get(rng.choice(watched)[1])
        if len(watched) > _GONE_BATCHES_WATCHED:
            load.session(rng).remove(watched.popleft()[1])


def claim(writes: bool, load: Load, rng: random.Random) -> None:
    """The writer makes no other call, so every failover meets an `if_absent` and its retry."""
    for _ in load.paced(load.rate / 10):
        keys = [f"{load.group}/claim/{n}" for n in rng.sample(range(_CLAIM_KEYS), 12)]
        if writes:
            load.session(rng).put(dict.fromkeys(keys, 8000), if_absent=True, wait=1)
        else:
            load.session(rng).get(keys[:4])


def audit(load: Load, _: random.Random) -> None:
    """Lists and reads every cold key once, reads whatever still has reads left, and ends."""
    keys = load.cold_keys()
    load.reader.scan(f"{load.group}/cold/", keys)
    load.reader.get(keys + load.hot_keys())
    for left in list(load.reader.client.scan(f"{load.group}/")):
        if left.reads_left:
            load.reader.get([left.key])


def _let_go(load: Load, session: Session, rng: random.Random, held: Held) -> None:
    """Ends a lease as a good client would, or as a bad one."""
    token = held.lease.token
    ending = _pick(rng, {"release": 5, "never": 1, "repeat": 3, "token": 2})
    if ending == "never":
        held.lease.abandon()
        return
    damaged = bytearray(token)
    damaged[rng.randrange(len(token))] ^= 1 << rng.randrange(8)
    if ending == "token":
        session.release_by_token(held)
        session.contains([held.key])
    session.release(held)
    if ending == "repeat":
        held.lease.release()
        for again in (token, token, bytes(damaged)):
            load.session(rng).client.release(again)
        session.read(held)


def holder(load: Load, rng: random.Random) -> None:
    """Holds leases while others overwrite, remove and evict, and reads them late."""
    due: list[tuple[float, int, Session, Held]] = []
    order = itertools.count()
    for _ in load.paced(load.rate / 10):
        session = load.session(rng)
        keys = rng.sample(load.hot_keys(), rng.choice((1, 2)))
        # Two leases of one version: a repeated release of the first must not end the second.
        for held in [*session.lease(keys), *session.lease(keys[:1])]:
            hold = load.lease_ttl * rng.choice((0, 0.1, 1, 1.6)) * rng.random()
            heapq.heappush(due, (time.time() + hold, next(order), session, held))
        while due and due[0][0] <= time.time():
            *_, session, held = heapq.heappop(due)
            session.read(held)
            if rng.random() < 0.2:
                session.renew(held)
                hold = load.lease_ttl * rng.random()
                heapq.heappush(due, (time.time() + hold, next(order), session, held))
            else:
                _let_go(load, session, rng, held)
    for *_, held in due:
        held.lease.abandon()


def viewer(load: Load, rng: random.Random) -> None:
    for _ in load.paced(20):
        for held in load.writer.lease([rng.choice(load.hot_keys())]):
            load.writer.view(held, load.lease_ttl * rng.choice((0.1, 0.3, 1.5)) * rng.random())
            load.writer.release(held)


@dataclass
class _Step:
    """Rollouts under one prefix. It is audited and swept when it is the oldest of a few."""

    prefix: str
    audited: list[str] = field(default_factory=list)
    kept_bytes: int = 0


class _Relay:
    def __init__(self, load: Load, rng: random.Random) -> None:
        self.load, self.rng = load, rng
        self.names = (f"{rng.getrandbits(24):x}-{n}" for n in itertools.count())
        self.root = f"{load.group}/relay/{load.slot}/"
        self.steps = deque([_Step(f"{self.root}{next(self.names)}/")])
        self.due: list[tuple[float, list[tuple[str, int]]]] = []

    def write(self) -> int:
        rng, step = self.rng, self.steps[-1]
        count = rng.choice((1, 1, 1, 8, _BATCH))
        prefix = step.prefix + (f"{{{next(self.names)}}}" if rng.random() < 0.3 else "")
        sizes = {prefix + next(self.names): values.rollout_size(rng) for _ in range(count)}
        # Kept rollouts fill a step in a few seconds at any rate.
        keep = min(2, self.load.keep_bytes / self.load.rate / 50_000)
        options = _retention(rng, plain=6, keep=keep, ttl=keep / 2, reads=3)
        stored = self.load.writer.put(sizes, wait=rng.choice((0, 1, 1, 1)), **options)
        if options.get("keep"):
            step.kept_bytes += sum(sizes.values())
        step.audited += [key for key in sizes if options.get("keep") or rng.random() < 0.2]
        for _ in range(options.get("reads") or rng.randint(1, 2)):
            rollouts = [(key, sizes[key]) for key in stored]
            heapq.heappush(self.due, (time.time() + rng.uniform(0, 0.5), rollouts))
        return count

    def read(self, rollouts: list[tuple[str, int]]) -> None:
        rng, session = self.rng, self.load.session(self.rng)
        whole = []
        for key, size in rollouts:
            draw = rng.random()
            if draw < 0.02:
                for held in session.lease([key]):
                    session.read(held)
                    if draw < 0.01:
                        held.lease.abandon()
                    else:
                        _let_go(self.load, session, rng, held)
                continue
            if draw < 0.04:
                session.get_range(key, rng.randint(1, size - 8), rng.randint(8, size))
            whole.append(key)
        while whole:  # Or rollouts with `reads` would pile up.
            answers = zip(whole, session.get(whole), strict=True)
            whole = [key for key, answer in answers if isinstance(answer, CancelledCallError)]

    def retire(self, step: _Step) -> None:
        for at in range(0, len(step.audited), _BATCH):
            self.load.reader.get(step.audited[at : at + _BATCH])
        self.sweep(step.prefix)
        self.load.reader.contains(step.audited[:_BATCH])

    def sweep(self, prefix: str) -> None:
        while not self.load.writer.sweep(prefix) and not self.load.stop.wait(0.1):
            pass

    def run(self) -> None:
        self.sweep(self.root)  # Whatever a crashed client left.
        next_write = time.time()
        while not self.load.stop.wait(min(0.01, next_write - time.time())):
            if next_write <= time.time():
                next_write = max(next_write, time.time() - 0.5) + self.write() / self.load.rate
            while self.due and self.due[0][0] <= time.time():
                self.read(heapq.heappop(self.due)[1])
            if self.steps[-1].kept_bytes > self.load.keep_bytes / _STEPS_ALIVE:
                self.steps.append(_Step(f"{self.root}{next(self.names)}/"))
            if len(self.steps) > _STEPS_ALIVE:
                self.retire(self.steps.popleft())
        for step in self.steps:
            self.retire(step)


def relay(load: Load, rng: random.Random) -> None:
    _Relay(load, rng).run()


def _probe(writes: bool, load: Load, rng: random.Random) -> None:
    key = f"{load.group}{PROBE_MARK}{rng.getrandbits(32):x}"
    stored = False
    for _ in load.paced(1 / _PROBE_PAUSE):
        if writes or not stored:
            stored = bool(load.writer.put({key: 1024}, keep=True, wait=1))
        else:
            stored = load.writer.get([key])[0] is not None


Role = Callable[[Load, random.Random], None]
ROLES: dict[str, list[Role]] = {
    "relay": [relay],
    "shared": [
        *(hot, hot, cold, holder, viewer, shards, fading, weights, crowd),
        *(thin, own_reads, lister),
    ],
    "batches": [large_batches, wide_batches],
    "buffers": [buffers],
    "churn": [churn],
    "counters": [
        partial(role, number)
        for role in [count] * _COUNTER_WRITERS + [watch_counter]
        for number in range(_COUNTERS)
    ],
    "streams": [stream_puts, stream_reads],
    "tombstones": [tombstones, partial(claim, True), partial(claim, False)],
    "policy": [weights_load.publish_and_fetch],
    "saves": [save_load.put_and_save],
    "probe": [partial(_probe, True), partial(_probe, False)] * _PROBES,
    "queue": [
        queue_load.write,
        queue_load.write_parts,
        *(partial(queue_load.take, name) for name in queue_load.LIMITS),
    ],
    "audit": [audit, queue_load.drain],
}
