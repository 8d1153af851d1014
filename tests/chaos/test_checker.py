"""The checker must reject each bad history, and accept its nearest good twin."""

import itertools
import math
import random
import time

import pytest

from . import values
from .check import check
from .key_rules import KeyCheck
from .linearize import ABSENT, ANY, PRESENT, Excuse, History, Step, linearize
from .partitions import partition_of
from .record import Fault, Lines, Op, Outage, Recorder
from .report import Tally
from .setting import Setting


def op(kind, start, status="ok", took=1, **fields):
    return Op(kind, "k", start, math.inf if status == "pending" else start + took, status, **fields)


def put(start, value, status="ok", **fields):
    version = {"version": value} if status == "ok" else {}
    return op("put", start, status, value=value, size=100, **version | fields)


def get(start, value, **fields):
    return op("get", start, value=value, **{"size": 100} | fields)


def miss(start, **fields):
    return op("get", start, "miss", **fields)


def evict(start, version):
    return op("evict", start, version=version)


def leased(kind, start, status="ok", **fields):
    """A call under a lease on put 1, which node `a` granted between times 2 and 3."""
    seen = {"value": 1, "size": 100} if status == "ok" else {}
    times = {"asked": 2, "granted": 3, "first_granted": 3}
    return op(kind, start, status, version=1, node="a:1", **times | seen | fields)


def fault(start, **fields):
    return Fault("any", start, start + 1, start + 2, start + 3, **fields)


def broken(*record, uncertainty=0):
    faults = [item for item in record if isinstance(item, Fault)]
    ops = [item for item in record if isinstance(item, Op)]
    checked = KeyCheck(ops, Setting(30, 1, uncertainty, faults)).run()
    return {violation.promise for violation in checked.violations}


FIRST = put(0, 1)
DOUBT = [fault(2), put(2, 2, "unavailable")]
LOST = "P4/P7"

