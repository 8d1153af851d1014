# Old copies

## The problem

A node that came back erased its copies and was filled again. Until then each of its partitions had one
copy, so a restart and then the loss of one machine lost data that the restarted node had just thrown away.

The simulator's budget had hidden this: it counted a lost machine only from a whole cluster. The budget is
now `copies - 1` machines since the cluster was last whole, with any other faults between. Release 0.1.0
fails 24 of the first 2,000 seeds under it, in which 451 machines are lost during a repair.

## Options

Only the last was built. The others were ruled out on paper.

| Design | Why not |
|---|---|
| After a restart of all, keep the second holder as a dormant layer | With as many nodes as copies it is also the only possible joiner. And it misses what is written meanwhile, so it would bring removed keys back |
| Let a node rejoin with its data only if it has missed no write | Needs no tombstones, and covers a restart of every node. It does not cover a rolling upgrade, or one node that comes back late |
| Record the terms that each copy covers, and look for a cover | A write in flight has a version from one term and is acknowledged in the next, so the ranges have no clean ends |
| **Erase nothing until the partition is whole, count the holders lost, and merge the rest by version** | Chosen. The merge runs only where a loss used to be declared |

The argument is one count. Every acknowledged write went to `copies` nodes, and the map forgets none of
them before the partition is whole. So while fewer than `copies` are written off, some holder has it.

## What the count needed

- **Tombstones on every copy**, once more than `copies` nodes have held the partition. A restart of every
  node therefore needs none. Joiners had tombstones once, and filled their tables
  ([simulator.md](../testing/simulator.md), bug 10). Now a crowded table gives the old copies up, with a warning.
- **The joiner asks, the head answers.** The other way, to mark what the fill confirms and sweep the rest,
  frees stale memory last, so a full node could never take its fill.
- **A higher version is not always better.** An old head may have published a put that no other copy got,
  over the value that was acknowledged. Dropping it would leave that node with neither, so the head sends its own.
- **A bit for "not known to be on enough nodes".** A lone copy could serve such a put, be lost, and leave
  the key to go back in time. The price is that keys with a put in flight are unreadable while a chain is short.
- **A retry that finds itself done goes down the chain again**, since it may have been done alone. And a
  retry is not told `Full` or `Exists` while its first attempt may be on an old copy.

