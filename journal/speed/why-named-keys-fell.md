# Why named keys fell

**Named keys cost more than in `3f245ef8` because [every node heads](../cluster/every-node-heads.md). No later change has a cost that these runs can show. One head for each pair gives back the release's CPU time and median wait, but not all of its sustained rate, and placed puts pay for it.** One head [until the first placed value](#one-head-until-the-first-placed-value) spares them, but gained too little, and was reverted. So nothing was changed, and named keys are still slower than in the release.

A model made the runs: `relay` on 60 nodes and 32 AMD EPYC cores, with 30 GiB. Named keys go by TCP. Nothing was wrong, failed or lost in any run that is given.

## The problem

Named keys [sustained 15% less](where-the-time-goes.md#later-with-deposits-and-the-larger-ring) than in the release. Their ratio to memcached had also gone from 0.78 to 0.64 since `52432dbb`, on different VMs, so a later change was suspected too.

## What each change costs

Each row had three new clusters, in rotating order on one VM. Each cluster ran one closed loop (16 writers, 32 readers) and two runs at 70,000 a second (64 writers, 12 readers), for 3 s each. The last three columns give the median and range of those six runs.
The VM grew about a tenth faster from the first turn to the last. Its host kept back 2% to 5% of the CPU time in the release's first turn, and in the second turn with no low-water mark.

| | Closed loop, thousands a second | Its messages for an object | Put p50, ms | Put p99, ms | CPU µs |
|---|---|--:|---|---|---|
| `3f245ef8` | 86, 96, 100 | 5.5 | 4.5 (4.0 to 5.2) | 11.5 (9.6 to 13.3) | 360 (350 to 365) |
| `28c84b8d`, just before every node headed | 90, 97, 97 | 5.5 | 4.4 (4.1 to 4.9) | 11.8 (10.3 to 16.4) | 359 (355 to 370) |
| `52432dbb` | 83, 87, 88 | 6.4 | 5.4 (5.1 to 6.3) | 14.0 (12.3 to 15.9) | 374 (372 to 378) |
| `b89445e7`: single and shared partitions | 81, 82, 88 | 6.4 | 6.0 (5.1 to 6.3) | 15.4 (12.1 to 15.7) | 375 (372 to 377) |
| `39fc4405`: sponsors, 4 MiB rings, the low-water mark, deposits | 84, 83, 89 | 6.4 | 5.8 (4.9 to 6.1) | 15.1 (11.7 to 16.9) | 371 (368 to 374) |
| The same with no low-water mark | 86, 82, 92 | 6.4 | 6.0 (4.8 to 6.7) | 13.8 (11.2 to 18.0) | 373 (366 to 376) |
| `39fc4405`, where one node of a pair heads a sixteenth | 88, 89, 92 | 5.9 | 4.8 (4.3 to 5.0) | 13.0 (9.9 to 15.3) | 363 (359 to 367) |
| **It heads nothing, and both answer reads** | 89, 89, 93 | 5.7 | 4.5 (4.3 to 4.9) | 12.7 (10.6 to 16.1) | 361 (357 to 366) |
| It heads nothing, and only heads answer reads | 88, 87, 93 | 5.7 | 4.2 (3.9 to 4.6) | 11.5 (10.1 to 14.4) | 349 (344 to 352) |

A batch of 64 meets about 39 heads in place of 27, and each sends to its partner. That costs the writers 4 µs of kernel time for an object and the nodes 10, and puts a millisecond on a batch.
The rows from `52432dbb` to the low-water mark overlap in every column, though a cost of a few percent could hide among them.
With one head, the closed loop was still 7% under the release's in the two turns that the host left alone. Its cause was not found.

## One head for each pair, timed as a fix

A writer on the other node's host then puts to the head by TCP, and [deposits](both-copies-from-the-writer.md) the second copy by shared memory. So its small values should still cross once. Both nodes answer reads, or on separate machines half of the links would carry them all.

These are three turns on a second VM, with trials of 2 s and a rate held for 4 s. **The host kept back up to 12% of the CPU time in the first turn,** so only the other two compare well. Rates are in thousands a second.

| | `3f245ef8` | Every node heads | One head |
|---|---|---|---|
| Named keys, sustained | 33, 82, 84 | 37, 57, 49 | 33, 58, 73 |
| Their closed loop | 86, 112, 111 | 92, 100, 106 | 90, 101, 112 |
| Its CPU µs | 291, 257, 262 | 303, 289, 279 | 290, 279, 264 |
| By reference, sustained | | 87, 118, 124 | 100, 110, 109 |
| Its closed loop | | 132, 158, 155 | 130, 157, 148 |
| The same with `reads=` | | 99, 123, 122 | 111, 128, 121 |
| Put p99 at 90,000 a second, ms | | 8.7, 5.5, 5.9 | 9.2, 6.0, 6.7 |
| GB over loopback in that run, reads included | | 24.6, 24.7, 24.3 | 25.2, 25.3, 25.0 |
| The same for 300 values of 4 MiB a second | | 11.8, 11.9, 13.2 | 14.5, 14.4, 15.8 |

So small placed values do cross about as often. Values over 1 MiB are not deposited, and send a fifth more bytes. By reference the sustained rate fell by a tenth in the quiet turns, and that is the main job.

The trial was two edits, which were never committed to the history. They are no product: no test was run, and three copies still share their heads.

```cpp
// control/planner/heads.cc, in ChainOrder's constructor, for the loop over `chain`:
const double minor = 1e-6;  // Or 1.0 / 16.
for (const Copy& copy : chain) {
  const bool is_minor = copy.member == std::ranges::max(chain, {}, &Copy::member).member;
  const double share = able != 2 ? 1.0 / able : is_minor ? minor : 1 - minor;
  members_[copy.member].fair_heads += is_joining(copy) ? 0 : share;
}
// client/reads/lookup.cc, for the last line of merit_of(), so that both nodes answer reads:
return Merit::kSound;
```

## The search is coarse here

A third VM printed each trial of three searches with named keys. With every node a head, the put p99 was 7.6 ms at 47,000 a second and 10.0 at 78,000, and between those it was anything from 8.8 to 18. That search ended at 53,000, and the one with one head at 65,000.
Every miss was of the put p99 alone. So a millisecond more, or one slow moment, moves the result by a fifth or more. The third search ended at 23,000, since the host kept back 3% to 9% during its first trials. Judge a change by the median wait and CPU time at a fixed rate first.

Three things have no known cause:

- The release held 82,000 and 84,000 in the turns where one head held 58,000 and 73,000. Its trials were not printed, so newer code may have more slow moments.
- One cluster had edited its map 69 times by the time it was ready, where two others had one map. It made two more edits during its search, with no fault.
- One run at 23,000 a second had a put p99.9 of 730 ms, with no edit and no time kept back.

## The designs

| Design | Verdict |
|---|---|
| One head for each pair, with deposits | Timed above. It moves the loss to placed puts. Depositing large values too would mend only the bytes |
| The other node heads a sixteenth, for its host's placed puts | Timed for named keys only, and nearly as good as one head. But 8 partitions cover a quarter of the 32 shards, and [such a backlog could not be repaired](../bugs/bug-backlog-on-a-tail.md) |
| **Placed values get partitions of their own** | The only one for a cluster that has both kinds of key. Not built or timed: named keys should get the column of one head, and placed puts keep today's |
| One head until the first placed value | [Built and reverted](#one-head-until-the-first-placed-value) |
| The other node heads just enough to cover the shards | That is 32 of a pair's 136 partitions, so by arithmetic a batch still meets 36 heads |
| A writer sends a pair's share to one node, which passes on what the other heads | Not built. It is a second write path, with a third hop for half of the keys |

How to build the last:

1. Add a range of `kPartitions` after the single partitions, made as those are (`base/single_keys.h`, `add_singles`): no key hashes there, a reserved tag names each, and a map gets them at first use. They keep `copies` copies, so every use of `PartitionMap::ordinary()` and `is_single` needs a look.
2. Give each the holders of the ordinary partition with the same number, so that sets and balance stay as they are.
3. `ChainOrder` shares heads evenly in that range, as now. In the ordinary range a set keeps the order that most of its chains have, as it did before `855371d6`. A restart then hands over no ordinary partition.
4. `Chains`, and with it `put_under`, queues and weights, draws from the new range. `tails_in` and `Merit::kSpared` must count its heads, or a sound node would look like a tail.
5. Stored placed keys stay in their ordinary partitions, so no data moves. The records' format and the protocol's number rise.

It makes the map larger, and a pair then has two units of repair where it had one.

## One head until the first placed value

The commits are "Give a replica set one head until the cluster takes a placed value or an item" and "Hold a queue's first items under a limit until the heading is shared", both reverted. They add about 140 lines besides tests.

The first member of a set heads all of its partitions but one or two for each other member. Clients read last from a node that heads nothing, so with that token both nodes answer reads, and a slow node is still spared, with no new field on the wire.
A node reports its first placed value or item. The editor then sets a flag in the map for good, and shares the heading in one round of handovers. The lead is fixed by the order of members, since a lead that followed the present heads could oscillate among strays.

These are named keys on a quiet VM, in three rotating turns. Each turn had a closed loop and two runs at 70,000 a second. The host kept back 5% to 7% in the two runs that are starred.

| | `3f245ef8` | Every node heads | One head at first |
|---|---|---|---|
| Closed loop, thousands a second | 109, 106, 114 | 97, 95, 104 | 99, 98, 101 |
| Its messages; switches for an object | 5.5; 1.6 | 6.4; 2.1 | 5.8; 2.0 |
| CPU µs at 70,000 | 334, 332, 334, 331, 318, 322 | 349, 345, 348, 344, 337, 340 | 330, 336, 335, 338, 335, 337 |
| Put p50, ms | 3.6, 3.5, 3.6, 3.5, 3.2, 3.3 | 4.8, 4.5, 4.3, 4.2, 3.9, 3.9 | 3.5, 3.5, 4.8\*, 3.7, 3.9, 4.6\* |
| Put p99, ms | 8.7, 10.6, 8.5, 8.6, 11.1, 11.4 | 13.9, 12.3, 11.5, 13.1, 10.2, 11.6 | 12.7, 10.7, 11.7\*, 9.2, 11.1, 12.5\* |

So it gives back over half of the CPU time and about 0.6 ms of the median wait. **The closed loop stays 9% under the release's,** as it did in the earlier trial, so heads are not the whole cause. The rest is in the clients and in switches. That both nodes of a pair answer reads is a guess at why, which the last row of the first table does not bear out.
By reference, a noisy VM gave 216 to 220 µs at 100,000 a second, against 211 to 223 without the change. The searches for a sustained rate there were useless, and none was made on the quiet one.

**The change of heads is not harmless to a queue.** The heads decide which nodes hold a `limit`, and items on other nodes are not counted.

| Draft | What a new cluster did |
|---|---|
| Handovers 256 at a time, for about 3 s | A queue took 1.07 of a large limit, and the case `limit_piles_a_backlog_on_tails_that_is_not_repaired` failed. The first placed run had a put p99 of 12 to 17 ms, against 7 to 11 |
| All in one round | That case passed, and the p99 was 7.1 ms. But a queue that filled 40 MiB in 0.3 s later held 1.5 to 1.7 times that limit |
| A head also holds back admissions until then, for at most 1 s | Limits were exact, and the first put took 150 to 250 ms. But a load asks for no admission, so loaded queues then held 1.98 times their limit |

A load would need the same wait. That made three mechanisms for a gain which ends with a cluster's first `put_under` or queue, so it was not kept. The simulator could hardly judge it either: with 8 partitions, a token is about an even share.

## Wrong guesses

"A change of heads is safe at any time, since every restart has one." It loses nothing, but at a cluster's first use a queue's users see it.

"The ratio to memcached fell from 0.78 to 0.64, so a change after `52432dbb` cost something." Side by side, that commit and `39fc4405` cost the same. The two ratios came from searches on different VMs.
