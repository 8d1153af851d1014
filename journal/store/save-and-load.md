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
