"""Holds everything recorded about one key against the promises.

A value may vanish only with an excuse, and only from the time of that excuse: a logged eviction,
its k-th verified read, its ttl, a remove_prefix that ran beside its put, or a counted loss.
"""

import bisect
import math
from collections import Counter, defaultdict
from collections.abc import Iterator, Sequence

from .lease_rules import broken_lease_rules
from .linearize import ABSENT, ANY, PRESENT, Excuse, History, Step, linearize
from .partitions import partition_of
from .record import AUDITOR, Op, Violation
from .setting import Setting

_LOOKUPS = ("get", "range", "contains", "lease")
_PRESENCE = (("contains", "ok"), ("remove", "ok"), ("put", "exists"))
_UNDER_LEASE = ("read", "view", "renew")
_LINES_SHOWN = 40


class KeyCheck:
    """`ops` has the key's calls and evictions, and the sweeps of each of its prefixes."""

    def __init__(self, ops: Sequence[Op], setting: Setting) -> None:
        self.setting = setting
        self.ops = sorted(ops, key=lambda op: op.start)
        self.kinds: dict[str, list[Op]] = defaultdict(list)
        for op in self.ops:
            self.kinds[op.kind].append(op)
        one_clock = len({op.clock for op in ops if op.kind != "evict"}) <= 1
        self.blur = 0.0 if one_clock else setting.uncertainty
        self.puts = {op.value: op for op in self.kinds["put"] if op.status == "ok" or op.in_doubt}
        self.by_version: dict[int, Op] = {}
        self.version_of: dict[Op, int] = {}
        self.sightings: dict[Op, list[Op]] = defaultdict(list)  # The lookups that found each put.
        self.violations: list[Violation] = []
        self.causes: Counter[str] = Counter()

    def run(self) -> "KeyCheck":
        for op in self.ops:
            self._check_status(op)
            if op.status == "ok" and op.value is not None:
                self._check_value(op)
            if op.kind in _UNDER_LEASE:
                for promise, message in broken_lease_rules(op, self.setting):
                    self._fail(promise, message, op)
        steps = list(self._steps())
        self._check_order(steps, self._excuses())
        for put, sightings in self.sightings.items():
            self._check_ttl(put, sightings)
            if put.reads:
                self._check_readers(put, sightings)
                self._check_own_reads(put, sightings)
                self._check_leak(put, sightings)
        return self

    def _fail(self, promise: str, message: str, op: Op) -> None:
        """Records a violation, with the writes before `op` and the calls around it."""
        upto = bisect.bisect_right(self.ops, op.end, key=lambda other: other.start)
        at = self.ops.index(op)
        earlier = self.ops[max(0, at - 50 * _LINES_SHOWN) : at]
        writes = [other for other in earlier if other.kind in ("put", "remove", "sweep", "evict")]
        shown = {*writes[-10:], *earlier[-15:], *self.ops[at : min(upto + 3, at + _LINES_SHOWN)]}
        lines = [
            f"{'>' if other is op else ' '} {other}"
            for other in sorted(shown, key=lambda other: other.start)
        ]
        self.violations.append(Violation(promise, f"{op.key}: {message}", "\n".join(lines)))

    def _check_status(self, op: Op) -> None:
        if op.status == "corrupt":
            self._fail("P1", "bytes of no single put were returned as valid", op)
        elif op.status == "error" or (op.status == "full" and op.kind != "put"):
            self._fail("errors", f"an error that the call may not give: {op.error}", op)
        elif op.status in ("unavailable", "invalid") and op.kind not in _UNDER_LEASE:
            if op.status == "invalid" or not self.setting.excuses_failure(op):
                self._fail("service", f"a call failed with no fault to blame: {op.error}", op)
        elif op.status in ("miss", "full") and op.end - op.start < 0.9 * op.wait:
            if self.setting.calm(op.start, op.end):
                self._fail("waits", "a call gave up before its wait was over", op)
        elif op.status == "exists" and not op.if_absent:
            self._fail("errors", "a plain put stored nothing and gave no error", op)

    def _check_value(self, op: Op) -> None:
        put = self.puts.get(op.value)
        if put is None or put.size is None:
            self._fail("P1", "the bytes are of another key's put, or of a refused one", op)
            return
        size = min(op.length, put.size - op.offset) if op.length else put.size
        if op.size != size:
            self._fail("P1", f"{op.size} bytes came back, not {size}", op)
        if op.version is None:
            return
        if self.by_version.setdefault(op.version, put) is not put:
            self._fail("P6", "one version names two puts", op)
        elif self.version_of.setdefault(put, op.version) != op.version:
            self._fail("once", "one put has two versions", op)

    def _found(self, op: Op) -> int:
        """What a successful lookup says that the key held."""
        put = self.puts.get(op.value)
        if op.kind == "lease" and op.version is not None:
            put = self.by_version.get(op.version)
            unversioned = (p for p in self.puts.values() if p not in self.version_of)
            if all(p.size != op.size for p in ([put] if put else unversioned)):
                self._fail("P6", "no put has this lease's version and size", op)
        if put is None or put.value is None:
            return PRESENT
        self.sightings[put].append(op)
        return put.value

    def _step(self, op: Op, needs: int, leaves: int | None = None) -> Step:
        end = math.inf if op.in_doubt else op.end
        # A lookup that waited in vain says that the key was absent late in its wait.
        start = min(op.start + op.wait / 2, end) if op.status == "miss" else op.start
        return Step(start, end + self.blur, needs, leaves, self.version_of.get(op), op)

    def _put_step(self, put: Op) -> Step:
        return self._step(put, ABSENT if put.if_absent else ANY, put.value)

    def _steps(self) -> Iterator[Step]:
        for op in self.ops:
            if op.status == "miss":
                yield self._step(op, ABSENT)
            elif op.status == "exists":
                yield self._step(op, PRESENT)
            elif op.status == "ok" and op.kind in _LOOKUPS:
                yield self._step(op, self._found(op))
            elif op.status == "ok" and op.kind in ("remove", "sweep"):
                yield self._step(op, PRESENT if op.kind == "remove" else ANY, ABSENT)
        for put in self.puts.values():
            if put.status == "ok" or put in self.sightings:
                yield self._put_step(put)

    def _check_order(self, steps: list[Step], excuses: dict[int, Excuse]) -> None:
        unseen = [p for p in self.puts.values() if p.in_doubt and p not in self.sightings]
        removes = [op.start for op in self.kinds["remove"] + self.kinds["sweep"] if op.in_doubt]
        verdict = linearize(History(steps, [self._put_step(p) for p in unseen], removes, excuses))
        self.causes = verdict.causes
        if verdict.stuck:
            op = verdict.stuck.op
            returns = any(
                put.end < op.start and op.end < seen[-1].start
                for put, seen in self.sightings.items()
            )
            lost = op.status == "miss" and not returns
            message = "nothing explains this miss" if lost else "no order explains this answer"
            suffix = " (the search reached its bound)" if verdict.gave_up else ""
            self._fail("P4/P7" if lost else "P6", message + suffix, op)

    def _excuses(self) -> dict[int, Excuse]:
        evicted: dict[Op, float] = {}
        for eviction in self.kinds["evict"]:
            for put in self._evicted_puts(eviction):
                evicted.setdefault(put, eviction.start - self.setting.uncertainty)
        excuses = {}
        for value, put in self.puts.items():
            found = list(self._excuses_of(put))
            if put in evicted:
                found.append(Excuse(evicted[put], "eviction"))
            if found and value is not None:
                excuses[value] = min(found)
        return excuses

    def _evicted_puts(self, eviction: Op) -> list[Op]:
        """The puts that an eviction may be of. One in doubt may have any unknown version."""
        put = self.by_version.get(eviction.version or 0)
        if put is None:
            return [p for p in self.puts.values() if p not in self.version_of and not p.keep]
        if put.keep:
            self._fail("keep", f"version {eviction.version} was kept, yet evicted", put)
        elif put.reads and self._most_callers(put) < put.reads:
            self._fail("reads", f"version {eviction.version} was evicted with reads left", put)
        return [put]

    def _most_callers(self, put: Op) -> int:
        """How many calls may have given their caller `put`, or a lease on it, under any fault."""
        return sum(
            op.status in ("ok", "pending")
            and op.end + self.blur >= put.start
            and op.value in (None, put.value)
            and op.version in (None, self.version_of[put])
            for op in self.kinds["get"] + self.kinds["range"] + self.kinds["lease"]
        )

    def _excuses_of(self, put: Op) -> Iterator[Excuse]:
        end = math.inf if put.in_doubt else put.end + self.blur
        if put.ttl:
            yield Excuse(put.start + put.ttl - self.setting.skew / 2, "ttl")
        if put.reads:
            reads = sorted(op.start for op in self._whole_reads(put))
            if len(reads) >= put.reads:
                yield Excuse(reads[put.reads - 1], "consumption")
        for sweep in self.kinds["sweep"]:
            if sweep.start <= end and put.start <= sweep.end + self.blur and sweep.end < math.inf:
                yield Excuse(sweep.start, "remove_prefix")
        for fault in self.setting.faults:
            struck = fault.loss and (fault.lost is None or partition_of(put.key) in fault.lost)
            if struck and put.start <= fault.end + self.setting.uncertainty:
                yield Excuse(fault.start - self.setting.uncertainty, "counted loss")

    def _whole_reads(self, put: Op) -> Iterator[Op]:
        """Each call that may have released a verified read of all of `put`."""
        for op in self.sightings.get(put, ()):
            if op.kind != "lease" and op.size == put.size:
                yield op
        for op in self.kinds["get"]:
            if op.status == "pending":  # A call that raised has used up no read.
                yield op
        version = self.version_of.get(put)
        yield from (op for op in self.kinds["release"] if op.version == version and op.reads)

    def _check_ttl(self, put: Op, sightings: list[Op]) -> None:
        last = sightings[-1]
        stored = min(math.inf if put.in_doubt else put.end, *(op.end for op in sightings))
        if put.ttl and last.start > stored + put.ttl + self.setting.skew + self.blur:
            self._fail("ttl", "a value outlived its ttl", last)

    def _check_readers(self, put: Op, sightings: list[Op]) -> None:
        """At most k reads count, and no later lookup finds the value, under any fault."""
        gets = [op for op in sightings if op.kind in ("get", "range") and op.size == put.size]
        version = self.version_of.get(put)
        for op in gets:
            if op.unconfirmed and not any(self.setting.during(op.start, op.end)):
                self._fail("reads", "a read was unconfirmed with no fault", op)
        counted = [op for op in gets if not op.unconfirmed]
        counted += [op for op in self.kinds["release"] if op.counted and op.version == version]
        counted.sort(key=lambda op: op.end)
        if len(counted) < put.reads:
            return
        last = counted[put.reads - 1].end + self.blur
        if not (extra := counted[put.reads :] or [op for op in sightings if op.start > last]):
            return
        if not any(f.loss for f in self.setting.during(put.start, extra[0].end)):
            self._fail("reads", "a value had more readers than reads", extra[0])

    def _check_leak(self, put: Op, sightings: list[Op]) -> None:
        """No fault of nodes or links may lose a read for good."""
        gets = [op for op in sightings if op.kind == "get" and op.slot != AUDITOR]
        if (
            sightings[-1].slot == AUDITOR
            and sum(map(self.setting.ended_cleanly, gets)) >= put.reads
        ):
            self._fail("reads", "a value that had all its reads stayed to the end", sightings[-1])

    def _check_own_reads(self, put: Op, sightings: list[Op]) -> None:
        """A client that has itself finished all of a value's reads must not find it again."""
        finished: dict[tuple[str, int], list[float]] = defaultdict(list)
        for op in self._whole_reads(put):
            finished[op.client, op.session].append(op.end)
        if len(self.puts) == 1:  # Then these can have found no other.
            sightings = sightings + [op for op in self.ops if (op.kind, op.status) in _PRESENCE]
        for op in sightings:
            before = sum(end < op.start for end in finished[op.client, op.session])
            if before >= put.reads and self.setting.loses_nothing(put.start, op.end):
                self._fail("own-reads", f"a {op.kind} found what its client had consumed", op)
                return
