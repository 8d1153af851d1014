"""The promises of a work queue, for the calls on one item. The queue must have been drained."""

import itertools
import math
from collections.abc import Iterator, Sequence

from .record import Op, Violation
from .setting import Setting

ITEM_PREFIX = "item:"  # The key of an item's records is this, and the number of its value.
FRESH_STEP = 1  # Takers drop earlier ones.


def _complaints_of_calls(ops: Sequence[Op], setting: Setting) -> Iterator[str]:
    for op in ops:
        if op.status in ("corrupt", "error", "invalid"):
            yield f"a call ended as {op.status}"
        if op.status == "unavailable" and setting.calm(op.asked or op.start, op.end):
            yield f"a call failed with no fault to blame: {op.error}"


def _lease_must_hold(take: Op, until: float, setting: Setting) -> bool:
    """A fault may stop renewals, but the lease as it was granted outlasts any."""
    return (
        setting.calm(take.asked, until)
        or until + setting.uncertainty < take.asked + setting.lease_ttl
    )


def _complaints_of_takes(takes: list[Op], ends: list[Op], setting: Setting) -> Iterator[str]:
    """A taker has its item from the take's record until it begins to finish or hand back."""
    let_go = {(op.client, op.asked): op.start for op in ends}
    for earlier, later in itertools.combinations(takes, 2):
        if earlier.stored_as != later.stored_as:
            yield "it was delivered under two keys"
        if earlier.start + setting.uncertainty < later.asked and not later.redelivered:
            yield "it was delivered again, and did not say so"
        until = min(let_go.get((op.client, op.asked), 0) for op in (earlier, later))
        # Either may have been granted first.
        granted_first = [earlier] if earlier.start < later.asked else [earlier, later]
        if later.start + setting.uncertainty < until and all(
            _lease_must_hold(take, later.start, setting) for take in granted_first
        ):
            yield "it had two takers at once"


def _complaints(ops: Sequence[Op], setting: Setting) -> Iterator[str]:
    yield from _complaints_of_calls(ops, setting)
    put = next((op for op in ops if op.kind == "enqueue"), None)
    takes = [op for op in ops if op.kind == "take" and op.status == "ok"]
    if put is None or put.status == "full" or put.step < FRESH_STEP:
        if takes:
            yield "it was delivered, though it was never put, was refused or was stale"
        return
    if any(take.size != put.size for take in takes):
        yield "it was delivered with another size"
    dones = [op for op in ops if op.kind == "done"]
    won = [op for op in dones if op.status == "ok"]
    ended = max((op.start for op in ops), default=0) if won else math.inf
    if any(fault.loss for fault in setting.during(put.start, ended)):
        return
    if len(won) > 1:
        yield "more than one done succeeded"
    if put.status == "ok" and not won and not any(op.in_doubt for op in dones):
        yield "it was acknowledged, and no done succeeded"
    if any(take.asked > done.end + setting.uncertainty for take in takes for done in won):
        yield "it was delivered after it was done"
    ends = [op for op in ops if op.kind in ("done", "hand_back")]
    yield from _complaints_of_takes(takes, ends, setting)


def check_item(ops: Sequence[Op], setting: Setting) -> list[Violation]:
    ops = sorted(ops, key=lambda op: op.start)
    return [
        Violation("queue", f"{ops[0].key}: {complaint}", "\n".join(f"  {op}" for op in ops[-20:]))
        for complaint in dict.fromkeys(_complaints(ops, setting))
    ]
