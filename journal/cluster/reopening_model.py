"""When may a stopped chain serve again, if fresh copies may have taken writes above it?

Searches every history of one partition and one key on four members, with two copies and up to EDITS
edits in a map's lineage. Processes crash and restart any number of times, and each other fault
happens once. A history is bad if a complete copy may serve what an acknowledged write had replaced.

Left out: changes of membership, vouching, writes in flight, old copies, and the operator. So a
layer whose holders are all lost stays closed. A node serves only under the map that etcd has now.
The two fresh copies are half of the members, so half have saved their map by their first write.

    python journal/cluster/reopening_model.py ["backup pause" ...]
"""

import sys
from collections import deque
from collections.abc import Iterator
from itertools import combinations
from typing import Any, NamedTuple

EDITS, NODES = 4, range(4)
LIVE, DOWN, BACK, PAUSED = range(4)  # BACK: restarted, and not yet admitted.
# The first write may be a remove that leaves no tombstone, so a merge brings only the second.
ON_FULL_CHAIN, ON_FRESH_COPIES = 1, 2


class Rules(NamedTuple):
    holders: bool = True  # A layer waits for all of its holders,
    joiners: bool = True  # and for the joiners of its chain.
    fresh: bool = True  # One generation of fresh copies is allowed.
    majority: bool = True  # After a stop of all, more than half must be back.


class Layer(NamedTuple):
    holders: tuple[int, ...]
    joiners: tuple[int, ...] = ()
    reached: int = 0


class Map(NamedTuple):
    chain: tuple[int, ...]
    complete: int  # The first so many. The rest are joiners.
    layers: tuple[Layer, ...] = ()  # Newest first.


Lineage = tuple[Map, ...]  # Every map so far. It is empty in an empty etcd or segment.


class State(NamedTuple):
    etcd: Lineage
    saved: tuple[Lineage, ...]
    runs: tuple[int, ...] = (LIVE,) * 4
    has: tuple[int, ...] = (0,) * 4
    written: int = 0
    backup: Lineage | None = None
    snapshot: tuple[int, Lineage, int] | None = None
    used: frozenset[str] = frozenset()


Steps = Iterator[tuple[str, State]]


def put(row: tuple[Any, ...], nodes: tuple[int, ...], value: Any) -> tuple[Any, ...]:
    return tuple(value if n in nodes else row[n] for n in NODES)


def running(s: State) -> tuple[int, ...]:
    return tuple(n for n in NODES if s.runs[n] in (LIVE, BACK))


def is_exposed(s: State) -> bool:
    """Whether a running node has a newer map than etcd, which it then erases."""
    return any(s.etcd[: len(s.saved[n])] != s.saved[n] for n in running(s))


def faults(s: State, allowed: frozenset[str]) -> Steps:
    left = allowed - s.used
    for n in NODES:
        if s.runs[n] != DOWN:
            yield f"crash {n}", s._replace(runs=put(s.runs, (n,), DOWN))
        if s.runs[n] == LIVE and "pause" in left:
            yield f"pause {n}", s._replace(runs=put(s.runs, (n,), PAUSED), used=s.used | {"pause"})
        if s.runs[n] == PAUSED:
            yield f"wake {n}", s._replace(runs=put(s.runs, (n,), LIVE))
        if "snapshot" in left and s.snapshot is None and n in s.etcd[-1].chain:
            yield f"snapshot {n}", s._replace(snapshot=(n, s.saved[n], s.has[n]))
        if s.runs[n] != DOWN:
            continue
        yield f"start {n}", s._replace(runs=put(s.runs, (n,), BACK))
        segments: list[tuple[str, Lineage, int]] = [("wipe", (), 0)]
        if s.snapshot and s.snapshot[0] == n:
            segments.append(("snapshot", *s.snapshot[1:]))
        for name, saved, has in segments:
            if name in left:
                after = s._replace(saved=put(s.saved, (n,), saved), has=put(s.has, (n,), has))
                yield f"{name} replaces segment {n}", after._replace(used=s.used | {name})
    if "backup" in left and s.backup is None:
        yield "back up etcd", s._replace(backup=s.etcd)
    if "backup" in left and s.backup:
        yield "restore etcd", s._replace(etcd=s.backup, backup=None, used=s.used | {"backup"})


def edit(s: State, new: Map) -> State:
    """The new chain's nodes take the map. So does each live node, unless it crashes first."""
    runs = put(s.runs, new.chain, LIVE)
    live = tuple(n for n in NODES if runs[n] == LIVE)
    return s._replace(etcd=(*s.etcd, new), saved=put(s.saved, live, (*s.etcd, new)), runs=runs)


