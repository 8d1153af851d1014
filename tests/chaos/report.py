"""The figures of a run. They are reported, never asserted: only violations fail it.

A probe asks for one key over and over from a thread of its own, so it shows how long that key's
partition was out. A probe that a fault never held up for `_AFFECTED_SECONDS` counts as unaffected.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field

from .record import Op, Violation
from .setting import Setting

PROBE_MARK = "/probe/"
_AFFECTED_SECONDS = 0.5
_SLOW_SECONDS = 0.02
_VIOLATIONS_KEPT = 20  # For each promise.
_CALM = -1
_LARGE = {"put": 4 << 20, "get": 2 << 20, "range": 2 << 20, "read": 2 << 20}


@dataclass
class Tally:
    """Tables that are by fault use its place in `Setting.faults`."""

    counts: Counter[tuple[str, str]] = field(default_factory=Counter)
    causes: Counter[str] = field(default_factory=Counter)
    struck: Counter[tuple[int, bool]] = field(default_factory=Counter)  # By fault, and if a put.
    broken: Counter[str] = field(default_factory=Counter)
    violations: list[Violation] = field(default_factory=list)
    slowest: dict[int, list[tuple[float, str]]] = field(default_factory=lambda: defaultdict(list))
    outage: dict[tuple[int, str], float] = field(default_factory=dict)
    unaffected: dict[int, list[float]] = field(default_factory=lambda: defaultdict(list))
    first: float = math.inf
    last: float = 0
    bytes_put: int = 0

    def add_violations(self, violations: Sequence[Violation]) -> None:
        for violation in violations:
            self.broken[violation.promise] += 1
            if self.broken[violation.promise] <= _VIOLATIONS_KEPT:
                self.violations.append(violation)

    def add_key(self, ops: Sequence[Op], setting: Setting) -> None:
        calls = [op for op in ops if op.kind != "evict"]
        self.counts.update((op.kind, op.status) for op in ops)
        for op in calls:
            self.first, self.last = min(self.first, op.start), max(self.last, op.start)
            if op.kind == "put" and op.status == "ok":
                self.bytes_put += op.size or 0
            if (op.size or op.length) >= _LARGE.get(op.kind, math.inf):
                self.struck.update((place, op.kind == "put") for place in _landed_in(op, setting))
            took = op.end - op.start
            on_purpose = op.kind == "view" or (op.wait and op.status == "miss")
            if _SLOW_SECONDS < took < math.inf and not on_purpose:
                for place in _places(op, setting):
                    self._add_slow(place, [(took, f"{op.kind} {op.status}")])
        if calls and PROBE_MARK in calls[0].key:
            self._add_probe(sorted(calls, key=lambda op: op.start), setting)

    def _add_slow(self, place: int, calls: list[tuple[float, str]]) -> None:
        self.slowest[place] = heapq.nlargest(1, self.slowest[place] + calls)

    def _add_outage(self, cell: tuple[int, str], seconds: float) -> None:
        self.outage[cell] = max(self.outage.get(cell, 0), seconds)

    def _add_probe(self, ops: list[Op], setting: Setting) -> None:
        kind = "get" if any(op.kind == "get" for op in ops) else "put"
        waits: dict[int, list[float]] = defaultdict(list)
        since = math.inf
        for op in ops:
            since = min(since, op.start)
            if op.status in ("ok", "miss"):
                if op.kind == kind and op.status == "ok":
                    for place in _places(Op(kind, "", since, op.end), setting):
                        waits[place].append(op.end - since)
                since = math.inf
        for place, seconds in waits.items():
            self._add_outage((place, kind), max(seconds))
            if place == _CALM or max(seconds) < _AFFECTED_SECONDS:
                self.unaffected[place] += seconds

    def merge(self, other: "Tally") -> None:
        self.counts += other.counts
        self.causes += other.causes
        self.struck += other.struck
        self.add_violations(other.violations)
        self.broken += other.broken - Counter(v.promise for v in other.violations)
        for place, calls in other.slowest.items():
            self._add_slow(place, calls)
        for cell, seconds in other.outage.items():
            self._add_outage(cell, seconds)
        for place, waits in other.unaffected.items():
            self.unaffected[place] += waits
        self.first, self.last = min(self.first, other.first), max(self.last, other.last)
        self.bytes_put += other.bytes_put


def _places(op: Op, setting: Setting) -> list[int]:
    return [setting.faults.index(f) for f in setting.during(op.start, op.end)] or [_CALM]


def _landed_in(op: Op, setting: Setting) -> list[int]:
    """The faults that landed during a call. One that never returned counts for the next only."""
    places = [n for n, fault in enumerate(setting.faults) if op.start < fault.landed < op.end]
    return places[:1] if op.status == "pending" else places


def _milliseconds(seconds: float | None) -> str:
    return "-" if seconds is None else f"{seconds * 1000:.1f}"


def _fault_table(tally: Tally, setting: Setting) -> Iterator[str]:
    row = "{:>6} {:<16} {:>6} {:>7} {:>9} {:>9} {:>9}  {:<28} {}".format
    yield "Longest wait of a probe, and p99 of the unaffected probes, in ms:"
    yield row("at s", "fault", "for s", "heal s", "reads", "puts", "p99", "slowest call", "")
    for place, fault in [(_CALM, None), *enumerate(setting.faults)]:
        waits = sorted(tally.unaffected[place])
        yield row(
            f"{fault.start - tally.first:.0f}" if fault else "",
            fault.kind if fault else "none",
            f"{fault.end - fault.start:.1f}" if fault else "",
            f"{fault.healed - fault.end:.1f}" if fault else "",
            _milliseconds(tally.outage.get((place, "get"))),
            _milliseconds(tally.outage.get((place, "put"))),
            _milliseconds(waits[len(waits) * 99 // 100] if waits else None),
            ", ".join(f"{_milliseconds(took)} {what}" for took, what in tally.slowest[place]),
            fault.detail if fault else "",
        ).rstrip()


def render(tally: Tally, setting: Setting) -> Iterator[str]:
    for violation in tally.violations:
        yield f"VIOLATION of {violation.promise}: {violation.message}\n{violation.history}"
    yield from _fault_table(tally, setting)
    for kind in sorted({kind for kind, _ in tally.counts}):
        statuses = [f"{n} {status}" for (k, status), n in sorted(tally.counts.items()) if k == kind]
        yield f"{kind:>9}: {', '.join(statuses)}"
    yield "Values seen to vanish, by cause: " + ", ".join(
        f"{n} {cause}" for cause, n in tally.causes.most_common()
    )
    for is_put, name in ((True, "Puts of 4 MiB"), (False, "Reads of 2 MiB")):
        struck = [n for (_, put), n in tally.struck.items() if put == is_put]
        yield f"{name} or more under way as a fault landed: {sum(struck)}, in {len(struck)} faults"
    operations = sum(n for (kind, _), n in tally.counts.items() if kind != "evict")
    yield (
        f"{operations} operations and {tally.bytes_put / 1e9:.1f} GB put in "
        f"{tally.last - tally.first:.0f} s, {len(setting.faults)} faults, "
        f"{tally.broken.total()} violations {dict(tally.broken) or ''}"
    )
