# The chaos run and its checker

The promise list (`docs/guarantees.md`) and the checker (`tests/chaos/`) were written from the
design, the public headers and the manual, before a node existed and without reading its code.

## Bugs found

None returned wrong bytes. Three were wrong answers about whether a key exists.

| | Bug | How it showed | Fix |
|---|---|---|---|
| 1 | A plain object with a `ttl` was hidden on time, but its memory was freed only by eviction. | First run. At the end, everything is removed and each node must hold nothing; one held 940 bytes. The only put of that size had a `ttl`. | 7cf3809 |
| 2 | A `remove` that was retried across a change of term said that the key had existed, when it had not. | 4 times in the first 60 faults: a dozen misses, no put, then `remove` gave true. Also two overlapping removes of one value, both true. | ecfbe6e |
| 3 | While both copies of a partition were down, `remove` said that a key did not exist, when it did. | A miss with no eviction in any log, under `pair`. A kept key under `kill-two` then ruled out a missing log line. | ecfbe6e |
| 4 | A key that had been a miss came back. The in-sync copy had evicted it, and a joining or leaving copy still had it. | Once in 24 faults, in a rolling restart on 32 MiB nodes. After the `fading` role was added to watch keys as they are evicted, 4 times in 10 faults. | 6c2bf4c |
| 5 | An object with `reads=3` was read a fourth time, 1.2 s after its third verified read, with no fault in force. | Once in 17.6 million operations (seed 32 below). The map was changing fast after a healed partition, so the guess is that a release is dropped when a partition's head is handed over. The cause that could be reproduced was another: the node had left the partition between the grant and the release, and counted nothing for a copy that it had erased. | b07303e |
| 6 | A `put(wait=)` said `Full` up to 0.4 s early when its node's clock stepped forward. The node timed the wait, and the client believed it. | 50 times in three runs on nodes of 20 to 26 MiB, each time at a step. At 96 MiB and more, no put in the runs of 9340d45 was refused at all. | 88066a8 |
| 7 | An object with `reads=2` was served for 1.01 s after its second read, where the checker allows 1 s. The count was late and not lost: all writes to the key stalled as long, and the first one through found it consumed. | Once in 23 million operations (seed 32 at 9340d45), 1.7 s after a cut was undone. The guess is a link between nodes that was still in TCP's backoff. | [late-and-lost.md](../replication/late-and-lost.md) |
| 8 | An outage of all of etcd can stop service until it ends: puts to some partitions, or every call. | In the reports' times only, since the checker excuses errors then. Puts stalled under seeds 51 and 62, and reads too under seed 55 at 6250671. By the code, only an edit ends a handover of heads, which would explain the puts. | [late-and-lost.md](../replication/late-and-lost.md) |

The same end-of-run check also tripped over mirrors of removed shards. Those stay until they are
evicted, by design, but the statistics could not tell them from a leak. Nodes now report
`mirror_objects` and `mirror_bytes`, and the check subtracts exactly those.

Bug 4 is the lesson. Six million operations over all 30 kinds of fault missed it, because hot keys are
never evicted, cold keys are rarely read, and a rollout is not read again after a miss. A checker sees
only what the load asks. Each state change needs a role that polls across it.

## Runs

All were on one 32-core machine, with a network namespace for each host, and with a load average of
35 to 160 from other work. So the times are pessimistic and noisy. `scale.md` has the run on
separate machines.

| Commit | Options of `run` | Seconds | Operations | Faults | Violations |
|---|---|---|---|---|---|
| 5b14872 | `--nodes 4`, seeds 11 and 12 | 594 | 5.9 million | 60 | 7: bugs 2 and 3, and memory left at the end |
| 703dc34 | `--nodes 6 --seed 32 --rounds 3 --clients 7 --rate 5000 --mib 128 --gap 3.5` | 991 | 17.6 million | 90 | 1: bug 5 |
| 3e789a9 | `--nodes 4 --seed 41 --mib 32 --gap 0.5`, 13 kinds twice | 155 | 1.3 million | 26 | 0 |
| be4a536 | `--seed 42 --gap 1.5 --mib 48` (1 node, then 4) | 312 | 3.5 million | 39 | 0 |
| 9340d45 | Seed 32 as above | 919 | 23.0 million | 90 | 1: bug 7 |
| 9340d45 | `--nodes 5 --copies 3 --seed 51` | 297 | 3.4 million | 30 | 0 |
| 9340d45 | `--seed 52` | 377 | 4.5 million | 39 | 0 |
| 9340d45 | `--nodes 4 --seed 53 --mib 20 --gap 1 --rounds 2 --faults clock-step,kill,pause,etcd-all,restart-all,drain-and-join,cut-out` | 119 | 1.1 million | 14 | 18: bug 6 |
| 9340d45 | `--seed 54 --mib 22 --gap 1` | 366 | 2.7 million | 39 | 14: bug 6 |
| 9340d45 | `--nodes 5 --copies 3 --seed 55 --mib 26 --gap 1` | 271 | 2.3 million | 30 | 18: bug 6 |
| 6574294, with the fix for 6 | `--nodes 1 --seed 54 --mib 22 --gap 1 --faults clock-step --rounds 6` | 47 | 0.6 million | 6 | 2: the harness, see "Wrong guesses" |
| The same, and 26dbf04 | The same | 71 | 0.7 million | 6 | 0 |
| 6250671 | Seed 32 as above, with `--rounds 2` | 622 | 16.5 million | 60 | 0 |
| 6250671 | `--nodes 5 --copies 3 --seed 61 --rounds 2 --gap 2` | 534 | 6.5 million | 60 | 0 |
| 6250671 | `--seed 62` | 386 | 4.7 million | 39 | 0 |
| 6250671 | Seed 53 as above, twice side by side | 241 | 2.1 million | 28 | 0 |
| 6250671 | Seed 55 as above | 300 | 2.2 million | 30 | 0 |

The runs from 9340d45 on were made by a second model, which wrote none of the product. Bug 7 came at
fault 82 of 90, so the shorter run at 6250671 says nothing about it.

The longest wait of any probe in the run of seed 32 at 703dc34, over each kind's three faults:

| Fault | Reads | Puts | Target |
|---|---|---|---|
| `kill`, `wipe`, `lose-and-join` | 9 to 48 ms | 3.0 to 3.8 s | 100 ms and 4 s |
| `kill-editor` | 33 to 101 ms | 3.3 to 3.6 s | The same |
| `pause`, `pause-editor`, `isolate` | 1.0 s | 3.1 to 3.5 s | 5 s |
| `cut-peers` | 22 to 34 ms | 4.2 to 4.3 s | 5 s |
| `cut-clients` | 1.0 s | 6.7 s: until the cut ended and the client noticed | None. The cluster sees no fault |
| `etcd-one`, `etcd-pause` | 6 to 32 ms | 9 to 57 ms | No request lost |
| `etcd-all` | 6 ms, 13 ms and 4.1 s | 9 ms, 17 ms and 4.1 s | Not understood: one outage of three stopped service |

Unaffected probes had a p99 of 3 to 29 ms during those faults, against 20 ms with no fault.

## After 0.1.0

A third model, which wrote none of the product, added what the release's test could not reach.

| Promise | Added | How we know that it is reached |
|---|---|---|
| A restart and then a lost machine lose nothing | `restart-and-lose`, `return-and-lose` | 0.1.0 fails the first with 690 violations in 4 faults (seed 103) |
| Catching up by difference brings nothing back | `late-bounce`, `return-and-lose`, `--repair-rate` | Not shown: no bug was planted |
| A cluster stored by 0.1.0 opens whole | `--upgrade-from`, run with the 0.1.0 Python package | Nodes were stopped together in 3 runs, and one by one in 5 |
| Sweeps take nothing that is kept or leased | `--mib 1024` now has time to fill | A temporary log line counted 94 sweeps on one node, and 115 on four (seeds 107, 113). That is few |
| Runs of grants and releases of one key | The role `crowd` | It sends such batches; the node's side was not counted |
| Mirrors fed by mirrors | The role `weights` | A temporary log line counted 7 feeders assigned in 40 s on 6 nodes (seed 108) |

All ran on 8 cores that other work shared, up to three at a time. "New" is the three new faults.

| Commit | Runs | Operations | Faults | Violations |
|---|---|---|---|---|
| f080870 | Seeds 101, 102, 104 to 108 and 111 to 118: mostly new faults and upgrades, on 1 to 6 nodes | 8.3 million | 114 | 1: the harness, see below |
| f0c41e4 | Seed 121: every fault, 4 nodes of 22 MiB. Seed 122: new, `kill-two` and `pair`, 6 nodes, 3 copies | 3.7 million | 53 | 0 |
| e90167d | Seed 32 as above, with the release's 30 faults and its load | 16.5 million | 90 | 0 |
| e90167d | Every fault: seed 131 (5 nodes, 3 copies), 134 (4 nodes of 24 MiB) and 138 (1 node, then 4) | 6.2 million | 108 | 0 |
| e90167d | `--mib 1024`: seed 132 (4 nodes; new, `wipe`, `client-crash`) and 133 (1 node) | 7.1 million | 14 | 0 |
| e90167d | New faults and some others, with repair at 2 or 4 MiB/s: seed 135 (7 nodes), 136 (4) and 137 (6, 3 copies) | 3.6 million | 57 | 0 |
| e90167d | Upgrades from 9552bd5: seed 201 (4 nodes) and 208 (5, 3 copies) | 0.3 million | 6 | 0 |