# The name, the promise, a common start, a bad ending and a good one.
TWINS = [
    ("stale read", "P6", [FIRST, put(2, 2)], [get(4, 1)], [get(2.5, 1)]),
    ("read from the future", "P6", [put(5, 1)], [get(2, 1)], [get(4.5, 1)]),
    ("back in time", "P6", [FIRST, put(2, 2, took=9), get(3, 2)], [get(5, 1)], [get(5, 2)]),
    ("removed value returns", "P6", [FIRST, op("remove", 2)], [get(4, 1)], [miss(4)]),
    ("swept value returns", "P6", [FIRST, op("sweep", 2)], [get(4, 1)], [miss(4)]),
    ("missed value returns", "P6", [FIRST, evict(1, 1), miss(2)], [get(4, 1)], [miss(4)]),
    ("older version after eviction", "P6", [FIRST, put(2, 2), evict(3, 2)], [get(5, 1)], [miss(5)]),
    ("falling versions", "P6", [put(0, 2)], [put(2, 1)], [put(2, 3)]),
    ("repeated version", "P6", [FIRST], [put(2, 2, version=1)], [put(2, 2)]),
    ("two winners", "P6", [put(0, 1, if_absent=True)], [put(0, 2, if_absent=True)], [put(0, 2)]),
    ("if_absent finds a ghost", "P6", [put(2, 2, "exists", if_absent=True)], [], [FIRST]),
    ("two removes of one value", "P6", [FIRST, op("remove", 2)], [op("remove", 2)], []),
    ("contains finds a ghost", "P6", [op("contains", 5)], [], [put(0, 1, "pending")]),
    ("lease of a ghost", "P6", [FIRST, op("lease", 5, version=9, size=100)], [], DOUBT),
    ("put in doubt happens twice", "P6", [*DOUBT, get(4, 2), put(6, 3)], [get(8, 2)], [get(8, 3)]),
    ("put in doubt is undone", "P6", [FIRST, *DOUBT, get(4, 2)], [get(6, 1)], [get(6, 2)]),
    ("put in doubt is early", "P6", DOUBT, [get(0, 2)], [put(5, 3), get(50, 2)]),
    ("lost put", LOST, [FIRST, miss(5)], [], [evict(4, 1)]),
    ("lost in a crash", LOST, [FIRST, miss(9)], [fault(2, killed=["a"])], [fault(2, loss=True)]),
    ("lost with another partition", LOST, [FIRST, miss(9)],
     [fault(2, loss=True, lost=[partition_of("k") + 1])],
     [fault(2, loss=True, lost=[partition_of("k")])]),
    ("lost after a loss", LOST, [fault(2, loss=True), miss(9)], [put(6, 1)], [FIRST]),
    ("evicted only later", LOST, [FIRST, miss(5)], [evict(7, 1)], [evict(5.5, 1)]),
    ("another version evicted", LOST, [FIRST, put(2, 2), miss(5)], [evict(1, 1)], [evict(3, 2)]),
    ("remove finds nothing", LOST, [FIRST], [op("remove", 2, "miss")], [op("remove", 2)]),
    ("one remove in doubt, two losses", LOST,
     [FIRST, op("remove", 2, "pending"), miss(4), put(6, 2), miss(8)], [],
     [op("remove", 3, "pending")]),
    ("evicted put in doubt", LOST, [put(0, 1, keep=True), *DOUBT, miss(9)], [], [evict(5, 7)]),
    ("early ttl", LOST, [put(0, 1, ttl=10)], [miss(5)], [miss(10)]),
    ("late ttl", "ttl", [put(0, 1, ttl=10)], [get(13, 1)], [get(9, 1)]),
    ("consumed early", LOST, [put(0, 1, reads=2), get(2, 1), miss(9)], [], [get(4, 1)]),
    ("range counts as a read", LOST, [put(0, 1, reads=1), miss(9)],
     [op("range", 2, value=1, size=50, length=50)],
     [op("range", 2, value=1, size=100, length=200)]),
    ("unread lease counts", LOST, [put(0, 1, reads=1), miss(9)],
     [op("release", 4, version=1)], [op("release", 4, version=1, reads=1)]),
    ("never consumed", "reads", [put(0, 1, reads=1), get(2, 1), get(9, 1, session=2)],
     [fault(1)], [fault(1, loss=True)]),
    ("two readers at once", "reads", [put(0, 1, reads=1), get(2, 1), fault(1)],
     [get(2, 1, session=2)], [miss(2, session=2)]),
    ("a slow get is a reader too", "reads", [put(0, 1, reads=1), get(2, 1), fault(1)],
     [get(2, 1, session=2)], [get(2, 1, session=2, unconfirmed=True)]),
    ("unconfirmed with no fault", "reads", [put(0, 1, reads=1), get(2, 1, unconfirmed=True)],
     [], [fault(1)]),
    ("a get beside a release", "reads", [put(0, 1, reads=1), get(2, 1)],
     [op("release", 2, version=1, reads=1, counted=True)], [op("release", 2, version=1, reads=1)]),
    ("a lease after the last read", "reads", [put(0, 1, reads=1), get(2, 1)],
     [op("lease", 3.1, version=1, size=100, session=2)],
     [op("lease", 2.9, version=1, size=100, session=2)]),
    ("a fault loses a read for good", "reads",
     [put(0, 1, reads=1), fault(1), get(2, 1, client="c-1", unconfirmed=True),
      get(30, 1, client="audit-2")],
     [fault(9, crashed=["d"])], [fault(9, crashed=["c"])]),
    ("own read is not seen", "own-reads",
     [put(0, 1, reads=1), fault(1, harmless=True), get(2, 1, unconfirmed=True)],
     [get(3.1, 1)], [get(3.1, 1, session=2)]),
    ("own read is not seen by contains", "own-reads", [put(0, 1, reads=1), get(2, 1)],
     [op("contains", 3.1)], [op("contains", 2.9)]),
    ("own read is not seen by if_absent", "own-reads", [put(0, 1, reads=1), get(2, 1)],
     [put(3.1, 2, "exists", if_absent=True)], [put(3.1, 2, if_absent=True)]),
    ("cancelled get consumes", LOST, [put(0, 1, reads=1), miss(9)],
     [op("get", 2, "cancelled")], [op("get", 2, "pending")]),
    ("failed get consumes", LOST, [put(0, 1, reads=1), fault(2), miss(9)],
     [op("get", 2, "unavailable")], [get(2, 1)]),
    ("evicted after a cancelled get", "reads",
     [put(0, 1, reads=1), fault(2), evict(9, 1)], [op("get", 2, "cancelled")],
     [op("get", 2, "pending")]),
    ("evicted after a get that was retried", "reads",
     [put(0, 1, reads=2), fault(2), get(2, 1), evict(9, 1)], [], [get(4, 1)]),
    ("evicted after a renewal", "reads",
     [put(0, 1, reads=2), op("lease", 2, version=1, size=100), evict(9, 1)],
     [leased("renew", 4)], [get(4, 1)]),
    ("evicted unread", "reads", [put(0, 1, reads=1), evict(9, 1)], [],
     [op("lease", 2, version=1, size=100)]),
    ("kept value evicted", "keep", [evict(5, 1)], [put(0, 1, keep=True)], [FIRST]),
    ("waiter sleeps through a put", LOST, [miss(0, wait=10, took=10)], [put(2, 1)], [put(9.5, 1)]),
    ("wait cut short", "waits", [], [miss(0, wait=5)], [miss(0, wait=1)]),
    ("corrupt bytes", "P1", [FIRST], [op("get", 2, "corrupt")], [get(2, 1)]),
    ("refused put is read", "P1", [get(2, 1)], [put(0, 1, "full")], [FIRST]),
    ("short value", "P1", [FIRST], [get(2, 1, size=99)], [get(2, 1)]),
    ("lease reads a newer value", "P6", [FIRST, put(4, 2)],
     [leased("read", 6, value=2)], [leased("read", 6)]),
    ("lease fails early", "P1", [FIRST], [leased("read", 9, "invalid")],
     [leased("read", 32, "invalid")]),
    ("lease fails for another node", "P1", [FIRST, leased("read", 9, "invalid")],
     [fault(5, killed=["b"])], [fault(5, killed=["a"])]),
    ("view changes in a restart", "P1", [FIRST, leased("view", 4, "torn", took=9)],
     [fault(5, killed=["a"])], [fault(5, erased=["a"])]),
    ("view is not renewed", "P1", [FIRST, leased("view", 4, "invalid", took=60)], [],
     [fault(5, silenced=["a"])]),
    ("released lease reads", "P1", [FIRST], [leased("read", 9, released=True)],
     [leased("read", 9, "invalid", released=True)]),
    ("lease outlives its time", "P3", [FIRST], [leased("read", 35)], [leased("read", 30)]),
    ("lease outlives its node", "P5", [FIRST, fault(5, killed=["a"])],
     [leased("read", 9)], [leased("read", 4)]),
    ("renewal hides the node's end", "P5", [FIRST, fault(5, killed=["a"])],
     [leased("read", 9, granted=8)],
     [leased("read", 9, asked=8.2, granted=8.5, first_granted=8.5)]),
    ("renewal after the heal hides the node's end", "P5", [FIRST, fault(5, killed=["a"])],
     [leased("read", 9, asked=8.2, granted=8.5)],
     [leased("read", 9, asked=8.2, granted=8.5, first_granted=8.5)]),
    ("failure in calm", "service", [op("get", 5, "unavailable")],
     [fault(4, harmless=True)], [fault(4)]),
    ("failure behind another reader", "service",
     [put(0, 1, reads=1), op("lease", 2, version=1, size=100)],
     [op("get", 20, "unavailable")], [get(20, 1)]),
    ("failure during a repair", "service", [op("get", 6.5, "unavailable")],
     [fault(4, outages=[Outage(4, 6)])], [fault(4, outages=[Outage(4, 7)])]),
    ("failure on another partition", "service", [op("get", 5, "unavailable")],
     [fault(4, outages=[Outage(4, 6, [partition_of("k") ^ 1])])],
     [fault(4, outages=[Outage(4, 6, [partition_of("k")])])]),
    ("failure of another client", "service", [op("get", 5, "unavailable", host="a")],
     [fault(4, outages=[Outage(4, 6, [], ["b"])])], [fault(4, outages=[Outage(4, 6, [], ["a"])])]),
]  # fmt: skip


