# Removed keys came back when nodes joined a busy cluster

**Found by** a model's stress test at `3f245ef8`: forty full nodes, an open loop that checked every answer, and ten more that joined.
`remove` gave true, and the key was there later. No node had been marked down. In two other joins, ten consumed `reads=` keys stayed, and `done` succeeded twice for one queue item.

| That test's runs | Keys that came back |
|---|--:|
| Ten join forty, nodes on 4 cores | 97 |
| No join, nodes 98% busy | 0 |
| Ten join forty, nodes on 16 cores | 43, 9, 3, 9 |
| Ten are drained | 0, 3 |
| Joins, with a patch that lets a copy in the chain await its fills | 0 in each of 4 |

A small script with few nodes showed one key in three runs, and one for `done` showed nothing.

**Cause.** A fill travels on the bulk link, and a remove on the live one. What orders them is that a key has one pending operation. But `pump_one` dropped a fill as soon as its node's role
no longer said `repairs`, and a handover clears that within a term. The remove that waited behind the fill then set out, and arrived first. The joiner keeps no tombstone, so it stored the fill.
It takes a busy cluster, since fills run before a move's handover only in the 0.2 s after one has been called off.

## Options

| Design | Outcome |
|---|---|
| The tested patch: a copy in the chain awaits its fills | It ends the bug. The simulator finds no difference from the chosen rule. But a restorer, and a node that is marked down, would still drop frames in flight. That is safe only since the editor happens to begin a term before either sends again |
| A handover begins a term | Not built. Each would cost every client another map and every pending write another send, and the next flag that clears `repairs` would bring the bug back |
| Raise the link's number when a fill is dropped | Not built. It sends all else to that peer again. And a receiver learns the number only from a later frame, so a dropped fill could still land after its key was evicted and missed |
| Joiners keep tombstones | Not built. They have no bound, and do nothing for a key that was overwritten and then evicted |
| **What has been sent holds its key until it is answered or its term ends** | Chosen. It is what writes already did, so `pump_one` has one rule for both |

## Every other way for links to cross

Each thread has up to three links to a peer, so even two live frames keep no order. A model read each sender.

| Frames | Why their order does not matter |
|---|---|
| Puts, overwrites, removes, counts, misses, offers, fills and restores of one key | The rule above |
| One that is sent again after a reconnect | It has a higher link number, and its key is held until it is answered. From then on the receiver refuses the old link |
| One of an earlier term | The next frame is refused until the receiver has the new term, and the old one from then on |
| Pieces of a value | They only fill reserved room, and the put that follows checks their digest |
| A checkpoint's page and a put | The page lists staged values, and drops no tombstone that is newer than itself |
| A range tombstone and a value of a merge | The head applies the range to values that come before it and after it |
| Checks and comparisons | They name a version, and an answer acts only on that version in that term |
| Notices and hints | They name a version or a term, or only ask for work |
| A queue's letters, and its items' puts and fills | It does matter: see below |

That found one more fault, which no run has shown. Two threads whose links broke at once could store the peer's link number out of order. The peer would then refuse every write until the next break or term.
The number now only rises. It has no test, since it needs a race of a few instructions.

## Why the simulator missed it

It had two links, but both as quick, so a handover was seldom called off and a fill was seldom passed. Now a fault gives each lane of each thread a backlog of its own, and `--moves` has nodes join and drain meanwhile.

| Seeds that fail | Before the fix | After |
|---|--:|--:|
| `--moves`, judged by what clients saw | 15 of 1,500 | 0 of 1,500 |
| `--moves`, with `CrossingOracle` | 93 of 200 | 0 of 1,500 |
| The usual load, with it | 1 of 200 | 0 of 1,500 |

Clients see the harm in few runs, since the next put of the key hides it. So `CrossingOracle` checks the rule itself, on what a node sends. It also passes 500 to 1,500 seeds of each other load with faults.
Eight of the 15 said "evicted with room to spare", which looked like another bug. In the one that was traced, the joiner had dropped the returned key when a reader conceded a miss.

**The other two findings were this bug.** With the old rule put back, and no oracle:

| Load, under moves | Old rule | New rule |
|---|---|---|
| Only `reads=` objects and no removes, 800 seeds | One outlived its last read, and one other came back | None |
| A queue, 1,200 seeds | 37 failed, 16 as "done twice" | 6 failed, one of them so |

The six were [two more bugs](bug-queue-run-confirms-a-put-on-its-way.md), in what heads tell their copies of a queue.

**Tests.** `Crossings.*` in `src/cluster`, of which three fail without the fix, and `simulation_of_moves`. [The rig for moves](../testing/moves-under-load.md) shows it on real nodes.