- **The first `restart-and-lose` passed on 0.1.0.** It lost the machine after a random wait, mostly before
  the restarted nodes had been admitted and had erased anything. Four times in five it now waits until they
  serve. Seeds 101, 102 and 104 to 106 ran the weaker form. Run each new fault on the build that has the bug.
- **A P3 report was the checker's** (4 nodes, seed 72, `slow-link,wipe`). A read took 3.9 s, the client
  renewed its lease meanwhile, and a `renew` then succeeded 4.9 s after the last grant that the record had.
  A renewal is a new grant. Counting every slow read as one would excuse too much, so a read counts only if
  the lease's token changed within the call. The time until which a lease must work is not moved.
- **A client ignored SIGTERM** (seed 104), and worked on for 60 s with no call stuck. Python runs a handler
  only when the main thread wakes, and a signal that another thread takes does not wake it. Ten lines without
  Leasehold show that; that it happened here is inferred. The main thread now wakes every 0.1 s.
- The checker has no excuse for a miss that ends when the last complete copy is lost, which
  `docs/cluster.md` allowed then. No run has produced one.

## After 7395163

A model that wrote none of the product or the test compared the design's P1 to P7, the README,
`guarantees.md` and `cluster.md` with the checker's rules. The rules are unchanged since 7395163, and each
of P1 and P3 to P7 has one. P2 has none, and P3's is only that an expired lease reads nothing and that
memory comes back.

| Promise that is new or changed | What checks it |
|---|---|
| A miss lasts through the loss of the last complete copy | The checker, which never excused it. The simulator aims a fault at it; chaos does not |
| A miss is `Unavailable` with too few nodes, or no room for its tombstone | `make test`. Chaos excuses errors during a fault |
| A slow node is waited for, and a cut one is not | `Overload.*`. Chaos has `slow-link` and `pause`, and asserts no time |
| Stations and pockets change no answer | Every rule. Only nodes of 1 GiB have pockets |
| Two builds share a cluster | `--mix-with` |

The runs at 0e6cfdf shared 12 cores, two at a time, with builds beside them.

| Commit | Options of `run` | Operations | Faults | Violations |
|---|---|---|---|---|
| Before 2844677 | `--nodes 4 --seed 13`, mixed with 7395163, and that release's client | 4.3 million | 33 | 1: the late put |
| 0e6cfdf | `--nodes 4 --seed 13 --mix-with` 7395163, and the new client | 4.3 million | 33 | 0 |
| 0e6cfdf | `--nodes 5 --seed 3705389181` | 4.7 million | 33 | 0 |
| 0e6cfdf | `--nodes 1 --mib 1024 --seed 3689991332` | 3.8 million | 9 | 0 |
| 0e6cfdf | `--nodes 4 --mib 1024 --seed 2132233588` | 5.1 million | 0 | 1: a node did not fill |
| 7395163's nodes, with the new client | The same, as a control | 8.8 million | 33 | 0 |

8,000 simulator seeds from 7310000 also passed at 0e6cfdf.

- **The late put.** Memory was not free 4 s after the load: two nodes held one object of 18,948 bytes. A put
  of that size began 7 ms into the last fault, a cut, and its client gave it up. The kernel went on sending
  it, and it landed 13 s late, after the final `remove_prefix`. `once` allows that, so no answer was wrong.
  2844677 has closing drop the unsent bytes. One clean repeat is weak evidence, since a seed does not fix the
  interleaving; `GivenUpWrite` is the test. The released client still does it.
- **That fix does not cover a forked child that has the socket**, since only the last close drops anything.
  With `hang_up`'s calls on a plain socket, 113,152 of 4,196,352 bytes arrived. With a second descriptor
  open, all did. Adding a `connect` to `AF_UNSPEC` gave 113,152 again. `hang_up` now does that, and its test has a child.
- **A node did not fill, so that run injected no fault.** It was not repeated. After the 256 s allowed, one
  node held 786 MB, with one mirror and no eviction. The other three were full, each about half with mirrors.
  So objects alone came at 3.1 MB/s, where the test assumes 4 MiB/s. The inferred cause is that this node had
  copies of all three large keys, and so nothing to mirror. Node ids are random, so the seed does not fix
  that, and it would happen in nearly half of such runs. As a control, 7395163's nodes ran the same seed: three
  evicted after 69 to 154 s, and the last after 209 s. That fits a node that mirrors only the weights, but
  does not rule out a change in the product. Not fixed: the test should fill large nodes itself.
- **Pockets have met faults on one node only, and sweeps hardly at all.** That run logged 4,633 evictions, and
  no client saw one as a miss. Sweeps were not counted.

### After f62cd13

Another model that wrote none of it ran these once each, side by side on 14 cores, with test builds beside them.

| Commit | Options of `run` | Operations | Faults | Violations |
|---|---|---|---|---|
| 30c5a02 | `--nodes 5 --seed 1994217809` | 4,738,611 | 33 | 0 |
| 30c5a02 | `--nodes 3 --mib 1024 --seed 599578992 --faults kill,bounce,kill-editor,pause,pause-editor,isolate,cut-cluster,cut-peers` | 5,073,031 | 0 | 1: a node did not fill |

- **Five nodes.** Memory was free 1.7 s after the load. After `kill` and `kill-editor`, reads waited at most
  11 ms and puts 3.2 s. After one node was paused or cut from its peers, they waited at most 1.1 s and 4.2 s.
  One view's bytes changed, during a `wipe`, and its check failed as it should. P2 was not checked.
- **A node did not fill again, so pockets have still met no fault in a cluster.** The run was not repeated, and
  does not replace the failure on four nodes. Its calls broke no other rule. After 256 s one node held 880 MB,
  with one mirror and no eviction. The others were full, with 66 and 109 mirrors. That is 3.4 MB/s against the
  4 MiB/s that the test assumes, and fits the cause inferred above; the keys' placement was not read. Three
  nodes make it likelier: one has all three large keys in 7 runs of 9. `--help` asks for 1 node, or 4 and up.
  Not fixed.

**f62cd13's test is stricter in one way and weaker in another.** Its assertions and limits are the same, and
it adds a child that has the socket. Each form was linked with three forms of `hang_up`:

| `hang_up` | The test before f62cd13 | At f62cd13 |
|---|---|---|
| Present | Passes | Passes |
| Before f62cd13 | Passes | Fails |
| Empty | Fails | **Passes** |

The test looks only for a socket in `FIN-WAIT-1`, and the child keeps an untouched one `ESTABLISHED`.
`AnInterruptedPutLeavesTheQueueThoughAChildHasItsSocket` fails with the empty form, so the suite still catches it.
Running the test both with and without a child would close the gap. Not fixed. Reading found no fault in
`hang_up` itself.

## After 0bcf9fa

A model that wrote none of the product or the test ran each of these once, at 591502c, on 20 cores. The first
four ran side by side, and then the last two, with builds and the simulator beside them. The checker is
unchanged since 0bcf9fa. One promise is stronger: no key comes back after `remove_prefix`, even from an old copy.

| Options of `run` | Operations | Faults | Evictions logged | `remove_prefix` calls | Of those, during a crash, pause or cut | Violations |
|---|---|---|---|---|---|---|
| `--nodes 5 --seed 1271804733` | 4,079,741 | 33 | 647,499 | 990 | 405 | 0 |
| `--nodes 4 --mib 1024 --seed 2024744935` | 4,277,482 | 33 | 198,450 | 983 | 396 | 0 |
| `--nodes 4 --mib 20 --seed 3395764323` | 2,511,155 | 33 | 296,827 | 308 | 104 | 0 |
| `--nodes 4 --seed 2653524376 --mix-with` 0bcf9fa | 4,109,703 | 33 | 674,555 | 989 | 440 | 0 |
| `--nodes 4 --repair-rate 4MiB --seed 1387095243 --faults kill,late-bounce,kill-two,restart-and-lose,return-and-lose,old-segment,split,pair` | 1,700,340 | 8 | 254,609 | 437 | 232 | 0 |
| `--nodes 4 --mib 1024 --seed 1504549711 --rounds 2 --faults kill,bounce,late-bounce,pause,restart-all,kill-two` | 1,326,075 | 12 | 160,338 | 368 | 118 | 0 |

A fault lasts until the cluster is whole. The simulator passed 20,000 seeds from 1 and 20,000 from 13003955,
both with `--require-probes`.

