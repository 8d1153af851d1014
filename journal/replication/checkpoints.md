# Checkpoints

## The problem

While a copy is out of its chain, the chain records what has gone: a tombstone for each key that loses its value or misses, and
a mark for each removed prefix. Those have no limit, and their room has. There were two ways out, and each gave up part of P7.

| When | What was done | What it cost |
|---|---|---|
| Misses or marks filled their share | [Stop recording](old-copies.md#when-the-records-run-out), and let a merge keep only plain `keep` values | 12% of all objects, in the run below |
| Other tombstones filled theirs | Give up the old copies | Any loss until the repair ended. `relay` on small nodes got there within 10 s of a crash |

The simulator excused the first. The second was an assumption of P7, and was the wider gap of the two.

## What any design needs

A has the partition, B is down with an old copy of n values, and C has joined. A may have evicted any subset of them, and clients
may then miss just those. If A is lost, the merge must drop that subset and keep the rest. B is the same in all 2^n cases, so C must
hold n bits. No constant amount of room will do, but room in proportion to the objects will: it takes no more to say what is left.

Where every complete copy is down, nobody knows what is left, and each removed prefix may be new information. So marks cannot
go, and there they can run out.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Send a joiner every key before any value, in place of misses and marks | A slot and a key for each object, at every restart, though most need none. Misses would wait seconds for 15 million keys, or else be recorded meanwhile as they are now. A merge would have to know which holders had finished, and when |
| The same with hashes and versions, in pages that a miss asks for | Replaces recorded misses. But the first `remove_prefix` of each term would read every key. And above a layer the head does not know what is left, so both kinds of record would stay for that |
| List only versions, at 8 bytes | A failed head may have overwritten the listed value with a put that nobody acknowledged. A merge would drop that put, and have neither |
| List only keys | Each copy would have to keep its tombstones for listed keys, and a full joiner evicts most of them |
| Widen marks until they coincide | Does nothing for misses or removes |
| **Keep the records as a log, and replace them by a checkpoint when they grow** (e022951) | Chosen. A short repair pays nothing, and the map does not know of it |

A page lists up to 64 keys' hashes and versions for a range of positions. It is the tombstone of a key that is too long for a client,
so restarts, restores and sweeps needed no change, and older segments have none. It goes down the chain as a miss does, and a merge
treats it as it does a mark.

**This is not the simpler design that was hoped for.** It removed two fields of the map, a report, the misses' share and the merge
of kept values alone. But the product grew by about 430 lines. Every exact design above keeps misses and marks for some case.

What it needed:

- **A value in doubt stops its page** until it has been sent on. It may be on the head alone, and would void the acknowledged value
  before it. Listing it with no version fails too: the page would then replace an earlier one that voided more.
- **The head applies a page last**, and keeps the tombstone of a value that the page lists. So "no entry here, and a page of this term"
  means that the miss lasts, and most misses need no record after one checkpoint.
- **Only a page of the present term replaces anything.** A later chain may lack the pages before it.
- **A returned joiner drops what a page rules out.** It may be revived alone, with nothing to merge.
- **Old copies are given up only when no page has come for 3 s**, or a write finds no slot. By count alone, one large `remove_prefix`
  could outrun the checkpoint that it had started.

A dead key survives if its 64-bit hash equals one of the 64 in its page. A merge may also drop a value that the head had evicted and a
third copy had not, as a joiner's concession already does.

## Figures

All are from one machine, shared with other work, with nodes of 256 MiB. "Before" is 2f4e674. Nothing was run at 400 GB, where the pages
for one lost node's 15 million objects should take 260 MB on the heads, and as much on the stand-ins.

Three nodes held a million objects, a third each plain, `keep` and `reads`, and one was killed. Then came a `remove_prefix` of a quarter of
them, a million misses, 200 more prefixes, and some overwrites and removes. A second node was wiped, the first restarted, and every key read.

| Three runs each | Before | After |
|---|--:|--:|
| Objects lost | 123,399 to 123,929 | 0 |
| Wrong or returned values | 0 | 0 |
| A million misses | 10.1 to about 11 s | 1.4 to 2.4 s |
| 200 prefixes | 0.2 to 0.4 s | 4.3 to 4.5 s |

The misses owe their gain to [a fix in the client](#what-the-work-found). Prefixes are slower, at 22 ms each, since each now leaves its 2,730 marks where it had stopped leaving any.

Four nodes ran `relay --reads=true` at 60,000 puts of 1 KiB a second, by TCP. One was killed with about 10 s to go.

| Three runs each | Before | After |
|---|--:|--:|
| Partitions whose old copies were given up, of 2,048 | 753 to 1,470 | 0 |
| Metadata on a node at the end | 62 to 65 MiB | 43 to 44 MiB |
| Puts a second | 49,800 to 60,100 | 59,400 to 59,900 |
| Cores in the three nodes | 3.5 to 5.0 | 4.1 to 5.3 |

The worst run before met a burst of other load. The cores include polling, and differ more between runs than between designs.

**When to take one.** At first it was at a quarter of the tombstones' room, which follows memory. With 2.4 million objects of 100 B on a
node, that read 36 entries for each tombstone, and the median put waited 11 ms. At a quarter of the objects (485a460) it waited 2.3 ms,
against 1.1 ms before, when 2,026 partitions were given up. Each of those was run once.

## An `if_absent` that a failed head may have staged

That head may have evicted the key and taken the put. If its successor says "exists" and is then lost, a merge would bring a put that was
refused. So the answer used to wait for the old copy to be checked or replaced, which can take over a minute.

| Design | Why not |
|---|---|
| Write the value again in the new term | One put would have two versions |
| Ask the whole chain before staging | A round trip more for every queue item |
| A merge drops each unconfirmed `if_absent` value | The last copy may have served it |
| Void every version between the head's and the new term | A plain overwrite that was never acknowledged has cost its copy the acknowledged value |
| **A slot notes that it was put with `if_absent`, and a page of one key voids only those** | Chosen. That copy had lost the value already |

The retry costs one more trip down the chain. The simulator holds it to the limits of any put: 1 s after a kill, and 2 s after silence.
That check at first reached the new code once in 300 seeds, since a killed node resets its connections and so the put was never sent. With
a node that freezes, it does 108 times in 400.

## What the work found

- **A fill could end before a remove that it reflected** (9e699ea). The head removed a key, its scan then passed over it, and the joiner was
  promoted and left alone before the remove arrived. The retry was told that there had been no such key, so a queue's item was done with no
  taker being told. It was 1 of 3,000 seeds of `--queues`, and has nothing to do with checkpoints: new settings only drew other schedules.
- **A batch of misses slowed itself down** (f30817d). Checkpoints were blamed for 27,000 misses a second. But the old code was as slow while it
  still recorded them: a window with no hit never counted as progress, so the client's pauses grew to 80 ms, and the call could time out.
- The simulator judged a `remove_prefix` loosely if its term ended as it was answered, only because it had forgotten that term's chain. It now
  remembers each, and the strict check has found nothing.

In 1,500 ordinary seeds, a page or mark came after a value that it covered once. `--merges` has long repairs that lose a machine, and does so 111
times. The simulator's pages hold two keys, and two seeds in three take checkpoints far sooner than a node would. At 92e7517,
8,000 ordinary seeds passed, with 7,500 of merges, 4,000 of large puts and 8,000 of queues.

## What is left

A listing [is still not a miss](old-copies.md#a-listing-is-not-a-miss). It could now wait for a checkpoint, but would then cost all of a partition's
keys in each term, and fail on a short chain.

With no room for a page, or for a kept value in doubt, misses wait once their room is gone, and other tombstones still cost the old copies.

## The exact rules in 0.4.0

Once a shard's tombstones reach a quarter of its objects, or of their room, the head takes a checkpoint. It tells the other copies
which values it still has, in 16 bytes each, and they drop the tombstones. A merge then drops any older value that is not listed.
Most misses need no tombstone after that. So a repair may last for any number of misses, removes and removed prefixes.

A head that failed may have evicted a key and staged an `if_absent` put of it. So before the new head tells the retry that the key
exists, it takes a checkpoint of that one key.

A node has room for one tombstone for each KiB of `--memory` (131,072 at least) or for each object, and fewer if its object table is
nearly full. Each shard is judged on its own, and keeps 1/60 of its slots and up to 128 more, with their records, for checkpoints. No tombstone is ever dropped
to make room for a write. There can be no checkpoint while every complete copy is down, or while a joiner has no room for a kept value
that was in flight at the failure.

| If | What happens |
|---|---|
| Tombstones take half of the room | A first miss waits for a checkpoint |
| The object table is full, and a checkpoint would free slots | A put of a new key waits for it |
| They take one and a half times the room, and no checkpoint is coming | New keys of that partition are refused as `Full` |
| Every complete copy stays down, and they take three quarters of a shard's slots | The same, so that other partitions keep their room |

A listing waits for one checkpoint of each partition that has an old copy, so no merge brings back a key that it left out. It does not time out while they get on. Where fewer
than `copies` nodes are up to hold one, the listing is partial.
