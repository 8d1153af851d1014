# The simulator, and what it found

Replication was written in one go and had barely run. Real-process chaos makes a few dozen faults in ten
minutes and cannot replay one. So `tests/sim` runs the same store, engine, sessions and controller on a
fake clock, network and etcd. Since 22dab4e it runs [the real client](#the-real-client) too. A seed is
about 30 simulated seconds and 1,500 calls, and costs about 80 ms of one core on a busy shared machine.

## Choices

- **8 partitions and 2 shards**, set at compile time. Every tick and every map edit walks all the
  partitions, and 40 keys in 4,096 would almost never share one. The price is a second compilation of
  the logic. The full size was not timed.
- **The production reader.** A segment is a memory file with a real header, so that clients use
  `fetch::Transfer` and `segment::Reader`. With a check of the simulator's own, removing the stamp or
  the liveness word from the product would have gone unseen.
- **Connections, not datagrams.** Each keeps its order, a cut stalls it, and one that was given up
  still delivers some of its frames, up to 4 s later. A value is read from the segment when it
  arrives, as a zero-copy send may. Repeats come from retries and from clients, as they do over TCP.
- **Extremes.** Nodes of 4 KiB, write logs of 4 entries, keys of 1,000 bytes, repair at 8 KiB/s, and
  only about a third of the 16 optional kinds of fault in each seed.
- **Linearizability by search.** The first search tried every order, and gave up after 2 million states
  in 10 of 6,000 seeds, on hot keys with many unanswered writes. Three rules ended that: puts go in
  version order, a value stays until its reads are placed, and a call that changes nothing is placed
  as soon as it fits. Giving up counts as a failure.

## Bugs

A seed belongs to a commit, since any change to what is sent moves every later draw. "Read" means that
it was suspected from the code before a seed showed it.

| | What went wrong | Found by | Fix |
|---|---|---|---|
| 1 | A retried remove said that the key had existed, whatever the first attempt found | Read; seed 12 at d4241e6; chaos | Only a remove that found its key is logged |
| 2 | A remove above a dormant layer said that the key had not existed | Read; seed 159 at d4241e6; chaos | It takes effect, and ends in `Unavailable` |
| 3 | A failed renewal ended a lease but left its object filed as leased until the next tick | Seed 19 at d4241e6 | Refile it |
| 4 | A full joiner "evicted" kept and `reads` values that were sent to it again. 82 of 6,000 seeds | Read; seed 49 at d4241e6 | See below |
| 5 | A head that was marked down published its staged put. Marked up again, it served that while its tail served the old value | Read; seed 2257 at ecfbe6e | It keeps its pending writes while the chain lists it |
| 6 | A key was a miss and then came back, from a joiner that held what the in-sync copies had evicted | Read; chaos | See below |
| 7 | A retry was refused or run again, and then its first attempt was restored from a dormant layer | Read | The log does not speak for terms below a layer |
| 8 | A floor from a node's earlier process would pass any fence | Read; no seed, as the model client never sends one | It is `Stale` |
| 9 | A put that was only staged on a copy, which was then erased and filled again, was acknowledged from that node's log and stored nowhere | Seed 4187 at 1dcf5e0 | Entries from before the copy began do not count |
| 10 | A joiner kept a tombstone for every key removed, until its table was full. Then removes and the fill waited for each other for ever | Seed 10725 at 982cb26 | Joiners keep none |
| 11 | The fix for 6 evicted a brand-new put from a head that was leaving | Seed 33172 at 982cb26 | Only joiners evict; a leaving copy says `Busy` |
| 12 | A value's ttl ended while it was being sent to a joiner. It was a miss, and then it arrived | Seed 7450 at c36b919 | No `Absent` while anything is pending on the key |
| 13 | The fix for 4 had a hole: a put that had been read was taken back, then stored under a second version | Seed 14896 at d7acf4c | Exposure counts from the term in which the put began |
| 14 | A restore needed room, only a remove could make it, and the chain was too short to take one | Seed 34335 at d7acf4c | Such a remove goes ahead, unacknowledged |
| 15 | An empty segment that joined a new cluster kept its old log, whose high terms would make every retry too old | Read; `cluster_test` | Clear the log |
| 16 | A lease was counted twice on a joiner, by its fill and by a late hint, so a `reads` object was evicted early there | Read; seed 92461 at 340f4dd | A hint to a joiner carries the sender's total as a cap |
| 17 | The tail said `Absent`, was sent the value again by a retry, and then the head said `Absent`. The miss did not last | Read; seed 76483 at 340f4dd | A miss is confirmed in the chain's order |
| 18 | Control: after a restart of every node, a partition was revived on a process that was already dead, and the good copy was erased | 1 of the first 6,000 seeds | A holder must acknowledge its admission first |
| 19 | Control: the lingering registration of an earlier process was taken for an old snapshot, and partitions were lost with no machine lost | Seed 1118 at 1dcf5e0 | See [failure-detection.md](../cluster/failure-detection.md) |
| 20 | Control: a short chain never recruited a draining member, so it refused writes for good | 24 of the first 6,000 seeds | It is a last resort |

Two of the twenty were made by fixes for others. 13 and 14 each showed once in over 40,000 seeds, and 16
and 17 once in 200,000. So CI's 1,500 seeds guard against the common faults only, and most of the rare
ones have a scripted case in `src/cluster/chain_test.cc`. 11 and 17 have none.

### When a put may be taken back (4, 13)

A copy with no room refuses, and the copies before it take the put back. That is wrong if a reader has
had it. The first rule was "a resent put may have been read", and the copy then gave up the key
instead, kept or not. But nearly every resent put was never read, and a copy can nearly always tell. An
older entry means that the put never came. The write log, or a tombstone, says that it came and has
lapsed, which needs no room at all. What a joiner cannot know is whether a copy that has since left
served it, so the sender says that (`Relayed::exposed`). In the cases that remain, an evictable value
counts as stored and evicted, and any other waits for room.

### Making a miss last (6, 11, 12, 17)

Eviction is local, and a miss asked only the in-sync copies. Three ways were weighed, and only the last
was built.

- Weaken the promise: the value that returns is still the newest. But `if_absent` and `contains` would
  contradict a miss with no write between.
- Have the evicting copy tell the joiner. That leaves a race with the edit that makes the joiner in
  sync, and needs a tombstone for each eviction until the joiner answers.
- Have the client finish a miss by sending `Concede` to the copies that are not in sync. It costs one
  more round trip, only for misses, and only while a partition moves. A miss now also waits for a
  joiner that is down to be dropped, as it does for an in-sync copy.

The order matters too. Values travel down the chain, so an `Absent` counts only if it came after those
of the copies before it. With two copies, a miss that starts at the tail takes three requests.

### Wrong guesses

- 16 and 17 were both seen on paper, judged too unlikely to happen, and left. The first 100,000 seeds
  agreed. The second 100,000, with clients that only read, found both.
- Seed 86774 at d152911 reported a loss within the fault budget, and the checker was wrong. Two machines
  of a two-copy cluster were lost in 50 ms, and it had not counted the one that the map listed a moment
  later. The seed did show that an empty partition is "filled" without a word from the joiner, so a
  dead joiner can replace a live copy of nothing.
- Seed 68906 at 251e187 was the checker's fault too. The simulated operator forgot an address after a
  new node with data had taken it and crashed. That is a second lost machine, and now counts as one.
- A joiner seemed to need tombstones in case it is promoted above a dormant layer. It does not: that
  layer has every write that the joiner has.

## Long runs

Each was seeds 1 to 100,000, about 105 million calls, in 7 or 8 minutes on 8 or 9 threads.

| Commit | Seeds that failed |
|---|---|
| d152911 | 1, a fault of the checker |
| 340f4dd | 2: bugs 16 and 17 |
| 251e187 | 1, a fault of the checker. Its fix changes no draw, and that seed then passes |
| cf1fff3 | 1, the restore that never ended. The run was stopped after 70,000 |
| 6574294 | None |

The run at 251e187 reached 46 probes, the rarest 2,364 times, and the last reached 47. Six in `src` were not reached at 251e187:
`arena.too_many_pieces`, `control.map_put_back`, `control.old_snapshot_returned`, `evictor.lost_race`,
`lease.pool_overflow` and `log.unfinished_write`.

## What it cannot see

- Each call into a node is one step. Races between threads are left to TSan and the spin model, and
  crashes within a call to the recovery tests.
- Its clients use TCP. Rings, the agent, mirrors, values over one chunk and the node's own gate and
  fetch server are not run.
- A clock never steps back while its node is paused. That would stop the clock, which the promises
  rule out. A segment is never replaced by an older copy, and etcd never loses data.
- That k verified reads free an object is checked only once the faults have stopped. A count that is
  lost while the map changes goes unseen, and chaos found one; see [chaos.md](chaos.md).
- It does not check that a value is gone after its ttl. Each copy counts from the write's arrival, so
  a frame that is delayed between nodes lengthens the ttl there by as much.

Above a dormant layer, each removed or evicted key keeps a slot until the layer is restored or
forgotten. A long outage under heavy churn can therefore fill the table, and then the restore has no
slot either and never ends. Seed 33448 at cf1fff3 was stuck like that. The restore of the last layer now
makes no tombstones: a key that it leaves out is unknown until the layer goes, and absent afterwards. That
seed passes. A *kept* value still needs a slot, as does any key above a second layer, so those can still be
stuck at `--max-objects`, and `stat` then says that there is no room.

Open: a hint is not sent again. If one is lost and that reader never releases, the other copies
keep a `reads` object until it is read or removed.

[late-and-lost.md](../replication/late-and-lost.md) has what was later done about the hint, the ttl and the full table.

## The real client

Until 22dab4e the clients were a model, 583 lines for keys and more for queues. It kept the retry rules as
their author remembered them, so it could find no fault in `src/client` or `src/rpc`, and each change to
the protocol was made twice. Bug 8 had no seed for that reason.

### Where to cut

Only the last of these was built.

- **Inject a clock, a network and a scheduler.** The client reads the clock several times a call, from
  places that have no object to ask, so each would gain a pointer and a virtual call.
- **Replace `Channel`, `Dial` and `Executor` at link time.** That costs the product nothing, but leaves
  out the handshake, partial sends and the executor, where wake-ups are lost.
- **Replace the system calls.** The linker's `--wrap` sends 17 functions to `tests/sim/system_calls.cc`.
  The product's only seam is `rpc/thread.h`: a class that starts a thread, and one struct for all that a
  thread keeps, which the simulator swaps as it switches fibers. The real executor runs on such a thread,
  with its tasks as fibers within a fiber.

Replay needed three orders taken off addresses: of renewals, of a batch's releases, and of a queue's
claims. The queue's renewer had a thread and a condition variable, and is now a task.

The simulator did not shrink: the kernel, the wiretap and the users are about 1,450 lines. None of them
restates a rule of the client's, though. A seed's CPU time went from 35 to 80 ms, with a quarter more calls,
on a busy shared machine. The profile is flat; switching fibers is the most, at about a tenth.

### Keeping the checks as strict

The client tells less than the model knew. `Unavailable` does not say whether any attempt can have taken
effect, and `remove_prefix` does not say which removes it made. A wiretap on the client's sockets recovers
both. It also shows when each item of a batch was answered, when a `remove_prefix` was done with each partition, and
which items a `take` heard of and did not return. Those three were [looser at first](../changed-tests/test-changes.md#since-dfb6289).
Counted reads now date from the release's arrival, which is stricter.

New checks: every call ends; no thread spins; a closed client leaves no descriptor; a lease that a client
has heard of is released, and is not counted unless it was read; no write is sent after its call has
ended; a retry's floors cover its earlier attempts. New faults: short sends and receives, interrupts,
timeouts of two round trips, and clients that pause or whose clocks jump.

### What it found

| What went wrong | Found by | Fix |
|---|---|---|
| A fetch's bytes came while its call was asking for the map. Its socket was polled without pause until the map came, for up to 2 s | 4 of the first 200 seeds | A fetch that has been woken is not polled (3e451b6) |
| A late grant was read on an idle connection whose socket was full. Its release stayed there, and the lease ran to its TTL | 1 of the first 1,500 | The release is sent again (3e451b6) |
| `Reactor::flush` kept an iterator while a handler could add a connection | Read; no seed, and no test | An index (3e451b6) |
| A floor is estimated, and may be ahead. If the head restarted within its term, a later attempt could get a version below `first_floor`. Once that left the log, a third attempt would be applied again | Read; then the rule was checked on the wire, and 9 of 569 seeds broke it. No seed showed the second application | `first_floor` is the lowest floor in doubt (263ae47) |

### Wrong guesses

- The real client follows a new epoch at once. `a-miss-trusts-an-old-map` then survived 1,500 seeds, and
  `no-fencing-by-membership` took 453. Half of the clients are now refused most maps, and they fall at
  seeds 762 and 35.
- A burst of calls with no fault was to show lost wake-ups as timeouts. The one that we planted, at the end
  of a turn, survived: a flush wakes the same flows. We know of no planted bug that only the burst catches.
- `Full` seemed to clear all doubt about a queue's key. It clears only that write's, and the queue makes a
  new write for each attempt. That was the checker's fault.

### A longer run

At 8492c4b, 6,000 seeds from 10001 passed. Two others failed, and both faults are mended:

- `--large-puts --seed 20977`, of 1,500: a stale read. With three copies on three nodes, a put was in flight
  to the tail when that died. It was never acknowledged, but was read on the short chain. Both of those
  machines were then lost, and the tail's old copy served the value before it. See
  [old-copies.md](../replication/old-copies.md#a-write-that-outlasts-its-term).
- `--queues --seed 11669`, of 2,000: one node crashed and another was lost, and three partitions were
  counted lost as they fell back on old copies. See [old-copies.md](../replication/old-copies.md#misses-that-nobody-asked-for).

Of 4,000 seeds of `--time-limits` from 200000 at c67367f, 4 had a put take up to 1.3 s after a kill. That was the
simulator's fault. A ping that was on its way when its process died got no reset, as it would from a kernel, so the
neighbour sat out its 0.5 s timeout. It is now refused.

Seed 202163 at c67367f was reported against P6, because the search gave up. The history was right: an interrupted remove
had landed 2 s late. The key had eight removes with no answer, and the search probably spent them on mending poor orders of
earlier calls. Treating those removes as alike did not help. Now a search that gives up is followed by passes that guess only
where the last pass was stuck. They place calls by the same rules, so an order that they find is as good.

With AddressSanitizer and UBSan, 80 seeds of keys and 40 of queues passed.

With those mended, these fresh seeds were run:

| Commit | Seeds | Failed |
|---|---|---|
| 0351b8c | 15,000 each of keys, large puts and queues | 2 of queues: a [second delivery that did not say so](../queues/queue.md#items-are-ordinary-objects) |
| d148ba4 | 6,000 of keys in a harsher setting, not committed: 2 to 4 copies, and lost survivors in most seeds | None |
| 6359e42 | 6,000 each of keys, large puts and time limits, and 12,000 of queues | None |