- **What was reached.** The small nodes refused 40,563 puts. Clients saw 4,792 and 2,640 values vanish by
  eviction in the two large runs. The last run was sampled with `perf`, which found pockets, sweeps between 6
  and 86 s, and the admission of marks. A sample of 20 s in the middle of the other large run found pockets
  and no sweep. Two thirds or more of those runs' evictions were of filler, which nobody reads.
- **16 views changed, and each one's check failed.** 14 were on a wiped node, and 2 in a client stalled past
  its lease.
- **`remove_prefix` waits for the merge after both copies of a partition were down.** In the slow run, calls
  took up to 18.6 s with a `timeout` of 6 s, and succeeded as the repair ended. After a single `kill` they took
  0.1 s. A partition with old copies still to merge answers no listing, and each one that finishes counts as
  progress. It is not new, nor for want of room for marks: with `--faults split,kill-two` and that seed,
  0bcf9fa's nodes took up to 21.9 s (450,454 operations), and so did 591502c's with `--mib 1024 --repair-rate
  40MiB` (941,504). Neither control had a violation. The table in `cluster.md` lacks this case, and its "does
  not wait for the repair" can be read as covering it.
- **The small nodes took 26.7 s to become whole after a `split`**, and 13.2 s after a `cut-out`. The inferred
  cause is that a node with no room for a copy is passed over for 30 s. The logs do not say.
- **After a `kill` or `kill-editor`**, reads waited at most 67 ms and puts 3.5 s. On the small nodes, where
  puts also wait for room, puts took 4.6 s.
- **A mark seldom has anything to stop.** The simulator wrote 21,588 marks. A value came after its mark 31
  times, and a mark after its value twice, both in the first 20,000 seeds. Neither probe is required. Chaos
  does not count them, so the new promise rests mostly on the scripted tests.
- **Not covered.** P2; P3's bound for each lease; listings during a fault; marks that run out of room, which
  no `remove_prefix` reported; 0bcf9fa's client; `--copies` 1 and 3; a node on its own; and more than 2
  threads in a node.

## After c2af452

A model that wrote none of the product ran each of these once, at d6a3a67, four side by side on 4 cores each. The
last two ran at 3874987 and f3dd155, whose product is the same. The checker is unchanged.

The old load never put two large values in one batch, and had few small objects for a 1 GiB node. So `--roles` can
now add two loads. `batches` (B) has `put_many` of 2 to 6 values of 4 to 5 MiB among small ones, with `if_absent`,
`keep`, `reads` and waits, and TCP batches of up to 64 values of up to 300 KiB. `churn` (C) puts, consumes, overwrites,
removes and rereads values of about 3 KiB. Each run has `relay,shared` too, unless it says otherwise.

| Options of `run` | Added | Operations | Faults | Violations |
|---|---|---|---|---|
| `--nodes 4 --mib 256 --rate 1200 --seed 1366887752` | B | 2,825,093 | 33 | 0 |
| `--nodes 4 --mib 1024 --rate 1000 --seed 2586474034` | B, C | 4,208,117 | 33 | 0 |
| `--nodes 4 --mib 20 --rate 1000 --seed 2183538473` | B | 2,060,602 | 33 | 0 |
| `--nodes 1 --mib 1024 --seed 1064895741` | B, C, C | 2,529,953 | 9 | 0 |
| `--nodes 1 --mib 20 --seed 2863211903` | B | 435,364 | 9 | 0 |
| `--nodes 5 --copies 3 --mib 256 --rate 1000 --seed 1775234346 --faults kill,kill-two,wipe-two,pause,late-bounce,cut-peers,cut-one-peer,slow-link,split,restart-and-lose,return-and-lose,pair` | B | 924,368 | 12 | 0 |
| `--nodes 4 --mib 1024 --rate 1000 --seed 1699251515 --faults kill,bounce,restart-all,client-crash,late-bounce,pause` | C, C, C; no `shared` | 832,038 | 6 | 0 |
| `--nodes 4 --seed 2544225763 --rounds 3 --faults kill,kill-editor,pause,isolate` | | 1,380,083 | 12 | 0 |
| `--nodes 4 --mib 1024 --rate 1000 --seed 236338514 --faults kill,bounce,late-bounce,restart-all,rolling-restart,kill-two,pause,cut-peers,slow-link,return-and-lose,old-segment,client-crash --mix-with` c2af452 | B, C | 1,524,377 | 12 | 0 |
| `--nodes 4 --mib 128 --rate 1200 --seed 3664951539 --rounds 3 --faults kill,kill-editor,bounce,pause,slow-link,cut-clients --upgrade-from` c2af452 | B | 1,505,513 | 19 | 0 |
| `--nodes 4 --mib 128 --rate 1200 --seed 2942004461 --mix-with` c2af452 | B | 3,051,802 | 33 | 0 |
| `--nodes 4 --mib 1024 --rate 1000 --seed 645432730 --faults kill,bounce,restart-all,pause,kill-two,return-and-lose,rolling-restart,old-segment --upgrade-from` c2af452 | B, C | 1,292,012 | 9 | 0 |

That is 22,569,322 operations and 220 faults. Five trials of the new loads at 1f6d67f, before the last fixes to the
store, had no violation either, in 5,755,036 operations and 48 faults.

- **What was reached**, counted with hardware breakpoints. In 30 s, one client of the first run asked 21 times for
  room beside room that it held, and made 1,267 sends by reference. In 8 s, one node of the seventh run took from the
  lists 9,638 times, and swept 1,982 times by block and 163 by age. In a trial, one node made about 850 sends by reference
  in 15 s. Held output was not counted. The small nodes refused 70,413 puts.
- **Reads after one node was killed** passed the documented 100 ms four times: 103, 108 and 163 ms in the second run
  (205 ms with no fault), and one read of 259 ms in the tenth (71 ms with no fault), 3.3 s after the kill, as the
  failover ended. The cause was not found. Puts took at most 3.8 s.
- **After one node went silent**, puts passed 5 s once: 5.2 s after `cut-peers` on the small nodes, where they also wait
  for room. After `cut-clients` they took up to 7.1 s, as before; c2af452's nodes took 6.2 to 8.6 s, with longer cuts
  (`--nodes 4 --faults cut-clients,kill --rounds 3 --seed 3214647507`, no violation).
- **The p99 of other partitions** more than doubled in 6 of 57 kills, pauses and isolations of one node in a cluster:
  2.1 to 2.9 times, and once 4.8. The two worst, and a `restart-all` of 5.4 s, fell in a minute in which three runs
  slowed together and the breakpoints were counting.
- **Not covered.** c2af452's client; values over 5 MiB, and so a batch's limit of 1 GiB; the order in which a batch gets
  room; `get_many_into` and `read_many`; the count that `remove_prefix` gives; and an upgrade that stops nodes one by
  one, since both seeds stopped them together.

Another model ran `--nodes 4 --seed 3395764323 --faults kill,kill-editor --rounds 8` twice at 7275d0c, on 4 cores. Each
run had 16 kills and no violation.

| Nodes | Stalled puts | Also |
|---|---|---|
| 20 MiB | First answered 2.95 to 3.55 s after the kill, but succeeded only after up to 6.4 s | A put of 4 to 5 MiB that could not fit beside 16 MiB of kept data blocked the first-come queue for room. This explains the 4.6 s above |
| 96 MiB | 2.93 to 3.94 s, with no refusal | Reads took 191 and 200 ms after two kills, against the documented 100 ms (113 ms with no fault) |

### After ad679f3

A node now holds back only a client's own replies. A model that wrote none of the product ran each of these once at
ad679f3, side by side on 4 cores each, while the machine also ran the test suite (load 37). Each has `--nodes 4 --roles
relay,shared,batches,churn --jobs 4`, and took under 3 minutes.

| Options of `run` | Operations | Faults | Violations |
|---|---|---|---|
| `--mib 256 --rate 1200 --seed 2505696919 --faults kill,bounce,kill-editor,pause,isolate,cut-one-peer,cut-clients,slow-link,wipe,restart-and-lose,client-stall,pair` | 1,474,103 | 12 | 0 |
| `--mib 1024 --rate 1000 --seed 1590275515 --faults kill,kill-two,late-bounce,pause-editor,split,cut-in,wipe-two,restart-all,return-and-lose,client-crash` | 1,150,305 | 10 | 0 |
| `--mib 128 --rate 1200 --seed 3601721918 --faults kill,bounce,late-bounce,rolling-restart,restart-all,pause,cut-peers,cut-out,slow-link,wipe,old-segment,return-and-lose --mix-with` c2af452 | 1,529,048 | 12 | 0 |

That is 4,153,456 operations and 34 faults. Four views were torn and said so, each in a fault that erased a segment.

- **After one node was killed**, the probes' reads took at most 76 ms and their puts 3.7 s, within the documented times.
- **After one node went silent**, their puts passed 5 s once: 6.8 s after `cut-clients`, as before. Faults on several
  nodes stalled probes for up to 9.6 s. The slowest call of the load was a put of 10.3 s, which spanned `cut-peers` and
  `slow-link` in the third run and succeeded.
