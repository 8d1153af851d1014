# Replication

## The problem

A write must be on `copies` nodes before it is acknowledged, any in-sync copy must be able to answer
reads (so that they go on within 100 ms of a kill), and a copy may be *full*. The last is what makes
this differ from a replicated log: a copy can refuse a write that the head has already taken, and
`Full` must mean that nothing happened.

## Options

Only the chosen design was built. The others were ruled out on paper, for these reasons.

| Design | Why not |
|---|---|
| Primary fans out, then sends a commit message | Three messages for each copy, and a backup must hold every key dirty until the commit. With two copies a chain needs two messages, and its tail is never dirty |
| The client writes to each copy | Doubles the writer's egress, and a writer that dies half way leaves the copies different with no one to settle them |
| One ordered stream for each partition | Needs one connection for each pair of nodes, so every write crosses threads twice, and a 512 MiB shard holds up every rollout behind it |
| **A chain, with one pending operation for each key** | Chosen. Operations on different keys need no order, so each control thread has its own links, and large values have theirs |

What the per-key rule costs: overwrites of one key run at one for each round trip.

## What had to be added to a plain chain

- **Staging.** A copy keeps the old value beside the new one until the acknowledgement comes back, so
  that a refusal can take the put back. The staged value is in the segment, and a restart publishes
  it, because the tail may have served it.
- **A put that may have been read is never taken back.** If it is sent again to a copy with no room,
  that copy gives up the key instead, and the client is told to retry.
- **Tombstones, only while they are needed.** A joining copy, or a chain above a dormant layer, keeps
  one for each key that loses its value. That lets repair run in any order, and lets a returning
  copy's old keys be merged under newer writes. A complete copy keeps none.
- **Retries without clocks.** A write carries a floor: a number that the head had already reached
  before the write was sent. The write log says up to which version it may have forgotten. A retry is
  checkable exactly when its first floor is above that. The first idea was to send the retry's age,
  which fails when the retry itself sits in a paused node's socket buffer.
- **A fence in place of a second table.** A first attempt can arrive after its own retry. Rather than
  look every write up, a retry raises the partition's fence above every floor yet given out. Only
  retries search the log.
- **`reads=k`** is counted at the head by an ordinary chain operation. Grants reach the other copies
  as hints, sent before the grant's own reply, so that a lease voided by a crash still counts toward
  making the object evictable. Counting by hints alone was simpler, but a hint that crosses a repair
  copy counts twice, and frees an object early. [read-counts.md](read-counts.md) has what replaced this.

A returning node erases what it had and is filled again. Comparing versions would save the transfer,
but it needs the planner to hand the same partitions back, and the stale data would hold memory
meanwhile. At the default repair rate of 512 MiB/s from each sender, this is the slow part of a rolling
upgrade. That also lost data, and [old-copies.md](old-copies.md) has what replaced it.

## The cost of the second copy

The first commit that runs the main job on a cluster is `a63d8f8`; [baseline.md](../speed/baseline.md) has its
figures. With three nodes on one machine, the second copy took the closed-loop rate from 290,000 to
118,000 puts/s by shared memory, and from 177,000 to 93,000 by TCP. It turns a put that had no kernel
copy into one with two, and doubles the eviction work. `docs/performance.md` has today's figures.

## Wrong guesses

- "A miss on every in-sync copy is a miss." It is not while a joining or leaving copy still holds
  what the others have evicted: the key came back later. The chaos run found it
  ([chaos.md](../testing/chaos.md)), and those copies now concede the key first.
- "A repeated remove can just say that the key existed." That was a wrong answer too.
- "Heads need no balancing." Survivors keep their order, so a restarted node headed nothing. A quiet
  head can now hand over ([placement.md](../cluster/placement.md)).

[simulator.md](../testing/simulator.md) lists what the simulator found in the first version.
