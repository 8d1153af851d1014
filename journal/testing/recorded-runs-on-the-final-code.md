# Recorded runs on the final code

A model that wrote none of Leasehold or its recorder ran the four commands of `make record` once each, on commit `548a9009` at -O3. It changed neither.
They ran side by side on a machine of 32 cores, each on eight of its own, with nothing heavy beside them.

**No run passed.** None had wrong bytes, a revived key, a reader too many or an uncounted loss. The cluster became whole after every fault.
Of the 71 violations, 65 are late or failed calls. Six are plain values of a job that were evicted out of turn, which the recorder marks `WRONG`.

## The runs

Each is `--faults all` with a new seed. An operation is one key of one call. The faults are listed by `--help`, and two of them, `wipe-two` and `recover-empty`, can lose every copy of some partitions on purpose.

| Seed | Options | Faults | Operations | Violations | Planted lies caught |
|---|---|--:|--:|--:|--:|
| 561626 | | 52 | 3,176,740 | 3 | 124 of 124 |
| 769551 | `--nodes 6 --racks 3` | 56 | 3,772,974 | 2 | 124 of 124 |
| 828306 | `--one-copy` | 52 | 3,510,170 | 38 | 126 of 126 |
| 913871 | `--one-copy --rejoin-wait 75s` | 52 | 3,455,637 | 28 | 126 of 126 |

## Each violation

Each kind has a line in the [known issues](../../docs/known-issues.md).