- **The p99 of other partitions** more than doubled in 1 of 8 kills, pauses and isolations of one node: 3.0 times, after
  the second run's `kill`. It also did in that run's `late-bounce` (3.0), `cut-in` (2.3) and faults on two nodes (up to
  3.7), and in the third run's `rolling-restart` (2.5).
- **Not covered.** Faults of etcd's members, clock steps, drains and joins, a node on its own, and `--copies 3`.

## After 7d1b70d

A model that wrote none of the product or the test did this, on 8 cores that other work shared.

### Batches in CI

The role `buffers` calls `get_many_into` with buffers that are too short or too long, and `read_many` on random
ranges, under leases whose values may since have been overwritten or removed. It is a role of its own, so that no
earlier load changes. The checker is unchanged. `make chaos-short` gains one run, with `--short --nodes 4 --roles
relay,batches,buffers --faults kill,bounce,pause`. Each of these ran once, on 2 cores.

| `--mib` | Seconds to fill, of 60 allowed | Seconds in all | Operations | Reads by `get_many_into`, `read_many` | Violations |
|---|---|---|---|---|---|
| 128 | 31 | 63 | 203,995 | About 15,000, and 9,000 | 0 |
| 96, chosen | 12 | 41 | 116,591 | About 8,000, and 5,000 | 0 |

A call may reserve an eighth of a node, so two large puts still overlap at 96 MiB; at the short form's 32 MiB none
would. `buffers` puts nothing with `reads`, so consumption by these two calls is not covered.

### Puts after `cut-clients`

They had taken 5.2 to 7.1 s, against the documented 5 s. There are two causes.

- **The 5 s never applied.** It is the time of a failover. This fault cuts a node from one host of clients, and
  its peers and etcd see nothing wrong. So puts wait as long as the cut, which is 3.5 to 8 s. The docs now say so.
- **TCP's backoff adds up to as long again**, which is a defect. A put is sent again after about 0.4, 0.8, 1.7, 3.3,
  6.7 and 13 s. Links between nodes are made anew for this reason, but a client's are not.

| Option | Cut, s | Longest put, s |
|---|---|---|
| As at 7d1b70d (`--faults cut-clients --rounds 8 --rate 600 --seed 3214647507`) | 4.3; 6.7; 7.2 to 8.1 | 6.8; 6.7; 8.1 to 8.6 |
| Chosen: `TCP_RTO_MAX_MS` of 2 s on every connection, the same seed | 4.2; 6.6; 7.2 to 8.1 | 5.4; 7.7; 8.1 |
| The same, with `--rounds 6 --longest-fault 6 --seed 11` | 3.9 to 4.9 | 5.4 to 5.6 |
| The client connects anew, as nodes do | Not tried | |

The probes give up after 7 s and connect anew, which hides the try at 13 s. The cap bounds the excess at 2 s, and
needs Linux 6.15. A cap of 1 s would be under the round trips that nodes allow a loaded link. Connecting anew works on
any kernel, but turns each put into a retry. A retry is `Unavailable` once the write log has wrapped, which a million
writes can do, so a busy node would fail puts that now succeed.

The read of 259 ms after a kill was not traced.

### Values in pieces and halves, at cacef75

Another model that wrote none of the product or the test compared P1 to P7, `guarantees.md` and `cluster.md` with the
checker, whose rules are unchanged. P1 and P4 to P7 have rules, P3 has one only for the reader, and P2 has none.

On this machine a put of 5 MiB is over too soon for a fault to land in it. So `--link-mbit` caps what each host
receives, and the role `streams` makes large puts and TCP reads of 2 to 4 MiB in a tight loop. No earlier load
changes. The report now counts the large calls that were under way as a fault landed, one for each key.

Each of these ran once, up to three at a time on 8 shared cores, with a load average of up to 78. All have `--roles
relay,shared,streams`, and unless they say otherwise `--nodes 4 --mib 256 --rate 600 --link-mbit 1000 --gap 2`. "Mixed"
is `--mix-with` 7d1b70d. The last three counts are from uprobes on the programs under test.

| Run | Seed | Operations | Faults | Violations | Large puts, reads under way | Puts of pieces taken, refused | Reads in halves | Sweeps by block, age |
|---|---|---|---|---|---|---|---|---|
| Every fault | 2790119203 | 1,225,955 | 33 | 0 | 124, 99 | 4,920, 188 | 9,690 | |
| Every fault, `--nodes 5 --copies 3` | 4120286854 | 1,180,915 | 33 | 0 | 144, 89 | 8,491, 224 | 10,309 | |
| Mixed, with `batches` | 430266556 | 973,337 | 28 | 0 | 236, 120 | 461, 19 | 10,419 | |
| Mixed, `--nodes 5 --copies 3` | 976170543 | 765,505 | 20 | 0 | 96, 82 | 581, 16 | 7,287 | |
| Mixed, with `batches` and 7d1b70d's client | 138554359 | 492,980 | 12 | **1: a late failover** | 64, 64 | 316, 4 | 0 | |
| `--mib 1024 --rate 800`, with `churn`, no cap | 3021396885 | 1,337,867 | 18 | 0 | 54, 38 | 4,879, 48 | 11,776 | 22,790, 546 |
| `--nodes 1 --mib 1024 --rate 1000 --gap 3`, `churn` twice, no cap | 678165446 | 1,363,693 | 9 | 0 | 29, 24 | | 3,826 | 22,049, 1,275 |
| `--mib 32 --rate 1000 --clients 3` | 218712267 | 298,012 | 11 | 0 | 30, 26 | 1,030, 17 | 2,249 | |
| `--clients 3 --gap 3 --longest-fault 45` | 37584392 | 1,331,251 | 14 | 0 | 30, 21 | 5,066, 61 | 11,252 | |
| The same, with `--mib 128 --rate 300` | 1255685743 | 194,492 | 0 | **1: nodes did not fill** | | | | |
| Timing of failovers | 1774103709 | 760,218 | 18 | 0 | 68, 55 | 2,557, 118 | 6,813 | |

That is 9,924,225 operations and 196 faults, with no wrong bytes and no wrong answer about a key.

| Seed | `--faults` |
|---|---|
| 430266556 | `kill,bounce,late-bounce,kill-two,rolling-restart,restart-all,pause,cut-peers,cut-one-peer,slow-link,wipe,return-and-lose,client-crash,drain-and-join --rounds 2` |
| 976170543 | `kill,bounce,late-bounce,kill-two,wipe-two,rolling-restart,pause,cut-peers,cut-one-peer,restart-and-lose --rounds 2` |
| 138554359 | `kill,bounce,late-bounce,kill-two,rolling-restart,pause,cut-peers,cut-one-peer,cut-clients,wipe,return-and-lose,client-crash` |
| 3021396885 | `kill,bounce,late-bounce,kill-two,kill-editor,restart-all,rolling-restart,pause,isolate,cut-peers,split,slow-link,wipe,old-segment,restart-and-lose,return-and-lose,client-crash,client-stall` |
| 218712267 | `kill,bounce,late-bounce,pause,cut-peers,cut-one-peer,slow-link,wipe,return-and-lose,client-crash,client-stall` |
| 37584392, 1255685743 | `cut-clients,cut-peers,isolate,cut-etcd,cut-one-peer,pause,client-stall --rounds 2` |
| 1774103709 | `kill,kill-editor,cut-peers --rounds 6` |
| 4099437603 | `kill,bounce,pause,cut-peers,cut-one-peer,wipe,late-bounce,restart-and-lose --rounds 2` |

- **A late failover broke `service`.** A `cut-peers` of 3.8 s was undone before its node had been taken out, so every node's
  statistics at once said that the cluster was whole. The editor took the node out 0.35 s later, for complaints about
  the cut, and let it back after 2 s. An `if_absent` put of 5,032,072 bytes began 0.18 s after the cut, met that
  failover, and ended 0.91 s later in `Unavailable`: "the node cannot tell what the write did". Its client, the editor and
  the node that answered were 7d1b70d's, and `src/control` has not changed since. Either the editor should not act on a cut that
  has ended, or a cluster with open complaints should not be called whole. The second is now so:
  a node counts the copies on a peer that it complains of in `copies_missing`, until 1 s after it stops. All through that cut, the statistics had
  shown nothing wrong. The first cannot be had, since a complaint ends only when a write gets through, and the editor learns that later still.
- **Two nodes did not fill in 60 s**, so that run injected no fault. The load was too light: they had no mirrors, and held
  102 and 107 MB of 134. It remains a failure. The long cuts ran with another seed, on nodes that get filler.
- **The load finds a planted bug.** A node that acknowledged a put whose pieces were missing broke P6 on 5 keys in 16
  faults (seed 4099437603). That run is not in the totals.
- **TCP.** In the long cuts, `ss` showed no wait between tries above 2,000 ms. Connections reached their 15th try and
  were dropped about 28 s into a cut. The kernel counted 216 timeouts, of any kind. After `cut-clients`, puts went on
  within 2.0 s of the cut's end in every run.
