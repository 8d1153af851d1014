"""Decides whether one key's history is that of a single register.

It is, if each step can be given one instant within its call such that every answer is right at that
instant and versions rise. The search is Wing and Gong's, with visited states remembered. It stays
near linear because a step that changes nothing is taken as soon as it is right, a value is never
replaced while a reader of it is still to come, and writes in doubt are tried last.
"""

import math
from collections import Counter
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

from .record import Op

# What a step needs or leaves is a value's number, or one of these.
ABSENT = -1
PRESENT = -2
ANY = -3

_SPARE_STATES = 200_000


class Step(NamedTuple):
    start: float
    end: float
    needs: int
    leaves: int | None  # None changes nothing.
    version: int | None
    op: Op


class Excuse(NamedTuple):
    """From this time on, a value may be gone for this cause."""

    time: float
    cause: str


@dataclass
class History:
    steps: Sequence[Step]  # Each happened exactly once.
    doubtful_puts: Sequence[Step]  # Each happened at most once, at any time after its start.
    doubtful_removes: Sequence[float]  # Likewise. These are their starts.
    excuses: Mapping[int, Excuse]


class Verdict(NamedTuple):
    stuck: Step | None  # The step that no order explains, if there is one.
    causes: Counter[str]  # Why values vanished in the order that was found.
    gave_up: bool = False


class _State(NamedTuple):
    admitted: int  # Steps before this one are taken or open.
    open: tuple[int, ...]
    value: int
    versions_used: int
    removes_used: int
    puts_used: frozenset[int]


_Trail = tuple[str, "_Trail"] | None


def _fits(needs: int, value: int) -> bool:
    return needs in (value, ANY) or (needs == PRESENT and value != ABSENT)


class _Search:
    def __init__(self, history: History) -> None:
        self.history = history
        self.steps = sorted(history.steps, key=lambda step: step.start)
        self.removes = sorted(history.doubtful_removes)
        self.versions = sorted(s.version for s in self.steps if s.version is not None)
        self.last_reader = {s.needs: i for i, s in enumerate(self.steps) if s.needs >= 0}

    def settle(self, state: _State) -> _State:
        """Opens every step that could come next, and takes those that are right and only look."""
        steps, admitted, value = self.steps, state.admitted, state.value

        def stays_open(step: Step) -> bool:
            return step.leaves is not None or not _fits(step.needs, value)

        still = [i for i in state.open if stays_open(steps[i])]
        horizon = min((steps[i].end for i in still), default=math.inf)
        while admitted < len(steps) and steps[admitted].start <= horizon:
            if stays_open(steps[admitted]):
                still.append(admitted)
                horizon = min(horizon, steps[admitted].end)
            admitted += 1
        still.sort(key=lambda i: (steps[i].end, i))
        return _State(admitted, tuple(still), *state[2:])

    def moves(self, state: _State) -> Iterator[tuple[_State, str]]:
        """Each change that could come next, likeliest first, with the cause of any vanishing."""
        if self.last_reader.get(state.value, -1) >= state.admitted:
            return
        for i in state.open:
            step = self.steps[i]
            if step.leaves is None or not _fits(step.needs, state.value):
                continue
            if step.version is None or step.version == self.versions[state.versions_used]:
                rest = tuple(j for j in state.open if j != i)
                used = state.versions_used + (step.version is not None)
                yield state._replace(open=rest, value=step.leaves, versions_used=used), ""
        yield from self.unseen_moves(state)

    def unseen_moves(self, state: _State) -> Iterator[tuple[_State, str]]:
        """Changes that no client saw, tried only if an open step needs one."""
        horizon = self.steps[state.open[0]].end
        needed = ABSENT if state.value != ABSENT else PRESENT
        if all(self.steps[i].needs != needed for i in state.open):
            return
        excuses = self.history.excuses
        if needed == ABSENT:
            excuse = excuses.get(state.value)
            if excuse and excuse.time <= horizon:
                yield state._replace(value=ABSENT), excuse.cause
                return
            used = state.removes_used
            if used < len(self.removes) and self.removes[used] <= horizon:
                yield state._replace(value=ABSENT, removes_used=used + 1), "remove in doubt"
        for put in self.history.doubtful_puts:
            assert put.leaves is not None
            helps = needed == PRESENT or put.leaves in excuses
            unused = put.leaves not in state.puts_used
            if helps and unused and put.start <= horizon and _fits(put.needs, state.value):
                yield state._replace(value=put.leaves, puts_used=state.puts_used | {put.leaves}), ""


def _causes(trail: _Trail) -> Counter[str]:
    causes: Counter[str] = Counter()
    while trail:
        cause, trail = trail
        causes[cause] += 1
    return causes


def linearize(history: History) -> Verdict:
    search = _Search(history)
    stack: list[tuple[_State, _Trail]] = [(_State(0, (), ABSENT, 0, 0, frozenset()), None)]
    seen: set[_State] = set()
    furthest = None
    limit = _SPARE_STATES + 20 * len(search.steps)
    while stack and len(seen) < limit:
        unsettled, trail = stack.pop()
        state = search.settle(unsettled)
        if not state.open:
            return Verdict(None, _causes(trail))
        if state in seen:
            continue
        seen.add(state)
        first = search.steps[state.open[0]]
        if furthest is None or first.end > furthest.end:
            furthest = first
        for after, cause in reversed(list(search.moves(state))):
            stack.append((after, (cause, trail) if cause else trail))
    return Verdict(furthest, Counter(), gave_up=bool(stack))
