"""The checker must reject each bad history of an item, and accept its nearest good twin."""

import pytest

from .queue_rules import check_item
from .record import Fault, Op
from .setting import Setting


def put(status="ok", step=1):
    return Op("enqueue", "item:1", 0, 1, status, size=8, step=step)


def take(at, client="a", again=False, key="k"):
    facts = {"asked": at - 0.5, "size": 8, "redelivered": again, "stored_as": key}
    return Op("take", "item:1", at, at, "ok", client, **facts)


def end(at, taken_at, client="a", status="ok", kind="done"):
    return Op(kind, "item:1", at, at + 0.1, status, client, asked=taken_at - 0.5)


KILL = Fault("kill", 2, 3, 4, 5)
LOSS = Fault("wipe-two", 2, 3, 4, 5, loss=True)
LATER_KILL = Fault("kill", 3, 3, 4, 5)
KILL_TWO = Fault("kill-two", 3, 3, 4, 5)
TWICE = [put(), take(2), take(4, "b", again=True)]
RETURNED = [put(), take(2), end(3, 2, kind="hand_back")]

HISTORIES = [
    ([put(), take(2), end(3, 2)], [], None),
    ([put()], [KILL], "no done succeeded"),
    ([put()], [LOSS], None),
    ([put(), take(2), end(3, 2, status="miss")], [KILL], "no done succeeded"),
    ([put(), take(2), end(3, 2, status="unavailable")], [KILL], None),
    ([put(), take(2), end(3, 2, status="unavailable")], [], "no fault to blame"),
    ([put(step=0)], [], None),
    ([put(step=0), take(2), end(3, 2)], [], "stale"),
    ([put("full"), take(2), end(3, 2)], [], "refused"),
    ([*TWICE, end(5, 2), end(5, 4, "b", "miss")], [KILL], "two takers"),
    ([*TWICE, end(5, 2), end(5, 4, "b", "miss")], [], "two takers"),
    ([*TWICE, end(5, 2), end(5, 4, "b", "miss")], [LATER_KILL], "two takers"),
    ([*TWICE, end(5, 2), end(5, 4, "b", "miss")], [KILL_TWO], "two takers"),
    ([put(), take(2), take(5, "b", True), end(6, 2), end(6, 5, "b", "miss")], [LATER_KILL], None),
    ([put(), take(2), take(5, "b", True), end(6, 2), end(6, 5, "b")], [KILL], "more than one"),
    ([*TWICE, end(3, 2), end(5, 4, "b", "miss")], [KILL], "after it was done"),
    ([*RETURNED, take(4, again=True), end(5, 4)], [], None),
    ([*RETURNED, take(4), end(5, 4)], [KILL], "did not say so"),
    ([*RETURNED, take(4, again=True, key="other"), end(5, 4)], [KILL], "two keys"),
]


@pytest.mark.parametrize(("ops", "faults", "complaint"), HISTORIES)
def test_history(ops, faults, complaint):
    found = [violation.message for violation in check_item(ops, Setting(3, 1, 0, faults))]
    assert [complaint in message for message in found] == ([True] if complaint else []), found