- **After one node was killed**, reads passed the documented 100 ms in 7 of 24 kills, taking up to 250 ms, and puts
  passed 4 s in 4, taking up to 4.5 s. With no fault, reads took up to 240 ms. As a control, 7d1b70d's nodes ran seed
  1774103709 side by side with the new ones, with no violation in 749,090 operations. In 12 kills each, their reads
  passed 100 ms twice (226 ms) against three times, and their puts passed 4 s four times (4.5 s) against never.
- **After one node was cut from peers**, puts passed 5 s twice, at 5.02 and 5.03 s, in the first mixed run. The control
  took 5.1 s once. The p99 of other partitions more than doubled in a `pause` of a 1 GiB node (2.4 times).
- **Calls outlasted their `timeout` of 6 s.** `remove_prefix` gave up after 22.8 and 15.3 s of a `cut-clients`, and
  batches of puts that spanned two faults after up to 18.2 s. By reading, each partition that finishes restarts the
  former's clock; that code is unchanged. The batches were not traced.
- **A mixed cluster's large puts are slower**: a median of 279 ms against 195 with three copies, in calm periods of
  different runs. By reading, an earlier node refuses the pieces and is then sent the value again. Those refusals were not
  counted; new nodes offered 16 to 21 pieces for each put of pieces taken, against 10 to 12 in clusters of one build.
- **Not covered.** P2; P3's bound on the node; values over 5 MiB, and so more than five pieces; sweeps in a mixed cluster
  or with three copies; whether a sweep chose the right neighbours, beyond sparing what is kept, leased or unread under
  `reads`; the loss of only one of a read's two connections; `--copies 1`; and listings during a fault.

### After the fixes to pieces and `copies_missing`, at a9fc99e

Another model that wrote none of the product or the test repeated that check, with the same rules, so with the same
coverage of the promises. Each run was made once, one at a time on 8 cores of a busy machine. All have `--roles
relay,shared,streams --mib 256 --rate 600 --link-mbit 1000 --gap 2`, and `--nodes 4` unless they say otherwise. "Cuts" is
`--faults cut-peers,cut-one-peer`, each held for 3.5 s or more.

| Run | Seed | Operations | Faults | Violations | Large puts, reads under way |
|---|---|---|---|---|---|
| Every fault | 3722236335 | 1,451,889 | 33 | 0 | 122, 112 |
| `--nodes 5 --copies 3` | 1544559653 | 378,749 | 10 | 0 | 46, 35 |
| `--mix-with` 7d1b70d | 1038501654 | 563,781 | 11 | 0 | 55, 39 |
| Cuts, `--rounds 14 --longest-fault 4.5` | 2824832375 | 1,507,126 | 17 of 28 | **1: not whole in 60 s** | 55, 60 |
| Cuts, `--rounds 3 --longest-fault 4.5` | 1779532988 | 433,383 | 6 | 0 | |
| The same | 1443301916 | 306,001 | 6 | 0 | |
| Cuts, `--rounds 3 --longest-fault 3.7` | 3819107053 | 232,768 | 6 | 0 | |

That is 4,873,697 operations and 89 faults, with no wrong bytes and no wrong answer about a key.

| Seed | `--faults` |
|---|---|
| 1544559653 | `kill,bounce,late-bounce,kill-two,wipe-two,pause,cut-peers,cut-one-peer,restart-and-lose,return-and-lose` |
| 1038501654 | `kill,bounce,late-bounce,kill-two,rolling-restart,pause,cut-peers,cut-one-peer,cut-clients,wipe,return-and-lose` |

- **Seed 2824832375 broke `service`, and remains a failure.** Its 17th cut took `cache3` out for the sixth time in 4 minutes.
  The wait before a node returns doubles, as `cluster.md` says: it had been 2, 4, 8, 16 and 32 s, and was now 64 s. The driver
  waits 60 s. The other three nodes had every copy and served meanwhile. So the test's limit and the documented wait of up to
  128 s disagree, and any run that takes one node out six times fails. The run ended there, with no audit, and its
  node was not seen to return. The later runs of cuts are short so as to stay below six. They do not replace it.
  The wait now stops doubling at 32 s. The cost is that a node which reaches its peers, yet keeps failing their writes, holds those up every 40 s, not every 135.
- **The late failover is now reported.** Of the 35 short cuts, 28 took a node out, 18 of them after the cut had ended, by up to
  0.53 s. None came after the cluster had been called whole. Seven calls failed, all `if_absent` puts that began during a cut and
  ended within 1.1 s of its end. So the fix changes the statistics: an ended cut still costs a failover and a repair, and such a
  put can still be `Unavailable`. [Test changes](../changed-tests/test-changes.md) has how much later "whole" comes.
- **One failover took 6.3 s, against the documented 5 s.** In the three-copy run's `cut-one-peer`, `cache1` ignored `cache2`, the
  editor. Both logged an unheard link by 1.2 s, and the last such line was at 3.3 s. `cache1` was taken out at 6.26 s, where the short
  cuts took 4.1 to 4.3 s. A probe's puts waited 6.37 s, and a put ended in `Unavailable`. The cause was not found, since complaints are not
  logged. One guess, from reading: any idle link to the peer clears `out_of_reach` in `Link::watch`, which could withdraw a
  complaint and restart its 2.5 s.
- **Other documented times that were passed.** Puts waited 4.66 s after `kill-editor` (4 s) and 5.24 s in `cut-in` (5 s). Reads waited
  222 ms after a `wipe`, and 521 ms in a mixed `late-bounce` of one node (100 ms). With no fault, reads took up to 238 ms. The p99 of other
  partitions never doubled. In the mixed run a put and a `remove_prefix` succeeded after 9.7 and 9.8 s, with a `timeout` of 6 s.
- **Not covered.** All that the last section leaves out; cuts of over 27 s, which the change to fetch connections is for;
  7d1b70d's client; and nodes so small that they refuse puts. Pieces were not counted, so the new paths for refused pieces
  are not shown to have run.

### After the wait stopped doubling at 32 s, at ef94a29

Another model that wrote none of the product or the test ran the failed seed again, and every fault with a fresh seed. The test and
the load are those of the last section. Each run was made once, side by side on 8 cores of a busy machine.

| Run | Seed | Operations | Faults | Violations | Large puts, reads under way |
|---|---|---|---|---|---|
| Cuts, `--rounds 14 --longest-fault 4.5` | 2824832375 | 2,961,782 | 28 | 0 | 108, 89 |
| Every fault | 3014293919 | 1,309,885 | 33 | 0 | 133, 117 |

That is 4,271,667 operations and 61 faults. The run at a9fc99e remains a failure of that commit.

- **The case that failed was reached.** `cache3` was taken out 12 times. It returned after 2, 4, 8 and 16 s, and then eight times after
  32.0 to 32.3 s. The cluster was whole at most 37.1 s after a cut ended, where the driver allows 60. The other nodes were taken out
  5, 4 and 3 times. All 24 came 4.0 to 4.3 s into a cut, so the failover of 6.3 s did not recur, and is still unexplained.
- **The probes met the documented times in faults of one node.** After a kill, reads waited up to 99 ms (100 ms) and puts up to 3.7 s
  (4 s). After a cut or a pause, reads waited up to 1.04 s and puts up to 4.99 s (5 s). The p99 of other partitions doubled only in
  `slow-link`, from 40 to 279 ms, for which no figure is promised. With no fault, reads took up to 230 ms.
- **Other calls did not.** In each of the 28 short cuts some call took over 5 s, and the longest, a batch of 64 puts, 7.0 s. Among
  every fault, a read of 5.2 MB took 7.3 s in `cut-in`, and puts of 4.4 MB with `wait=1` ended in `Unavailable` after 7.2 s in
  `cut-peers` and 7.0 s in `cut-one-peer`. Against a kill's 4 s, puts took 4.3 s in `kill`, 4.6 s in `late-bounce` and 5.0 s in `wipe`.
  These were not traced. The slowest calls in a9fc99e's cuts were alike, at 5.4 to 6.9 s.
- **Faults of several nodes** held probes for up to 8.5 s (`pair`), and a `remove_prefix` succeeded after 10.6 s in `split`, with a
  `timeout` of 6 s, as the known limits allow.
- **Not covered.** All that the last section leaves out; three copies; mixed builds, where an earlier editor would still wait up to
  128 s; and the cost of the shorter wait, since no fault here keeps a node failing writes while it reaches its peers.

## Before 0.2.0

A model that wrote none of the product compared the promises with the test, which had met none of this release's new parts.