Two things were given up. A miss that only the lost machine had cause for might not last, which
[is now mended](#making-a-miss-last). And the records in etcd changed, so 0.1.0 cannot be upgraded one
node at a time.

## Figures

Three nodes on one machine held 60,000 kept values of 8 KiB, and were all stopped and started. Each was run once.

| From, to | Repair sent | Keys right afterwards |
|---|--:|---|
| 0.1.0, 0.1.0 | 468 MiB | All |
| This design, this design | 0 | All |
| 0.1.0, this design | 0 | All |

Old copies hold memory until their partitions are whole. In one chaos run on five nearly full nodes of 26 MiB
(`--copies 3 --seed 73`), 4 of 30 faults took 13 to 26 s to heal, where the rest took about 2 s. The guess is that
a returned node was marked full, and so was passed over even for its own old copies. It no longer is. A shorter
run showed no such wait, on 0.1.0 or with or without that change, so the guess is not confirmed.

## Wrong guesses

- "A joiner that has been checked can be promoted like any other." Its tombstone for an outdated value
  would be a miss, and would block the restore of the newer one. This was caught on paper.
- "A remove found the key if any copy had it." Not if that copy is old: a consumed key was reported as
  removed. It was the only failure of the first 4,000 seeds.
- The first test on real processes passed on 0.1.0 too. It lost the node that had come back last, which held nothing.
- Seed 29802, while this was being written, lost three machines of three copies, one of them as it joined.
  The new budget had not counted that one. From a whole cluster it still excuses no miss.
- "A merge that loses a layer can just empty the chain, since the loss is counted." That also erased puts
  that both copies had, one of them acknowledged after the count. 120,000 seeds missed it. A run with
  crashes and slow repair in every seed found it in its 3,535th. Only what is older than the chain is now void.

## Making a miss last

A evicts a key while the partition is whole, so it keeps no tombstone. B, which still has the value,
crashes. The key misses on A, A is lost, and B brings it back. A remove that A served alone ends the same
way. P6 admitted this, and the simulator's checker excused it.

Without the excuse, 2 of the first 3,000 seeds failed. With a new fault, which loses the machines that
served while another was down, 10 of the first 6,000 did (4a34736).

A cannot tell a key that it evicted from one that never was, so every miss has to pay.

| Design | Why not |
|---|---|
| No miss until the partition is whole | After any failover, misses would wait for the whole repair |
| After a miss, a merge drops the old copies' evictable values, or those in a Bloom filter | Loses values that no node evicted |
| Each copy leaves a tombstone as it says `Absent` or concedes | Needs no extra trip. But only the head knows that no earlier put is still on its way, and a copy that left with such a tombstone would beat that put in a merge |
| The client ends a miss with a new step | Released clients would keep the gap |
| The head sends an ordinary remove | Takes the value from a copy in sync that has not evicted it. And a copy with no slot would hold up the key's puts |
| **The head says `Busy`, and sends a check down the chain that leaves tombstones on its way back** | Chosen, and the only one built |

What it needed:

- **Once in each term.** A copy in sync keeps its value, and may then leave the chain with it.
- **A tombstone beats its own value in a merge.** That copy's later eviction leaves one of the same version.
- **A node may be a map behind its client.** So a copy gives no `Absent` while its chain has a member down,
  and a joiner does not concede to answers from an earlier term.
- **A returned joiner that was not ready conceded without looking**, though it held its old value.
- **A share of their own for these tombstones.** Counted with the rest, enough misses would have had the old
  copies given up, and so weakened P7. Stopping at half of the common limit would have let evictions alone
  stop misses. The count is in memory, so after a restart they do count with the rest.

A node of the last release answers the check without recording it. A rolling upgrade therefore works, and
has the gap until it ends.

The price is that a chain with too few nodes up gives no misses. The rest was timed once, from Python, on
three nodes of one busy machine, with one killed and the repair slowed. Each mean is of 2,000 keys.

| | Before | After |
|---|--:|--:|
| From the kill until misses go on | 3.4 s | 3.2 s |
| A miss, in a whole cluster | 9 µs | 8 µs |
| A key's first miss during the repair, two thirds of the partitions being in it | 6 µs | 183 µs |
| Its second | 5 µs | 8 µs |
| A batch of 10,000 first misses | 11 ms | 172 ms |

100,000 seeds then passed. So did the P6 check in 15,000 seeds of a harsher setting, not committed, with
slow repair, mostly reads and that fault in every seed. With the recording switched off, 544 of those failed
it. Three with it and five without overran the minute allowed for repair, which there moved about one key a second.

## Making the removal of a prefix last

A listing asked only the copies in sync, so `remove_prefix` passed over a key that only a joiner or an old copy had.
Three tests on real processes showed the key coming back: from a joiner that became in sync, from an old copy merged
into the joiner, and from an old copy that was revived first.

Joiners can simply be asked, in the chain's order and in one term, as for a miss. A holder outside the chain is
usually down, and there is no key to record.

| Design | Why not |
|---|---|
| Wait until the partition is whole | Jobs call it at every step, and it would fail for the whole of every repair |
| Give up the old copies | Any `remove_prefix` would take P7 from a repair |
| Skip the wait if the chain has evicted nothing | Full nodes always have, and a filled copy inherits its source's evictions |
| Record the prefix in the map | Puts etcd on the path of a call, and changes its records |
| Record the prefix first, with the version of that write | If the call then failed, or the record landed late, a merge would drop values that were still being served |
| Each copy drops what its own records cover when a merge ends | A joiner may have been filled with the value, and not yet with the record |
| **Remove, then record that the prefix's values from before this term are gone** | Chosen, and the only one built. It is true whenever it lands |

The record is the tombstone of a reserved key, so nothing changed in the segment, in etcd or between nodes. What it needed:

- **One term for the listing and the mark.** An old copy that rejoined between them would hold both the mark and
  the value, and could be revived with nothing to merge.
- **A covered value becomes a remove.** Were it only ignored, a still older value on the head would stay.
- **A mark that comes after its values waits for their removal**, which the head sends down the chain a page at a time.
- **A share of their own.** Losing one node of three makes up to 2,730 marks a call. Counted with other tombstones, 48
  calls would have had the smallest nodes give up their old copies. Counted with the misses, as they were at first, 24
  made every new miss `Unavailable`.
- **No mark may name a later term than its own write's.** A client that had surveyed a cluster since made anew could have
  written one, and it would have covered later puts.
- **No mark in a chain with a released node.** Its listing leaves out puts in flight, so the mark might not be true. And as
  a head it would keep marks that the next copy refused, until it gave up its old copies.
- **The fill skips marks of its own term**, which the joiner has had by the chain. This was seen when a test at 16 KiB/s
  timed out restoring 2,730 of them. A restore still sends every mark, each costing 4 KiB of `--repair-rate`.
- **A flag in `List`, not a new type.** A released node closes the connection on a type that it does not know. It
  says `Invalid` to the flag, and the client falls back. So a rolling upgrade works, and has the gap until it ends.

The simulator now removes prefixes in half of its seeds. With joiners left out it fails at seed 82. With the marks left
out it passes 4,000 seeds, so scripted tests guard those. A harsher setting, not committed, had slow repair, lost
survivors in most seeds, and little but `remove_prefix` during a repair. Of its first 10,000 seeds, 23 failed P6 with
merges ignoring marks. With the fix, none of 40,000 did.

Times are for 10,000 keys, by TCP, on three nodes that shared eight busy cores. Each is the median of 7 calls, in two runs.

| Other keys | Call | Before | After |
|---|---|--:|--:|
| 200,000 | `list` | 106–110 ms | 122–130 ms |
| 200,000 | `remove_prefix` | 170–188 ms | 212–221 ms |
| 200,000, one node lost | `remove_prefix` | 150–153 ms | 206–222 ms |
| 2,000,000 | `list` | 1.6–1.8 s | 1.0 s |
| 2,000,000 | `remove_prefix` | 1.7–1.9 s | 1.1 s |

Asking copies in turn doubles the round trips, which at first made the larger listing 65% slower. Both calls now walk up
to 256 partitions side by side, where they used to take any partition of over a page alone.

The share can run out, in a repair that lasts for many steps of a job: see [When the records run out](#when-the-records-run-out). Two marks cannot be merged as they stand, since each has only a hash. They could be widened, which
is not built: each copy would say how many bytes of the prefix it shares with any other key from before the term, and the
client would mark just one byte more. Later steps would mostly name the same mark, and take no room. It needs one more
field in `Survey`. But a mistake would then drop keys that nobody removed, and the committed simulator seldom reaches a
merge that needs a mark.

## When the records run out

A repair that could not finish made misses `Unavailable` after 280,000 of them on nodes of 256 MiB, and `remove_prefix`
after 75 calls. Both kinds of record exist for one reason: the chain may have evicted a value that an old copy still has.
No exact record of that is both small and simple. Only the last row was built.

| Design | Why not |
|---|---|
| An old copy that has missed writes never gives a merge its evictable values | Deletes recorded misses and marks, about 400 lines. But every crash and then loss would drop rollouts that no node evicted |
| Give up the old copies, as when other tombstones overflow | Simplest. Enough misses would then put kept objects at risk |
| The head writes down the versions that it still has, once in each term | Exact, at 8 bytes for each object. But it needs room when there is none, and recorded misses would stay beside it |
| Send a joiner every key before any value | Exact, and would replace all of this. It needs a new kind of entry in the segment |
| **Stop recording, and note in the map that the old copies now vouch only for values with `keep` and no `reads`** | Chosen. Nothing else can go missing without a tombstone |

This gives something up. If the records have run out, and the last complete copy is then lost before the repair ends,
older values of the other kinds go with it, and the loss is counted. Before, they survived and the job stopped. Nothing
comes back, and kept values stay. The simulator reached that merge once in 12,000 seeds.

That was the wrong trade, since it weakened P7. [Checkpoints](checkpoints.md) have replaced it.

**Above a dormant layer** a mark now works too, so `remove_prefix` goes on while both copies are down. Every restore
applies marks, not only a merge. The head refuses restored values while the restorer is down, or a late frame could land
between the listing and the mark.

## A write that outlasts its term

The simulator found a stale read, once in 7,500 seeds (`--large-puts --seed 20977` at 8492c4b). The chain was A, B, C, and
C died with a put on its way there. B took the map without C, found itself the end, and answered A with `Ok`. A was 20 ms
behind. Its map had no old copy, so nothing was in doubt, and it served the put. A and B were then lost, and C served the value before.

So an answer had been earned on one chain and believed on another. Removes and recorded misses could go the same way. So could
a refusal: a new joiner's `Full` had the old head take back a put that the departed copy might hold.

| Design | Why not |
|---|---|
| Doubt an unconfirmed value whenever a member of the chain is down | Covers this seed. But a copy whose map shows nobody down would mark the value confirmed, and refusals are left out |
| Put the term in each reply | The same effect as the last row, for a larger message |
| **A copy says `Unsure` to a request from an earlier term** | Chosen, and the only one built. To the sender it is a lost reply, which it already handles |

The sender asks again once it has the new map. Only a key with a write in flight across the change waits, and it was waiting already.

Reading the code for the rest of the kind found a second gap, for which there is no seed. Doubt applied beside old copies, but not above
a dormant layer, which stands in for a lost chain just as they do. Scripted tests showed three cases:

- A kept put that the joiner had no room for was served by the head alone.
- A chain of one served a restored put that only one of the layer's holders had.
- A remove that a chain of one had done alone was acknowledged on its retry, without going to the new joiner.

One flag, `may_fall_back`, now covers both. Values that every holder of the layer has are served as before.

## Misses that nobody asked for

`--queues` counted partitions as lost within the fault budget in 3 of 4,000 seeds, and at seed 604 of d44d2c2. The first guess was
the planner. But each trace that we read had about 500 recorded misses in 2 s, from a load that reads no keys. The records had run out, and the
planner had counted the loss [as it should](#when-the-records-run-out). The items are kept, so they survived. Other values would not have.

A queue's put is `if_absent`. One that reserves room looked for its key first, lest the reservation evict it. During a repair that
miss takes a tombstone on every copy, and a refused item gets a new key at each attempt. So a full cluster burnt its records at the rate of its refusals.

| Design | Why not |
|---|---|
| Let the checker excuse it | The docs allow the loss, but no user had asked for those misses |
| Do not look after a `Full`, since the head has just looked | Large items reserve before any `Full` |
| **Do not look for a key that has just been made up** | Chosen. It also saves each such put a lookup on every copy. An item in doubt still looks |

On three real nodes with small tables, 2,000 refused items and then a lost machine counted 1,366 partitions as lost, and now count none. That test
went from 32 s to 4 s, on a busy machine.

## A listing is not a miss

A listing may leave out a key that the whole chain has evicted, and a merge may bring that key back. This is still so.
It was looked at twice, and no design was found that is both sound and cheap.

It was shown once on real processes, with the steps of `Restart.OfAnOldCopyDoesNotUndoARemovePrefix` and a `list` in place
of the `remove_prefix`. A evicts a key while the partition is whole. B, which has it, is killed, and C joins. The listing is
empty, and neither A nor C names the key as unsettled. A is lost, B restarts, and a `get` finds the value.

**No node that is up knows the key's name**, so nothing can be settled key by key. Compare a history in which A has not
evicted it. There the listing has the key, and P7 says that the merge must keep it. B is the same in both, and A is lost. So
for the merges to differ, C must have been told before the listing returned. All that A can tell it is which keys it does
have. A sound listing therefore writes down a chain, in proportion to what it lists, or waits for the fill to do so.

With no C it cannot be done at all. On two nodes with one killed, a miss is `Unavailable` and a listing works, which was
also run. Any sound design that learns of the key only after the fault would make that listing `Unavailable` too.

| Design | Why not |
|---|---|
| Ask the old copies too, and settle the keys that only they have with `contains` | An old copy is usually one whose node is down. This would cover only those that are back, so the promise would read the same |
| The chain leaves a tombstone at each eviction during a repair | It does already, once another node has joined. The eviction above came before the fault |
| Each eviction leaves a tombstone until every other copy has evicted the key too | Sound, since A could then name the key. But a whole cluster pays a slot and a message for each eviction, on the path of every put to a full node |
| A mark that covers a page's range of the prefix, except for the hashes of the keys listed | Sound. But a key holds about 120 hashes, and each change of the set needs a new mark. Three small nodes have room for some 24 calls in a repair, after which `list` and `remove_prefix` would both fail. And a mistake in a call that only reads would drop keys |
| The same, with a Bloom filter, or only while there is room | Makes the return rarer, so the promise would read the same |
| The fill sends all its keys before any value, and a listing waits for that | Sound. It needs a new kind of entry in the segment and a new step of repair, and listings still wait after every fault |
| No listing until the partition is whole | Sound, and one line. Listings would fail for the whole of every repair |
| A merge drops the evictable values that are older than a listing | Loses values that no node evicted, and so breaks P7 |

All of these were judged on paper. A listing removes nothing, and the key that returns has the newest acknowledged value. A caller
that needs a key's absence to last can ask `contains`, or call `remove_prefix`.

## A layer of several holders

A merge took one holder of each layer, as a plain restore does. But holders can differ. The restore of the last layer
brings no tombstones, so the new head lacks those that the layer's holders keep. If they then rejoin it, and all go down
together, they are one layer, and a merge may read only the head.

With `--copies 4`, that broke P6 within the budget:

1. Node 1 is down, with a value. Nodes 2 to 5 take its remove, and go down.
2. A new head is restored. Nodes 2 and 3 rejoin it, and all three go down.
3. Nodes 4 and 5 are lost, and so is the head of a still newer chain, which starts a merge.
4. The merge reads the head of step 2, and node 1. The value is back.

A planner test takes these steps, and showed that neither 2 nor 3 was read. The value's return follows from the code, and
was not run. The simulator has at most three copies.

With three or fewer, the count has one holder to spare. Such a layer forms only where no other lies beneath it, and it is
short of `copies`, or the old copies would have gone. So it hides at most `copies - 2` holders of the tombstone. The loss
that starts the merge is of a newer node, which leaves `copies - 2` more. Those sum to `copies` only from four on. This
assumes that no single edit both ends the chain's last fill and makes it a layer. The fix does not.

| Design | Why not |
|---|---|
| Every restore brings tombstones | A table that is full of them could never finish its restore |
| A merge takes every holder of every layer | It would wait for both holders of a layer that was whole, and lose all with either |
| **It does so where some other holder came before one of the layer's** | Chosen. Otherwise each of them has every write that the others have missed |

## How full a table is

A shard's fullness was its record heap's high-water mark, which never falls. So one that had once been full of
keys refused misses in every later repair, and gave up its old copies for a single tombstone.

| Judged by | Old copies given up, in 15,000 seeds | Tombstones shed |
|---|--:|--:|
| The high-water mark | 4,232 | 675 |
| Live records | 578 | 123 |
| **Live records, but the mark for shedding** (`03c2282`; half of 30,000 seeds) | 571 | 585 |

Live records alone failed the simulator, whose 1,500 seeds no longer reached a shed. Shedding early costs no data,
and free records may be too scattered to use, so it keeps the mark. The simulator's heaps grow in one step, which
exaggerates the first row.

## The exact rules in 0.4.0

A machine counts as lost once, however many of its nodes held the partition, and however often it comes back empty.

| When | What happens |
|---|---|
| The last complete copy is down | Its keys are `Unavailable` until [its chain is back](../../docs/failures.md#when-a-chain-stops) |
| The last complete copy is lost | All the other holders are merged, and the newest version of each key wins. Old keys are `Unavailable` until then. A further loss that takes the count to `copies` is [a loss of data](../../docs/failures.md#when-the-newest-copies-are-lost) |
| Nodes that only stood in for others are lost | That counts as no loss for a partition if they had stopped cleanly, and had taken no write, listing or counted read there. So the last nodes to stop in an idle cluster take only their own partitions with them |
| Fresh copies had taken over before that | Once every holder is back, they are merged into one that has the old keys, so that full nodes need not evict. Their keys are `Unavailable` meanwhile |
| A write was in flight when its chain lost a copy | Its key is not served until `copies` nodes have the write, since a merge could otherwise take the key back in time |

An old copy may have a value that the chain has since evicted or removed. So while one exists, the chain keeps a
tombstone for each key that loses its value or misses, and no merge can bring that key back. The head leaves none when it evicts a value that every old copy has had. A first miss is then a write,
and waits as a put does.

A copy is told the end of a `ttl` by its own clock, which the sender reads with a few pings. So a repair adds only the quickest ping's time on its way.

`remove_prefix` cannot ask an old copy for its keys. So it leaves a range tombstone in each partition that has one, and a merge
drops the values that this covers. It does not wait for a repair, only for a merge that is under way. Where the last part of a merge has no room, it removes each key that any holder has. If every copy of the older
keys is down and there is no room for the tombstone, it removes all that it finds and is `Unavailable` at its `timeout`.

These tombstones have room of their own, half as much as the others. A checkpoint replaces them too.