| Id | Seed, and count | Seen | Cause |
|---|---|---|---|
| J3 | 828306: 6 | A job under its limit had plain values evicted, in `moves` | [Inferred](#a-jobs-values-went-before-one-of-no-job) |
| C4 C7 L6 | 561626: 1 | A `remove_prefix` failed after 10 s on a healthy node | [Reproduced](#a-node-forgot-a-removals-lock) |
| Q2 Q7 Q8, Q6 | 828306: 27, 913871: 26 | After `split-three`, takes were empty or passed over older items | [Inferred](#items-were-withheld-after-a-split) |
| C4 | 561626: 1, 769551: 1, 828306: 2, 913871: 1 | A get took 0.12 to 0.30 s, where 0.1 is promised. Each began 1.8 to 3.1 s after a kill | The cores were 86 to 93% busy. Four came after the 2 s of `--rejoin-wait`, when repair begins. The slowest was in the run that waits 75 s, so repair is not the whole cause |
| C4 | 913871: 1 | A put took 1.05 s across a kill, where 1 is promised | The same kill as that get. A put had taken 0.39 s just before it, with no fault. Not traced further |
| C4 C7 L6 | 769551: 1, 828306: 2 | In `hog-and-kill`, a queue's put was `Unavailable` after 0.2 to 0.8 s | Its first attempt was in doubt, and its retry found no room, so it could not say `Full`. The guarantees assume room here, and the checker does not |
| A1 | 561626: 1 | A take with no `wait` returned empty after 12.2 s, with a `timeout` of 10 | Its client was behind the link of `slow-link`. It returned 4.2 s after that was mended. Not traced further |
| Q2 Q7 Q8 | 828306: 1 | With no fault, a take that waited 0.3 s was empty, though an item had been put 0.6 s before it. Another took the item 1 s after its put | The clients had started 3 s before, and several recorded stalls. Not traced further |

The first fault, `kill`, comes 4 s after the clients start, and the cores were 93% busy in three of the runs. Those three kills had the three slowest gets, and the slow put.

### A job's values went before one of no job

A node with as little as 96 KB of room, and four publishes of weights in flight, evicted 23 small values of a job in one pass. A plain value of no job, of 200 KiB, stayed there for 0.17 s more.
The checker marked six of the 23. The node was the head of four, and all had named keys, so this is not the known bug of placed values.
Their other copies were evicted 2 to 5 s later, which it allowed. No call asked for those six in the 10 s after the pass.

The other copy of the value that stayed logged its eviction both before and after that pass, as a copy does when it is offered a value again. So that value was probably pinned for sending. Pins are not logged.
[The fix for pinned victims](../bugs/bug-job-evicted-while-a-victim-is-sent.md) lets a put wait only if they would make all of its room, and some puts never wait. The guarantee has no such exception.

### A node forgot a removal's lock

The error was "the node has not heard of the write's lock". It came in `lagging`, but the slow link had been mended 6 s before, and no chain changed for the call's first 8 s.
Another client's removal of the same prefix finished 0.15 s into the call.

1. A finished removal expires the other locks on its prefix, in `PrefixLocks::note_whole`.
2. A node remembers 1,024 locks, or 128 for a job, and keeps those of loads longest. Once loads fill the list, `make_room` soon forgets an expired lock of a removal that is still running.
3. The node then refuses that removal's writes as busy. The client repeats them until its `timeout`, and does not tell it of the lock again.

The node's list is not in the record, but the error can be had on one node with no fault. One client repeats puts and `remove_prefix`, and is paused for a moment. Meanwhile another removes that prefix, and loads a different one six times.
After 1,100 earlier loads, 7 of 133 such rounds failed. With none, and 900 in all, none of 150 did. Without the pauses and the loads between them, none of 25,799 removals failed.

The first guess was that a move had given a key a head that was never told. The recorded maps ruled that out.

### Items were withheld after a split

`split-three` cuts three of five nodes from the rest for 12 s. The 53 marks name at least ten items, and all ten were delivered in the end. They came 7.0 to 7.4 s after the last change of their chain was seen, where the checker allows the lease's 3.5 s. Eight had never been taken before.

A new head that lacks an earlier holder's word keeps its partition closed for a lease's time and 4.95 s more, in `Succession::gain`. For nine of the ten, that matches the time since the nodes came back.
The tenth was put after the cluster was whole again, and waited 8.7 s. 
Another model then logged it. After the split the nodes return a fraction of a second apart, so a merging partition's new head can be replaced before the holders' words arrive, and `Succession::lose` passes on its whole wait. The queue's guide allows that wait, and the checker does not. Neither was changed.
We suspected the newest commits, since earlier runs had no such mark. But side by side, a head was replaced in that state in 2 of 10 splits both on this code and at `46ef284a`. In turn, it was 3 of 6 and 0 of 6, so a change in frequency is not ruled out.

One of those runs had a `WRONG` mark of Q2, for two live takers. The first was cut off from the item's head, its lease had ended 0.8 s before, and its `done` failed. The guide allows that, and the checker excuses only takers on the cut hosts.

## Promises that these runs do not check

This compares the README and [the guarantees](../../docs/guarantees.md) with the checker's code. [Other tests](../../tests/README.md) cover some of them.

| Promise | What is missing |
|---|---|
| P2's 5 ms, and that P3 frees memory on time | Only `--light` tries them, and `make record` does not run it. It sees that a lease fails after its TTL, and that nothing is leased at rest |
| P1 and P3 with damaged or repeated releases, or clocks that drift or step forward | Clocks only step back, and no release is tampered with |
| P7 with three copies, with no segments, or with segments on a disk | Every run has two copies, in `/dev/shm` |
| Damaged memory, a restored etcd, a cluster founded anew, `recover` to older copies, upgrades | There are no such faults |
| The 7 s for a node that goes silent with its sponsors, the 3.5 s for a slow node, and other partitions' p99 | There is no rule. Failover is timed on the probe's keys, in seven kinds of fault, and in none of a rack |
| A returning node is sent only what it missed. A stalled writer's late commit is refused | Clients' answers do not show it |
| A queue's 20 ms, that no taker starves, the `limit` for parts, and the 10 minutes of a name | There is no rule, or the run is too short |
| That `idle_ttl` spares a job in use | Only `--idle-ttl` tries it |
| That a job's secret cannot put or list outside its prefix, change the cluster, or act as a node | It tries only `get`, `contains` and `remove` |
| That an empty prefix or an unreadable save stops a replacement, and that a load refuses a damaged or oversized save | The load has no such calls |
| Bad input, TLS, GPUs, TransferQueue, and the README's figures and scale | The runs have five or six nodes of 96 MiB |

Some checks are looser than their promise:

- Leases last 3 s, where the default is 30. Only one run has the default `--rejoin-wait`.
- Three open bugs are excused: an extra reader after a count has waited 10 s, an event loop that a count holds, and a later copy that evicts placed values. A pass would not show that they are gone.
- A counted loss excuses every claim of an owner whose turn it overlaps, whichever partitions were lost.
- A queue's order and empty takes are not judged during a node's fault, or for 3.5 s after it.
- Only single small calls are held to their `timeout`. Time in which the caller did not run is deducted.