@pytest.mark.parametrize("twin", TWINS, ids=[twin[0] for twin in TWINS])
def test_rejects_a_bad_history_and_accepts_its_good_twin(twin):
    _, promise, start, bad, good = twin
    assert promise in broken(*start, *bad)
    assert broken(*start, *good) == set()


def test_uncertainty_blurs_only_calls_stamped_by_different_clocks():
    assert broken(FIRST, put(2, 2), get(3.1, 1), uncertainty=0.2) == {"P6"}
    assert broken(FIRST, put(2, 2), get(3.1, 1, clock="other"), uncertainty=0.2) == set()
    assert broken(FIRST, put(2, 2), get(3.3, 1, clock="other"), uncertainty=0.2) == {"P6"}


def has_an_order(steps, optional, value=ABSENT, now=0, version=0):
    """Tries every order, with no pruning."""
    if not steps:
        return True
    for step in steps + optional:
        rest = [other for other in steps if other is not step]
        when = max(now, step.start)
        fits = step.needs in (ANY, value) or (step.needs == PRESENT and value != ABSENT)
        if fits and all(when <= s.end for s in steps) and (step.version or math.inf) > version:
            unused = [other for other in optional if other is not step]
            after = value if step.leaves is None else step.leaves
            if has_an_order(rest, unused, after, when, step.version or version):
                return True
    return False