| Promise | Added | How we know that it is reached |
|---|---|---|
| The agent changes no answer, and its failure fails no call | Agents on half of the hosts, the role `thin`, and three faults | A run stops unless the kernel says that the agent has sent 100 KB. Calls took 0.8 to 1.1 s under `agent-pause` |
| A cancelled or failed call uses up no read | Half of the clients await half of their calls, and cancel up to 15% of those reads. Only a client's death now excuses a read that nobody got | It found bug 9 |
| A client sees its own reads | The rule `own-reads`, and a role that asks again at once | It found bugs 10 and 11 |
| Groups | Tags on a third of the hot keys and of the rollouts | Bug 9 showed on tagged keys too |
| A rolling restart that waits for `ready` loses nothing | `roll-on-ready`, `roll-no-segment` | Not shown: they were not run on a build with the fault |
| Repair may be put off | `lose-while-away`, and `--rejoin-wait`. No fault lasts the default 75 s, so without it a killed node was never replaced | Partial listings and `Unavailable` reads appear while both copies are away |
| Listings are exact under faults | The role `lister` | The same |
| A set of weights appears whole | The role `policy`, which records a set as one key's value | After `wipe-two`, fetches said that a shard was lost |
| Failover takes 2 s at most | A failover excuses calls that begin within 2 s, where it was 5 | |

| | Bug | How it showed | Fix |
|---|---|---|---|
| 9 | A `reads=k` object whose last lease was cancelled or released unread became evictable on both copies, with no fault. A copy took "all k are granted" as final, and then added the hints that this one had passed. | Two keys in the first million operations. Reduced to `release_unread`: 117 of 9,600 lost. | b65a034; then 0 of 55,188 |
| 10 | After its own last read, a client's `if_absent` put, `remove`, `remove_prefix` and `scan` still found the object. The put then stored nothing. | Half of 500 tries, and 492 for `scan`; never on one node. | d44d2c2; then 0 of 500 |
| 11 | A client can get a `reads=1` object twice while its partition's copies move, with every node up. | Once, 0.7 s after a rolling restart. Twelve threads that do nothing else see it once or twice in each rebalancing, and never in handovers of heads. | The client [tells any copy of its last read](../replication/read-counts.md#when-the-client-must-ask-another-copy). 52 cases in four rolling restarts, then 0 |

The machine was shared, with a load average of 16 to 150 on 32 cores. Most runs had the roles `relay,shared,queue`, and from seed 1509 `policy` too.
Between them they injected all 39 kinds of fault. Each row is one run.

| Commit | Seed, and shape | Operations | Faults | Violations |
|---|---|---|---|---|
| 3fadd22 | 1501: 5 nodes of 48 MiB | 1.1 million | 0 | 3: bug 9. 37: the test could not find its agent, and stopped |
| 86eba38 | The same | 1.0 million | 7 | 14: partial listings. 2: a release that died with the agent |
| 4954b87 | 1502: 5 of 40 | 1.8 million | 17 | 2: bug 9. 13: partial listings |
| 203c704 | 1503: 5 of 40 | 1.5 million | 15 | 508: bug 10 |
| 203c704 | 1504: 6 of 96, 3 copies, batches | 1.6 million | 11 | 553: bug 10. 1: bug 11 |
| fea04af | 1505: 5 of 64, `relay,policy,streams` | 0.2 million | 10 | 0 |
| e6cd483 | 1506: 4 of 32, `relay,counters`, slow repair | 0.4 million | 2 | 0 |
| e6cd483 | 1507: 4 of 20 | Not counted | 8 | 65: bug 10. The driver stopped at a refused drain |
| e6cd483 | 1508: 1 of 24 | 0.3 million | 9 | 0 |
| 3425d98 | 1509: 4 of 28 | 0.7 million | 8 | 40: bug 10. 1: a drain had no room |
| 3425d98 | 1510: 4 of 1,024, `churn` | 1.8 million | 6 | 159: bug 10 |
| 2ef9455 | 1509: 4 of 56 | 1.1 million | 12 | 177: bug 10. 6: a shard lost in a counted loss |
| d44d2c2 | 1509: 4 of 28, with the load mended | 1.0 million | 12 | 0 |
| d44d2c2 | 1511 and 1512: CI's runs | 0.5 million | 12 | 0 |
| 08cdb8e | 1513: 5 of 40 | 1.2 million | 16 | 0 |
| 08cdb8e | 1514: 6 of 48, 3 copies | 1.5 million | 13 | 0 |
| 24c991c | 1515: 5 of 40 | 1.7 million | 18 | 0 |
| c67367f | 1516: 5 of 40 | 1.4 million | 18 | 0 |
| c67367f | 1517: 6 of 48, 3 copies | 1.4 million | 15 | 0 |
| aea6a16 | 1518: 5 of 40 | 1.0 million | 10 | 0 |

**Four reports were the new test's own fault,** and it was changed for each.

- A listing while every copy of a partition is down says that it is partial, and the role ignored that. A key that such a page leaves
  out now counts as `Unavailable`, which needs its excuse. `scan` only warns of it.
- A release was in the agent as it was killed, and its client read the value again. The promise allows a fault to lose a release, so
  `own-reads` does not hold during the agent's faults.
- The relay did not read again after a cancelled get. Unread rollouts then took 42 of the 45 MiB that the record shows as kept, and a drain had no room.
  It now reads again, and the driver repeats a drain that is refused.
- A set that has lost a shard was recorded as a failed call. It is now a miss, which needs a counted loss.

**Two wrong guesses.** Bug 11 was first put down to a client that passed over the counting copy because it had failed of late. c67367f mends
that, and the bug stayed. Printing the map's state beside each case showed the moves. We then guessed that the counting copy had been retired.
A trace of each lookup showed that it never had: the client turned to another copy after a change of term, or after four `Busy` answers.

**Times.** After a kill or a wipe of one node, the probes' puts waited 0.74 to 0.89 s and their reads under 41 ms. On nodes that were refusing puts, they waited
up to 2.0 s. After a pause or an isolation, puts waited 1.6 to 1.9 s and reads up to 0.45 s; after a cut from peers alone, puts waited up to 4.3 s. Twice, on nearly full nodes,
the cluster took 24 and 27 s to be whole. That fits the 30 s for which a node with no room is passed over, but was not traced.

**As a user,** on real clusters, with inputs that the product's tests do not have:

| Tried | Result |
|---|---|
| 18 kinds of TransferQueue column, beside the built-in backend | 15 the same. The built-in one raises on the other 3 |
| 75 awkward values through `tensors`, `weights` and a queue | Equal, or refused at the put. An aligned structured dtype comes back equal, without its `align` flag |
| Six ways to load between forward and backward; meta, freed and expanded targets; resizing afterwards | Each raises, or works, as it should |
| A sampler across three rebuilt clusters | It got the new weights |
| Rolls on `/readyz`: by SIGTERM and SIGKILL, 70% full, two nodes, and to new addresses | Nothing lost |
| 321,850 objects read and never released, through nine restarts | All evictable 2.1 s later |
| Four passes at 60% of memory apart, after abandoned objects, on 1,300 MiB and on a cluster | No miss, and none abandoned was left |
| Six hopeless waiters beside small puts | 0 of 10,323 refused |
| Cancelled gets and takes, Ctrl-C and `fork` through the agent, and keys of braces beside a dict | Nothing lost or wrong |
| Another user on the agent's socket name; reopening a mapped segment to write | It was sent nothing; refused |
| Short secrets | `serve` refuses them. `agent` did not, at aea6a16 |

Not checked: P2's 5 ms, a queue's order and its 20 ms, weights from several ranks under faults, a relayed handshake, and more than 6 nodes.

### After the last fixes

Another model that wrote none of the product or the test ran each fresh seed once, and read the last changes. The findings are
model-labelled. The load average was 20 to 60 on 32 cores. Roles were `relay,shared,queue,policy` unless the row names others.

| Commit | Seed, and shape | Operations | Faults | Violations |
|---|---|---|---|---|
| 618e539 | 7341: 5 nodes of 40 MiB, every kind of fault | 2,853,516 | 39 | 0 |
| 618e539 | 7342: 6 of 48, 3 copies, every kind | 3,591,409 | 39 | 0 |
| 618e539 | 7343: 1 of 24 | 228,580 | 9 | 0 |
| 618e539 | 7344: 4 of 32, `relay,counters`, slow repair | 335,744 | 2 | 0 |
| 618e539 | 7345: 4 of 28 | 926,450 | 12 | 0 |
| 3a4331a | 7346: 5 of 40 | 1,507,311 | 16 | 0 |
| 3a4331a | 7347: 5 of 128, 3 copies, `relay,shared,batches,buffers` | 778,360 | 8 | 0 |

**Bug 12, a loss that these runs missed.** The fix of bug 11 freed a `reads=k` object after k - 1 reads, on a cluster with no fault. A client
read under a lease, released it by its token, got another grant of the key, and then released the `Lease` too. That grant had counted the
read, and the client subtracted it again. It was found by reading the code: the load sends a token only after `Lease.release`, and still does.
Random mixes of lease calls, beside an exact count, lost 401 of 6,393 values at 618e539, and 0 of 5,955 if no release went by token.
4f10a7f counts down from the lease's own grant and adds a test. At 3a4331a the same mixes lost 0 of 6,081.

**Times.** After `kill`, `kill-editor` or `wipe` in a cluster, the probes' reads waited up to 36 ms and their puts up to 0.86 s. After a pause or an
isolation, reads waited up to 0.81 s and puts up to 1.8 s. After a cut from peers alone, puts waited up to 4.4 s.