def speaker(s: State, layer: Layer, rules: Rules) -> int | None:
    """The holder that may give the layer. One that has come back empty is written off."""
    awaited = layer.holders * rules.holders + layer.joiners * rules.joiners
    if not set(awaited) <= set(running(s)):
        return None
    highest = max([layer.reached * rules.joiners, *(s.has[n] for n in awaited)])
    # A segment from before the last failover counts as empty.
    failover = max((i for i, each in enumerate(s.etcd) if each.chain == layer.holders), default=0)
    back = (n for n in layer.holders if n in running(s) and len(s.saved[n]) > failover)
    return next((n for n in back if s.has[n] >= highest), None)


def changes_of_a_chain(s: State, rules: Rules) -> Steps:
    chain, complete, layers = s.etcd[-1]
    live = tuple(n for n in chain if s.runs[n] == LIVE)
    if len(live) == 2 and complete == 1:
        filled = s._replace(has=put(s.has, chain, s.has[chain[0]]))
        yield "fill", edit(filled, Map(chain, 2, layers))
    if len(chain) == 2 and len(live) == 1 and live[0] in chain[:complete]:
        yield f"{live[0]} goes on alone", edit(s, Map(live, 1, layers))
    if len(chain) == len(live) == 1:
        for n in free_nodes(s):
            yield (
                f"{n} joins",
                edit(s._replace(has=put(s.has, (n,), 0)), Map((*chain, n), 1, layers)),
            )
    if chain and not set(live) & set(chain[:complete]):
        unheard = tuple(n for n in chain[complete:] if n not in live)
        stopped = Layer(chain[:complete], unheard, max((s.has[n] for n in live), default=0))
        yield "the chain stops", edit(s, Map((), 0, (stopped, *layers)))
        if live and not layers:
            yield from fresh_copies(s, Map(live, 1, (stopped,)), rules)


def free_nodes(s: State) -> list[int]:
    chain, _, layers = s.etcd[-1]
    taken = {*chain, *(n for layer in layers for n in (*layer.holders, *layer.joiners))}
    return [n for n in running(s) if n not in taken]


def fresh_copies(s: State, new: Map, rules: Rules) -> Steps:
    if rules.fresh:
        yield f"fresh copies on {new.chain}", edit(s, new)


def protocol(s: State, rules: Rules) -> Steps:
    chain, complete, layers = s.etcd[-1]
    write = ON_FRESH_COPIES if layers else ON_FULL_CHAIN
    if len(chain) == 2 and all(s.runs[n] == LIVE for n in chain) and s.written < write:
        yield f"write on {chain}", s._replace(has=put(s.has, chain, write), written=write)
    if len(s.etcd) > EDITS:
        return
    yield from changes_of_a_chain(s, rules)
    if not layers or (rules.majority and LIVE not in s.runs and 2 * len(running(s)) <= len(NODES)):
        return
    if not chain and len(layers) == 1:
        for two in combinations(free_nodes(s), 2):
            yield from fresh_copies(s._replace(has=put(s.has, two, 0)), Map(two, 2, layers), rules)
    speakers = [speaker(s, layer, rules) for layer in layers]
    if chain:
        speakers.insert(0, next((n for n in chain[:complete] if s.runs[n] == LIVE), None))
    found = [n for n in speakers if n is not None]
    if len(found) == len(speakers):
        *newer, oldest = found
        merged = max([s.has[oldest], *(s.has[n] for n in newer if s.has[n] == ON_FRESH_COPIES)])
        after = s._replace(has=put(s.has, (oldest,), merged))
        yield f"reopen on {oldest}", edit(after, Map((oldest,), 1))


def search(first: Map, allowed: frozenset[str], rules: Rules) -> str:
    start = State((first,), ((first,),) * len(NODES))
    came: dict[State, tuple[str, State] | None] = {start: None}
    todo = deque([start])
    while todo:
        s = todo.popleft()
        if is_exposed(s):  # The nodes put their own map back, which waits for every member.
            continue
        chain, complete, layers = s.etcd[-1]
        if not layers and any(s.runs[n] == LIVE and s.has[n] < s.written for n in chain[:complete]):
            steps: list[str] = []
            while step := came[s]:
                name, s = step
                steps.insert(0, name)
            return "STALE: " + "; ".join(steps)
        for name, after in (*protocol(s, rules), *faults(s, allowed)):
            if after not in came:
                came[after] = name, s
                todo.append(after)
    return f"safe in {len(came)} states"


RULES = {
    "any holder": Rules(holders=False, joiners=False, majority=False),
    "every holder": Rules(joiners=False, majority=False),
    "whole chain, no fresh copies": Rules(fresh=False, majority=False),
    "whole chain, fresh copies": Rules(majority=False),
    "as built": Rules(),
}
FAULTS = "wipe", "snapshot", "backup", "snapshot wipe", "backup wipe", "backup pause"

if __name__ == "__main__":
    for words in sys.argv[1:] or FAULTS:
        for title, chosen in RULES.items():
            for origin, begun in ("whole", Map((0, 1), 2)), ("in repair", Map((0, 1), 1)):
                result = search(begun, frozenset(words.split()), chosen)
                print(f"{words} | {title} | starts {origin}: {result}", flush=True)
