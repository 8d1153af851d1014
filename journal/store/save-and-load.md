# A job is saved from a snapshot that the heads keep

## The problem

A preempted job could not take its queues, buffers and weights to another cluster. Copying with `scan`, `get` and `put` consumed `reads` objects and dropped each `ttl`.
Beside running workers, 10 of 50 copies lacked samples: an item moved from a partition that was yet to be listed to one that had been.

## Getting one instant

Only the last option was built. The figures for the others are from the calls that they would use.

| Option | Outcome |
|---|---|
| List again until nothing is new | It need never end, and an item can dodge any number of passes |
| Hold the prefix's writes for the whole save | The job stops for as long as the disk takes |
| Hold them while the client lists and leases everything | That took 0.89 s for 200,000 keys from Python, so about two million would use up writers' `timeout`. And a get of a `reads=1` object took 1.01 s beside another client's lease, which would be so for the whole save |
| Hold them for two round trips, note each partition's last version, and keep what changes afterwards | Chosen. The slowest put during a save took 8 ms with 256 keys, and 20 ms with 524,000 |

A held write is refused with `Busy`, in the one place where a handover refuses it. Parking it would spare the retry, but the queue decides on a receipt by what it has just seen under the lock,
so two parked `done`s could both have succeeded.

Evicted objects are not kept. If they were, an eviction would free nothing, and one put would evict all of the prefix.

Only heads keep the snapshot, so a head's failure starts the save again. Cutting every copy would avoid that, for a third round trip under the hold and twice the kept memory. It was not built.

## Writing the file

2 GiB in blocks of 8 MiB, from four threads, on a virtual disk that other work shared. GB/s, in two runs:

| Way | | |
|---|--:|--:|
| `pwrite`, and one `fsync` | 0.31 | 0.71 |
| Start the write-back of each block | 1.75 | 2.83 |
| Wait for it too, and drop the pages (chosen) | 2.72 | 2.56 |
| `O_DIRECT` | 1.79 | 1.60 |
| `O_DIRECT`, into a file of its final size | 2.04 | 2.21 |

The chosen way needs no alignment, works on any file system, and leaves the page cache to the node beside it. One file was fast enough, and one rename then replaces a save.

`bench/python/save_rate.py` saves 2 GiB by TCP from three nodes, which share three cores of an AMD EPYC with the client. It checks every loaded value.
The disk's rate is with `O_DIRECT`, in the same run. A load reads the file twice, first from a cold cache, and stores two copies. GB/s:

| Mean value | Save | Disk, writing | Load | Disk, reading | Save, on a busy machine | Load, on a busy machine |
|---|--:|--:|--:|--:|--:|--:|
| 4 KiB | 1.26 | 1.74 | 0.61 | 2.00 | 0.54 to 0.71 | 0.24 to 0.26 |
| 256 KiB | 1.81 | 1.65 | 1.29 | 1.87 | 0.38 to 1.18 | 0.67 to 0.70 |
| 8 MiB | 2.44 | 1.84 | 1.44 | 2.02 | 1.09 to 1.20 | 0.72 to 0.86 |

The first four columns are one run. The last two are three later runs of a later commit, with a load average of 60 to 100 on 32 cores, and compilers seen on the same three.
The disk then wrote 1.4 to 2.0 GB/s, and the slowest put took 53 ms. So the aim of 80% of the disk's rate was met only in the first run, and not for 4 KiB.

## What a plain copy gets wrong

| Trap | What a load does |
|---|---|
| A verdict has its manifest's version. Copied to a cluster that numbers lower, it outranked every later set, and the old weights were still there after three more publishes | It writes verdicts anew, from the loaded manifest's version |
| An item's key names the partition that its writer chose, and the same cluster may have a receipt under it | Items get new keys, in partitions that have room |
| An item may have standbys, and a done item's parts stay for a moment | The snapshot has the receipts, which say which count |

## Mistakes

- The first build never expired an abandoned snapshot. The test of a killed saver showed it.
- Loads were thought to keep a queue's exact order, and 16 of 300 did not, though the file did. The cause was the fence of the load's own `remove_prefix`: it turned back the first puts of a batch,
  and the rest passed once their connection had heard a later tick. Pings beforehand ("Try pings to keep a load's own removal from reordering its items") left 2 and 7 of 300, probably because connections are pooled, and were reverted.
  A load's batch now has one floor for each head. Between two lone nodes, loads out of order fell from 13 of 200 (100-byte items), 53 of 100 (4 KiB) and 13 of 20 (1.5 MiB among tiny ones) to none.
  Other writes keep the latest floor, since an older one makes a retry likelier to end in `TooOld`.
