"""Is there an order of one key's calls that respects real time and explains every answer?

It sweeps the calls in time order and keeps every state that the key could be in: (its value, the
highest version so far, the open calls that have already taken effect). Writes in doubt that nobody
saw are interchangeable, so a state also counts how many of those it has used up.
"""

INF = float("inf")
PRESENT = -1  # a value that nobody read, from a put in doubt


class Step:
    """`needs` is None, "absent", "present" or a value's id. `gives` is None (a read), 0 (absent) or
    an id."""

    __slots__ = ("gives", "needs", "op", "t0", "t1", "version")

    def __init__(self, op, needs=None, gives=None, version=None, t1=None):
        self.t0, self.t1 = op["t0"], t1 or op["t1"]
        self.op, self.needs, self.gives, self.version = op, needs, gives, version

    def fits(self, value):
        needs = self.needs
        return (
            needs is None
            or needs == value
            or (value != 0 if needs == "present" else needs == "absent" and not value)
        )


def first_impossible(steps, unseen_puts, unseen_removes, may_vanish):
    """The first call that no order explains, or None.

    The two lists hold the times at which writes in doubt began. `may_vanish(id, t)` says whether
    the value has an excuse to be gone by then.
    """
    events = [(s.t0, 0, i) for i, s in enumerate(steps)] + [
        (s.t1, 1, i) for i, s in enumerate(steps)
    ]
    states, pending = {(0, 0, frozenset(), 0, 0)}, {}
    for t, ends, i in sorted(events):
        if not ends:
            step = pending[i] = steps[i]
            if step.gives is None:
                states = {
                    (v, top, done | {i} if step.fits(v) else done, p, r)
                    for v, top, done, p, r in states
                }
            continue
        puts, removes = sum(x <= t for x in unseen_puts), sum(x <= t for x in unseen_removes)
        reached, cheapest, queue = set(), {}, list(states)
        for value, top, done, p, r in queue:
            costs = cheapest.setdefault((value, top, done), [])
            if any(a <= p and b <= r for a, b in costs):
                continue
            costs.append((p, r))
            if i in done:
                reached.add((value, top, done - {i}, p, r))
                continue
            waiting = [(j, s) for j, s in pending.items() if j not in done]
            lowest = min((s.version for _, s in waiting if s.version), default=None)
            moves = [
                (s.gives, s.version or top, {j}, p, r)
                for j, s in waiting
                if s.gives is not None
                and s.fits(value)
                and (not s.version or top < s.version == lowest)
            ]
            if value and may_vanish(value, t):
                moves.append((0, top, set(), p, r))
            elif value and r < removes:
                moves.append((0, top, set(), p, r + 1))
            if p < puts and (not value or may_vanish(PRESENT, t)):
                moves.append((PRESENT, top, set(), p + 1, r))
            for new, new_top, taken, new_p, new_r in moves:
                reads = {j for j, s in waiting if s.gives is None and s.fits(new)}
                queue.append((new, new_top, done | taken | reads, new_p, new_r))
        if not reached:
            return steps[i].op
        states = reached
        del pending[i]
    return None