| The checker has | Promises |
|---|---|
| A rule | P1, P4 to P7, `once`, `keep`, `ttl`, `reads`, own reads, `waits`, `remove_prefix`, listings, rolling restarts, which calls may fail, and a queue's durability, single taker, redelivery mark and single `done` |
| Part of one | P3: an expired lease reads nothing, and all memory comes back at the end. Failover: a failed call is judged, and a slow one only reported |
| None | P2. A queue's order, fairness and 20 ms, how soon a crashed taker's items return, that `done` frees memory at once, and that a put does not wait for a failover. That a returning node is sent only what it missed. The last paragraph of "Service" in the guarantees |

Expiry hides a lost release, so these runs do not show that the agent releases late grants or confirms releases. Nor do they count whether a
write outlasted its term. Only 18 of the 39 kinds of fault were run after the fix of bug 12, which changed the client alone.

## After 2f4e674

A model that wrote none of the product or the test added three faults and a load, and ran each fresh seed once. The findings are
model-labelled. Up to eight runs shared 16 cores with other work, at a load average of 40 to 180.

| Change | Added | How we know that it is reached |
|---|---|---|
| Checkpoints | The role `tombstones`, and `lose-late` | With the mutant `a-merge-ignores-pages`, three such faults gave 792 violations of P6 (seed 537556843) |
| `if_absent` in a failover | A thread of that role that makes no other call | With probes printed, 4 node processes sent a page for one key (seed 326511248). No bug was planted |
| A node that stalls | `stall` and `stall-and-lose` | The nodes log that it stalls and is taken out |

The role's first form spread its keys over all partitions, which by arithmetic left each shard short of a checkpoint. It now uses six tags.

| Commit | Seed, and shape | Operations | Faults | Violations |
|---|---|---|---|---|
| 0fc8097 | 11 runs like those below, with every kind of fault | 6,934,538 | 99 | 0 |
| 594cfc3 | 510037783, 199215718 and 570247613: 4, 5 and 4 nodes, `relay,shared,queue,policy`, each with a third of the 42 kinds | 2,549,160 | 42 | 0 |
| 594cfc3 | 544012237: 4 nodes, `relay,tombstones,queue`, slow repair | 1,410,989 | 6 | 0 |
| 594cfc3 | 113533245: 5 nodes, 3 copies, `tombstones` too, slow repair | 1,368,030 | 5 | 0 |
| 594cfc3 | 264094450 (4 nodes of 20 MiB) and 1026407755 (1 of 22): 823 puts were refused | 710,979 | 17 | 0 |
| 594cfc3 | 998731581 (`batches`) and 284882210 (`counters`) | 586,901 | 9 | 0 |
| 594cfc3 | 796387330: `policy`, changed to call `leasehold weights` | 155,316 | 7 | 0 |
| 594cfc3 | 407529144: 1 node of 2 GiB, changed to have filler and values of up to 24 MiB, for the zone | 230,722 | 8 | 0 |

The last two changes were not kept. The zone's first run (seed 647289438) had no filler, held 1.2 GiB after five minutes, and was stopped
unchecked, before any fault. At 594cfc3, 500 simulator seeds from 20410000 also passed for each of the plain load, merges, queues and large puts.

**Times at 594cfc3, in clusters of two copies, `counters` aside.** After `kill`, `kill-editor` or `wipe`, the probes' reads waited up to 49 ms and their puts
up to 0.91 s. After a pause or an isolation they waited up to 0.44 s and 1.83 s, and during `stall` up to 93 ms and 0.70 s.

**Not covered.** P2. A queue's order and its 20 ms, and whether items stay on their host. That the zone formed, or kept any value whole. Tombstones
that run out of room, or a full object table. A machine lost just after a refused `if_absent` of an evicted key, except by chance. That a stalling node
is out within 3.5 s, and the p99 of other partitions meanwhile. That a `reads=k` object goes after a fault, though it may never go early. Weights from
several ranks under faults, and more than 5 nodes.

### Repeated at 9c6c97d

Another model that wrote none of the code ran four fresh seeds once each, side by side, at a load average of up to 60. The findings are
model-labelled. Three runs passed. The fourth failed before its first fault, and was not repeated.

| Options of `run --short` | Operations | Faults | Violations |
|---|---|---|---|
| `--nodes 5 --mib 96 --seed 2599465299 --roles relay,batches,buffers --faults kill,pause,agent-kill,agent-and-node --rejoin-wait 1s` | 223,577 | 4 | 0 |
| `--nodes 5 --seed 967245864 --roles relay,shared,queue,policy --faults kill-editor,isolate,stall,rolling-restart --rejoin-wait 1s` | 295,891 | 4 | 0 |
| `--nodes 4 --seed 2155078526 --roles relay,tombstones --rate 1200 --faults lose-late,stall-and-lose,pause` | 459,989 | 3 | 0 |
| `--nodes 6 --mib 96 --seed 4042438369 --roles relay,batches,buffers,queue --faults bounce,cut-peers,agent-pause,client-crash` | 328,544 | 0 | 18: a node did not fill, and 17 items were not done |

- **A node did not fill.** After the 60 s allowed, one node held 77 of its 96 MiB and had evicted nothing. The other five had evicted. The short
  form's load was too light for six nodes of that size, which get no filler. So its four faults were not injected at this commit.
- **The 17 items appear to follow from that.** The queue's rule assumes a drained queue, and a run that gives up kills its clients and drains
  nothing. The items were in three batches, taken 3.0, 2.4 and 0.01 s before the end, and a taker may hold a batch for 4.5 s. No record shows
  that they would have been done.
- **Not counted.** How many lookups were gathered, and how many of the first run's batches went by an agent. The second run waited until its
  clients had used one.

## After 997f600

A model that wrote none of the product or the test ran each fresh seed once, three or four side by side, at a load average of 30 to 66.
The findings are model-labelled. No late attempt brought anything back. Two older bugs showed, and both were open at f1ca836.

| | Bug | How it showed |
|---|---|---|
| 13 | A `reads=k` object is evicted with a read left, with no fault. Cancelling a write resets the connection that it shares with a lookup. That grant is never released, and its expiry counts towards k. | One key, on both copies, under seed 2085636721. On one node, with a `remove` cancelled beside each `get`, 135 of 2,000 objects with `reads=2` were lost after one read. With a `contains` cancelled, none was. The reset is inferred from that and from `Connection::detach`. |
| 14 | An item is delivered again and does not say so. A taker stalls past its lease, and another takes the item and hands it back. The first one's late renewal then wins it, and `Backlog::hold` takes its stale count of deliveries. | `simulate --queues`, seeds 1068102578 and 1500001024. Both pass in a copy that refuses such a renewal if the item's count is higher, as do 1,500 seeds from 1068102000. |

Runs marked * used a changed copy of the test, which was not kept. It had a role that overwrites, removes and consumes keys of its own. Its faults were
a clean restart while the agents hold first attempts, the same for over 12 s, a clean stop beside a paused node, and pauses of 0.3 to 1.6 s.

| Commit | Seed, and shape | Operations | Faults | Violations |
|---|---|---|---|---|
| 5d7de3a | 2609135200: 4 nodes, `shared,queue`; rolls, drains, pauses, agents | 2,635,151 | 36 | 0 |
| 5d7de3a | 2161718309: 5 nodes, `shared,queue,policy`; cuts, kills, pauses | 1,986,728 | 28 | 0 |
| 5d7de3a | 1260826832: 4 nodes, `batches,buffers,streams,queue,policy` | 737,925 | 18 | 0 |
| 5d7de3a | 749269891: 4 nodes, `tombstones`, slow repair | 2,525,468 | 12 | 0 |
| 5d7de3a | 2748135774: 4 nodes, `streams,counters`, 1 Gbit/s; clean stops, pauses | 355,714 | 16 | 0 |
| 5d7de3a | 212462456: 1 node of 22 MiB | 224,400 | 9 | 0 |
| 5d7de3a | 2085636721*: 4 nodes, `shared,queue`, each of the 42 usual kinds | 4,729,178 | 42 | 2: bug 13 |
| 5d7de3a | 2045908771*: 5 nodes, `queue` | 1,978,540 | 24 | 0 |
| 5d7de3a | 1532572064*: 6 nodes, 3 copies, `queue,policy` | 1,829,187 | 24 | 0 |
| 5d7de3a | 3124584522*: 4 nodes, batches of 300 keys in one partition | 5,224,101 | 28 | 0 |
| 5d7de3a | 2935574207*: 6 nodes, weights of 12 to 24 MiB; listings showed 83 spare keys | 886,618 | 24 | 0 |
| f1ca836 | 1201483935: 4 nodes, `shared,queue,policy` | 1,233,080 | 20 | 0 |
| f1ca836 | 2543719511*: 5 nodes, `queue` | 1,723,227 | 18 | 0 |

Three bugs were planted in 5d7de3a, to see that the changed test reaches the changes.