- A load at first always replaced its prefix, so a wrong folder or cluster removed a running job without a word. It now refuses, unless it is asked to.
  Merging was not chosen, since it would repeat queues' items. Likewise, a save of a mistyped prefix replaced the folder's good save with an empty one.
- Three loads at once, as from three ranks, all found the prefix empty, and 1,500 items became 4,500. One key, put with `if_absent`, now decides between them.
- A node on its own was guessed to number higher than a new cluster. It is the other way round, and the first test of the verdicts would have passed without the fix. It now asserts the order.

## The rules in full

These are the details as of 0.4.0. [The manual](../../docs/guides/save.md) has what a user needs of them.

### During a save

| When | What happens |
|---|---|
| The save begins | The prefix's writes and takes wait for two round trips, and for each node to pass once over its keys in memory. A queue's put may go to another node instead, but under a `limit` only after 200 ms. A slow put that is under way holds up only the save and its own key. If the saver or a node fails just then, they wait for up to 2 s |
| The job removes or overwrites something that is not yet saved | Its memory counts as leased until it is saved, or for 10 s after the saver has died. Puts on full nodes wait for that |
| Partitions are changing heads | The save goes on. Writes to those partitions wait for a few more round trips |
| A node that heads some of the prefix fails | The save begins again at a new instant, up to five times |
| Some partition has no complete copy up | `Unavailable`, unless it is in a merge that has no room and has no key of the prefix |
| The nodes lose every copy of some keys, and the save would have to begin again | `Unavailable` |
| 64 saves are under way, and 4 of them are this job's. Prefixes of no job have 64 of their own | Another save waits for its `timeout`, and then raises `Unavailable` |

A load leaves out the records by which a publisher's ranks meet.

### The steps of a load

1. If any copy of the prefix holds anything, it raises `InvalidArgument`, unless it is to `replace` that. Each node says what room it would have once the prefix is empty, in its memory, its table and the job's share.
   If the save does not fit there, it raises `Full`.
2. It reads the whole file and checks it. A save that is damaged, unfinished or of a later format raises `InvalidArgument`.
3. It locks the prefix, and repeats the first step. If another load of an overlapping prefix is under way, or a removal of this one, it raises `InvalidArgument`. The lock of one that has died is waited for, which takes up to 5 s.
   If the load needs room that readers or a save still hold, it waits for as long as a dead reader's lease lasts, and then raises `Full`.
   Every node then promises the load its room. Another put that would keep some of it waits or is `Full`, until the load ends or its loader has been silent for 5 s.
4. With `replace`, it removes all that is under the prefix. Then it stores the save. Each `ttl` runs again from the start of this step. Weights appear last, with a new version.

Only the last step changes anything. It goes on through failovers and restarts, and waits 90 s longer than its `timeout` for a node or for room. It fails if the nodes lose every copy of some keys, if those that are left have no room, or if someone removes the prefix.
If it fails or is interrupted, the prefix is partly loaded, and what `replace` removed is gone: load again, with `replace`.
Until then the prefix has the key `~loading`, so no save takes it for whole. A prefix of over 1,016 bytes has no such key, nor has one whose table has no slot for it, and in one that the save fills exactly, the key gives its room to the last objects.
Wherever a load is without that key, it stores a marker instead.

If a loader or a `remove_prefix` is held up for over 5 s and a load takes its lock, it fails. The nodes refuse its writes, also those that were on their way. A removal of a load's prefix ends that load in the same way, and a load ends the removals of parts of its prefix that are under way when it begins.

Without `replace`, a key or an item that someone puts during the last step stays as they put it. Let no one publish weights until the load has ended.

An evictable key needs room on its head, without evicting another job's objects. It gets its other copies where they fit.
So a job that has filled its limit with such keys can load its own save, though its copies had each evicted different ones.

A node on its own gets a queue back in the save's order, unless it must evict for it. A cluster's queue is roughly oldest first, as ever.
Ages rest on disk. A queue goes to the nodes that share its `limit`. Nodes learn that from its writers or from a load, and keep it with its items. One with no known limit that only some of the nodes headed then goes to as many again.

## A rollback whose node fails

A rollback removes the old contents first, and fails if a node then stays away and the rest have no room for two copies. These options were judged by reading, and none was built.

| Option | Why not |
|---|---|
| Store the save beside the old contents, and then switch | It needs room for both, which near-full nodes never have |
| Refuse a load that would not fit with one node fewer | It refuses most rollbacks on such nodes, for a fault that seldom comes |
| Overwrite each key in place | A failed load would leave old and saved values mixed, and all readable. That is worse than missing keys |
| Store one copy while the node is away | The load would return with less than it promises |

No order of writes makes room for the second copies. The save stays intact, so the load can be repeated once the node is back.