def random_history(rng):
    def step(needs, leaves, version=None, took=None):
        start = rng.uniform(0, 10)
        return Step(start, start + (took or rng.uniform(0, 6)), needs, leaves, version, None)

    steps = [step(rng.choice((ANY, ANY, ABSENT)), n, n) for n in (1, 2)]
    shapes = [
        (1, None),
        (2, None),
        (ABSENT, None),
        (PRESENT, None),
        (PRESENT, ABSENT),
        (ANY, ABSENT),
    ]
    steps += [step(*rng.choice(shapes)) for _ in range(4)]
    puts = [step(rng.choice((ANY, ABSENT)), n, took=math.inf) for n in (3, 4)[: rng.randrange(3)]]
    removes = [step(ANY, ABSENT, took=math.inf) for _ in range(rng.randrange(2))]
    vanishings = [step(n, ABSENT, took=math.inf) for n in (1, 2, 3) if rng.random() < 0.3]
    excuses = {s.needs: Excuse(s.start, "eviction") for s in vanishings}
    return History(steps, puts, [s.start for s in removes], excuses), puts + removes + vanishings


def test_search_agrees_with_trying_every_order():
    rng = random.Random(1)
    verdicts = []
    for _ in range(3000):
        history, optional = random_history(rng)
        verdicts.append(linearize(history).stuck is None)
        assert verdicts[-1] == has_an_order(history.steps, optional), history
    assert 0.1 < sum(verdicts) / len(verdicts) < 0.9


def test_any_range_names_its_put_and_damage_names_none():
    data = values.make(77, 1001)
    for offset, length in itertools.product((0, 3, 500), (8, 13, 501)):
        assert values.identify(data[offset : offset + length], offset)["value"] == 77
    torn = data[:512] + values.make(78, 1001)[512:]
    for bad in (torn, data[8:], bytes(1001), data[:-1] + bytes([data[-1] ^ 1])):
        assert values.identify(bad)["status"] == "corrupt"


@pytest.mark.parametrize(("logged_after", "promises"), [(0, set()), (math.inf, {LOST})])
def test_files_excuse_a_miss_only_by_an_earlier_eviction(tmp_path, logged_after, promises):
    recorder = Recorder(tmp_path / "a.calls", "a", "")
    for kind, given, result in [
        ("put", {"value": 1, "size": 9}, {"status": "ok", "version": 5}),
        ("get", {}, {"status": "ok", "value": 1, "size": 9}),
        ("get", {}, {"status": "miss"}),
    ]:
        call = recorder.begin(kind, ["k"], [given])
        recorder.end(call, time.time(), [result])
    recorder.begin("get", ["k"], [{}])
    (tmp_path / "n.evictions").write_text("6a 5\n6b 5\n6b")
    for mark in ([0, 0], [logged_after, 5]):
        Lines(tmp_path / "n.evictions.marks").add(mark)
    tally = check(tmp_path, Setting(30, 1, 0), jobs=1)
    assert set(tally.broken) == promises
    assert tally.counts["get", "pending"] == 1


def test_the_report_counts_large_calls_that_a_fault_landed_in():
    large = {"size": 4 << 20}
    calls = [
        op("put", 10.5, **large),
        op("put", 10.5, size=100),
        op("put", 12, **large),
        op("put", 10, "pending", **large),
        op("range", 20.5, "unavailable", length=2 << 20),
        op("lease", 20.5, **large),
    ]
    tally = Tally()
    tally.add_key(calls, Setting(30, 1, 0, [fault(10), fault(20)]))
    assert tally.struck == {(0, True): 2, (1, False): 1}
