"""Writers and takers of three work queues: one open, one limited, and one of items of parts.

queue_rules.py checks them.
"""

import contextlib
import random
import time
from collections.abc import Sequence
from typing import TYPE_CHECKING, Any

import leasehold

from . import values
from .queue_rules import FRESH_STEP, ITEM_PREFIX
from .record import Fields
from .session import Session

if TYPE_CHECKING:
    from .workload import Load

LIMITS = {"open": None, "limited": 2 << 20, "parts": 8 << 20}
_PARTS = "abc"
_LARGEST = 100_000
_DRAIN_SECONDS = 60


def _queue(load: "Load", session: Session, name: str) -> leasehold.Queue:
    # Faults hand items back often, and none of that is the item's doing.
    return session.client.queue(f"{load.group}/{name}", limit=LIMITS[name], max_deliveries=1000)


def _put(session: Session, queue: leasehold.Queue, sizes: Sequence[int], step: int) -> None:
    numbers = [session.next_number() for _ in sizes]
    items = [values.make(number, size) for number, size in zip(numbers, sizes, strict=True)]
    session.record(
        "enqueue",
        [
            (f"{ITEM_PREFIX}{number}", {"size": size, "step": step})
            for number, size in zip(numbers, sizes, strict=True)
        ],
        lambda: queue.put_many(items, step=step, wait=1, return_exceptions=True),
        lambda _: {"status": "ok"},
    )


def _put_parts(load: "Load", rng: random.Random, repeats: list[Fields]) -> None:
    """Records the whole item as one put. Each part has all of its value, and any client puts it.

    Puts that were acknowledged are repeated later, when their item has often been done.
    """
    session = load.session(rng)
    number, size = session.next_number(), min(values.rollout_size(rng), _LARGEST)
    step = FRESH_STEP - (rng.random() < 0.05)
    item = {"value": values.make(number, size), "item": str(number), "parts": len(_PARTS)}

    def put(part: Fields) -> None:
        _queue(load, load.session(rng), "parts").put(**part, wait=1)

    def put_all() -> list[None]:
        for name in rng.sample(_PARTS, len(_PARTS)):
            part = item | {"part": name, "step": step if name == "b" else FRESH_STEP}
            put(part)
            repeats.append(part)
        return [None]

    given = [(f"{ITEM_PREFIX}{number}", {"size": size, "step": step})]
    session.record("enqueue", given, put_all, lambda _: {"status": "ok"})
    while len(repeats) > rng.randrange(20):
        with contextlib.suppress(leasehold.Unavailable, leasehold.Full):
            put(repeats.pop(rng.randrange(len(repeats))))


def _identify(value: bytes | dict[str, bytes]) -> Fields:
    if not isinstance(value, dict):
        return values.identify(value)
    whole = value == dict.fromkeys(_PARTS, value.get("a"))
    return values.identify(value["a"] if whole else b"")


def _take(
    session: Session, queue: leasehold.Queue, count: int, hold: float, finish: bool = True
) -> None:
    """A take's items are not known before it returns, so it is recorded then, with `asked`."""
    asked: Fields = {"asked": time.time()}
    try:
        batch = queue.take(count, wait=0.2, min_step=FRESH_STEP)
    except leasehold.Error as error:
        failures = [error]
        session.record("take", [(ITEM_PREFIX, asked)], lambda: failures, dict)
        return
    if not batch:
        return
    found = [
        _identify(value) | {"stored_as": key, "redelivered": again}
        for value, key, again in zip(batch.values, batch.keys, batch.redelivered, strict=True)
    ]
    items = [(f"{ITEM_PREFIX}{each.get('value')}", asked) for each in found]
    session.record("take", items, lambda: found, dict)
    time.sleep(hold)

    def end() -> Sequence[Any]:
        with batch:
            return batch.done(return_exceptions=True) if finish else [True] * len(batch)

    kind = "done" if finish else "hand_back"
    session.record(kind, items, end, lambda won: {"status": "ok" if won else "miss"})


def write(load: "Load", rng: random.Random) -> None:
    for _ in load.paced(load.rate / 5):
        session = load.session(rng)
        sizes = [min(values.rollout_size(rng), _LARGEST) for _ in range(rng.choice((1, 1, 8)))]
        step = FRESH_STEP - (rng.random() < 0.05)
        _put(session, _queue(load, session, rng.choice(("open", "limited"))), sizes, step)


def write_parts(load: "Load", rng: random.Random) -> None:
    repeats: list[Fields] = []
    for _ in load.paced(load.rate / 20):
        _put_parts(load, rng, repeats)


def take(name: str, load: "Load", rng: random.Random) -> None:
    """A few batches are held for longer than a lease lasts, so they must renew themselves."""
    while not load.stop.is_set():
        session = load.session(rng)
        hold = load.lease_ttl * 1.5 if rng.random() < 0.002 else rng.uniform(0, 0.02)
        queue = _queue(load, session, name)
        _take(session, queue, rng.choice((1, 8, 64)), hold, finish=rng.random() < 0.9)


def drain(load: "Load", _: random.Random) -> None:
    """Finishes all that is left, and ends."""
    until = time.monotonic() + _DRAIN_SECONDS
    for name in LIMITS:
        queue = _queue(load, load.writer, name)
        while (stats := queue.stats())["bytes"] and time.monotonic() < until:
            if stats["unfinished"] and not stats["ready"] + stats["taken"]:  # Their puts failed.
                queue.take(min_step=FRESH_STEP + 1)
            _take(load.writer, queue, 256, 0)