| Planted | Seed | Operations | Faults | Violations |
|---|---|---|---|---|
| An attempt from an earlier term passes the fence | 2903442259* | 353,279 | 4 | 4 |
| A clean stop calls its writes settled, and does not wait | 940374791* | 446,547 | 6 | 7 |
| The fence forgets a retry after 10 s | 8155636* | 845,118 | 4 | 13 |

At 5d7de3a the simulator ran 3,000 seeds from 1068100000 in each of the five modes of `make sim`, and with `--time-limits` alone. At f1ca836 it ran
3,000 from 1500000000 in both modes with queues. Only the two seeds of bug 14 failed.

**Not covered.** P2, and a queue's order and 20 ms on real nodes. The rest between map fetches, which is 96 ms at 6 nodes, at the length that it has at 60.
The kept test cannot make a late shard go to a second key: that needs 24 shards stored, and its sets have at most 20. Under seed 2085636721
the cluster twice took over 20 s to be whole after a cut, which was not traced.

## The fixes of bugs 13 and 14

A model that wrote none of the product or the test checked these, and the findings are model-labelled. The first fixes were in c822732, and each was faulty.
No fault run or simulated seed showed that. Both faults were found by reading, and then reproduced on real nodes. Both are gone at 065adcb.

| | Bug at c822732 | How it showed |
|---|---|---|
| 15 | New with 4f1d81c: an item under a live lease goes to a second taker. A head that returns remembers more deliveries than its stand-in counted, and so refuses the lease. | On three nodes, 300 items were handed back twice, one node was paused for 4 s, and a taker took them all. After that node's return a second taker got 151. It got none at f1ca836 or 065adcb. |
| 16 | Bug 13 remains through the agent. A cancelled write whose bytes do not fit the ring closes the whole connection, with grants due. | The last two rows below. With nothing cancelled, none was lost. |

These are the objects with `reads=2` that were lost after one read, with no fault. Each figure is of one run.

| Cancelled beside each read | f1ca836 | c822732 | 065adcb |
|---|---|---|---|
| One node, 2,000 objects: a `remove` | 47 | 0 | 0 |
| A put of 100 bytes | 114 | 0 | 0 |
| A put of 3 MB | 5 | 0 | 0 |
| A `remove`, and the read itself | 7 | 0 | 0 |
| Six nodes and the agent, 2,400 objects: four batches of 16 puts of 16 KB | not run | 0 | 0 |
| Two batches of 60 KB puts | not run | 160 | 0 |
| Eight batches of 30 KB puts | not run | 738 | 0 |

No fault run failed or was aborted. The runs marked * repeat the one that showed bug 13, with the same changed test. Those marked + used a copy that sets out to cancel 10% of
awaited writes, not 0.5%. Every run had asyncio clients, and hosts with and without an agent.

| Commit | Seed, and shape | Operations | Faults | Violations |
|---|---|---|---|---|
| c822732 | 2085636721*: 4 nodes, each of the 42 usual kinds | 4,261,982 | 42 | 0 |
| c822732 | 3135817467+: 4 nodes, `shared,queue` | 1,133,911 | 18 | 0 |
| c822732 | 4152657284: 4 nodes, `batches,buffers,streams,queue,policy` | 498,448 | 14 | 0 |
| c822732 | 167381716+: 6 nodes, `shared,batches,queue` | 1,027,726 | 14 | 0 |
| c822732 | 2293776480: 5 nodes, `shared,queue,policy` | 846,173 | 14 | 0 |
| 065adcb | 2085636721*: as above | 4,417,440 | 42 | 0 |
| 065adcb | 1964616713+: 6 nodes, `shared,batches,queue` | 1,194,521 | 16 | 0 |
| 065adcb | 600301077: 5 nodes, `shared,queue,policy` | 1,068,426 | 20 | 0 |
| 065adcb | 4065130665: 4 nodes, `batches,buffers,streams,queue,policy` | 403,377 | 14 | 0 |

With `--queues`, the simulator ran 3,000 seeds from 2710000000 at c822732, and 4,000 from 2820000000 at 065adcb. At each it also ran 1,000 in each other mode of `make sim`,
and the two seeds of bug 14. None failed.

**Left.** By reading, a renewal that arrives after its item was handed back unread now marks the item as redelivered, though nobody has read it. The guarantees allow that only after a fault.
A grant can still be [lost with a connection](../speed/shared-connections.md#a-cancelled-write-lost-another-calls-grant), which the promise `reads` covers only by counting that lease as ended.
P2, and a queue's order and 20 ms on real nodes, were not checked.

## Decisions

**Eviction lines need times.** On a full node nearly every plain object is in the eviction log in the
end, so "the miss has a log line" excuses almost anything. The node writes no times. A process beside
it notes the log's size every 10 ms, which bounds each line's time from below without trusting the
node. A value may vanish only after that bound.

**One search, not a list of anomaly rules.** Rules such as "no stale read" are easy to write for unique
values, but absence is not unique: it comes from removes, removes in doubt, sweeps, evictions, ttls and
consumption. Bugs 2 and 3 are exactly the cases that such rules leave out. So each key goes through a
full linearizability search, in which vanishing is an optional step that opens at its excuse's time.
Three prunings keep it near linear, and a test compares it with trying every order on 3,000 random
histories. Reaching the search's bound counts as a violation.

**Values name their put in every 8 bytes.** A header would leave ranged reads unchecked on contended
keys, where the reader cannot know which put to expect.

**Clients share hosts with nodes.** A client that reaches everything never sees a deposed node's stale
answers. One that is cut off together with its node can.

**Hot keys change every 15 s.** A remove in doubt may take effect at any later time, so each one can
excuse one later miss. On a fixed key they would pile up and blunt the check.

## Wrong guesses

- libfaketime was to step the lease clock. Version 0.9.10 fakes `CLOCK_BOOTTIME` only together with
  `CLOCK_MONOTONIC`, and with a zero offset it read 1,799,155,934 s: the wall clock. A 40-line shim
  steps the lease clock, and libfaketime steps the wall clock.
- Reads seemed to stall for 1.4 to 2.9 s after some kills, against a target of 100 ms. Those runs had an
  earlier `wipe-two`, which had lost the probes' keys, and a miss must wait for every copy. Probes now
  put their key again. The wait for a miss is real: it lasts until the failover ends.
- A paused node that died of SIGHUP looked like a crash. The shell that started the run had ended, and
  the kernel hangs up on an orphaned process group with a stopped member. Each process now has a session
  of its own.
- Two leases seemed to end 13 ms early. Undoing one clock step and making the next had moved the clock
  0.8 s forward within one lease, and the promise assumes at most 0.5 s. The reads failed and gave no
  bytes. The fault now waits out a lease after it is undone.

## What the checker lets pass

- One copy's eviction excuses a miss, though a healthy cluster should need both.
- A counted loss excuses every older value, not only those of the lost partitions.
- A `remove_prefix` excuses the later loss of a value whose put overlapped it.
- A listing or a set of weights may fail whenever any partition may.
- Clock steps beyond the skew bound, and drift, are not injected.

`GivenUpWrite` now runs both with and without the child, as that review asked.

The driver now fills large nodes itself, with unrecorded objects of 24 KiB; the limit and the rules are as they
were. The failed four-node seed, 2132233588, then filled in 10 s. With ten faults chosen to save time, it made
1.5 million operations, in which clients saw 1,709 evictions, with no violation.

### Review of the filler (af5c156) and of `GivenUpWrite` (5677406)

Another model that wrote neither ran this once. The nodes filled within 8 s of the start.

| Commit | Options of `run` | Operations | Faults | Violations |
|---|---|---|---|---|
| af5c156 | `--nodes 4 --mib 1024 --seed 1287980168 --faults kill,late-bounce,pause-editor,split,return-and-lose,drain-and-join,client-crash,rolling-restart,kill-two` | 1,244,663 | 9 | 0 |

Nodes logged 151,599 evictions, 127,636 of them of filler, and clients saw 2,472 values vanish by eviction.
Memory was free 0.3 s after the load. Sweeps were not counted. The two runs that did not fill remain failures.

- **The old test was wrong.** It assumed 4 MiB/s of a paced load that brought 3.1 to 3.4 MB/s to a node with
  little to mirror. That is no promise of the product's. Why that node had so few mirrors is still inferred.
- **The filler cannot excuse a miss.** Excuses go by key, and no client uses its keys. A failed filler put
  stops the run, and the final `remove_prefix`, scan and free-memory check cover it.
- **It narrows two things.** Nobody reads the filler, so its loss or damage goes unseen. And it alone can
  satisfy the wait for full nodes, so a pass does not show that recorded values were evicted: read the report's
  count. The wait's limit is the same, but starts after the filler is in.
- **Default runs are unchanged.** Only clusters with `--mib` above 240 get filler; the defaults are 96 and 32.
- **`GivenUpWrite` is stricter.** Its two cases are the two earlier forms, with the same assertions and limits.
  By the table above, one fails with an empty `hang_up` and the other with that before f62cd13. This was
  judged by reading, and not run.
