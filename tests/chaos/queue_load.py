"""Writers and takers of two work queues, one of them with a limit. queue_rules.py checks them."""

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

_LIMITS = {"open": None, "limited": 2 << 20}
_LARGEST = 100_000
_DRAIN_SECONDS = 60


def _queue(load: "Load", session: Session, name: str) -> leasehold.Queue:
    # Faults hand items back often, and none of that is the item's doing.
    return session.client.queue(f"{load.group}/{name}", limit=_LIMITS[name], max_deliveries=1000)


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
        values.identify(value) | {"stored_as": key, "redelivered": again}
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
        _put(session, _queue(load, session, rng.choice([*_LIMITS])), sizes, step)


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
    for name in _LIMITS:
        queue = _queue(load, load.writer, name)
        while queue.stats()["bytes"] and time.monotonic() < until:
            _take(load.writer, queue, 256, 0)
