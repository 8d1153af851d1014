# Seeds that could not remove a key

At `c24f6d1`, two of the first 13,000 seeds of `--large-puts` failed, and two of the first 8,000 of `--etcd-losses`.
`--large-puts --seed 10308` kept a `reads` object after its last read. It was not traced, since the gossip of counts was being replaced.

## A merge whose head was full of tombstones

**Seed.** `--large-puts --seed 6325`, with keys of 1 KB.

**Cause.** One node headed three merges in one shard, and had no record left for the tombstones that they brought. It answered `Busy`, which
means that slots are about to come. None were, since no checkpoint runs in a merge. Only a refusal is reported as a lack of room, so the editor never moved a merge.

**Fix.** It answers `Full` unless some tombstones are about to go. The merges then move, and that seed is whole 20 s after its faults.

**Test.** `OneNode.AMergeIsToldThatTheHeadIsFullOfTombstones`.

**Not covered.** With 40 to 80 long keys on three or four nodes, one seed of 600 failed both before and after. One partition had 16 keys, which is more than a shard
holds, so its merge went from node to node. That is the known issue of a merge that fits nowhere, and here removing keys does not help, since each remove leaves a tombstone.

## An operator who gave up

**Seeds.** `--etcd-losses --seed 5129` and `7753`.

**Cause.** One of two nodes was lost together with etcd, and the other restarted, so it rightly waited for `forget`. The simulator sent that to one node at random, once in
each 80 s round of removes, and ignored the answer. The replacement has no map and says `Unavailable`, on which the real command tries another node. A run of bad draws used up the ten minutes.

**Wrong guess.** That the system should take the order on a node with no map. The client's retry makes that needless.

**Fix.** The simulator's operator turns to a node that has a map. Its limit, its draws and its checks are the same.

**Again.** `--etcd-losses --seed 143` failed in the same way on a build from before that fix. Its 3,079 epochs were taken for a planner that flaps, but each map that is put back skips 1,024.

## An operator who counted members in a map that was lost

**Seed.** `--etcd-losses --seed 786` at `6a975f43`. A model traced it.

**Cause.** The simulator's. One of two members was wiped. Epoch 2058 listed one more, and went with etcd before any node saw it. The survivor restarted, so it rightly waited,
and its log named the member to `forget`. The simulator's operator gives that order only to a cluster of two, and counted the members of the lost map.

**Fix.** It counts those of the newest map that a running node holds. Its limit and its checks are the same.

**Test.** `MemberCounts.AMapThatNoNodeHoldsDoesNotCount`, which fails if the last stored map is taken.
