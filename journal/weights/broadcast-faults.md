# A slow or dead host in a broadcast

## The problem

Beside a host at a tenth of the speed, one `publish` took 25 s, and one run never ended. A killed host cost the others 2.6 s in one run of three. The goal is 2 s.
[Earlier work](broadcast.md#the-slow-host-again) had tuned windows and shard sizes on three runs of each, with no trace.

These faults come once in 10 to 30 runs, so three runs say nothing. Here ten VMs of 8 cores each ran `bench/hosts.sh 16 512MiB 500mbit bench/weights_hosts.sh`
over and over, with the traces of `1239dda`. A round without a fault takes 5.3 to 5.9 s on most of them, and a first round up to 7.5 s.

## The causes

| What the trace showed | Cause | Fix, in `ba7fe29` |
|---|---|---|
| The set was committed at 5 s, and freeing the old one took 21 s: two timeouts | Abandoned shards were still queued from a head to the slow copy, on the link that removes also take. Only values of 1 MiB took the other link | Kept values take it from 256 KiB |
| With 128 KiB shards, a reader's own small put gave up after 10 s, in two runs of 14 | The same queue. The benchmark's first host waits 600 s for a reader that has died, which fits the run that never ended | The same. The benchmark now ends when a process fails |
| Puts went to the slow node all through the round | Any put that ended in time cleared its nodes' strikes, and a slow node manages a few. Its four partners got strikes too | A late put's nodes are avoided as a pair, for ten times as long as it is late |
| The last shard took 5 s | All three of its keys were on the slow node. One shard in 512 is, so most rounds had one | Five keys. They are removed in parallel batches, so that the slow node is waited for once |
| Late in a round, a stuck put was not made elsewhere | At the end only slow puts finish, so the usual time rose with them | It stops learning once all have begun |
| A dead node was dialled until the round's end | A prefetch makes only brief calls, and those never fetch the map | It looks for a newer map before each lookup |
| One reader ended 0.7 to 1.3 s after the others on its host | It waited for its prefetch, whose last messages were to the slow node | The prefetch runs beside it |
| A reader fetched 105 shards that its own node held | A lookup is hedged after 10 ms, so a busy host leased them from the other copy | A shard's lease waits for the near copy |
| A reader fetched 400 to 850 shards that were mirrored, and took 5 s | It took its own node for failed. A brief call that ran out of time blamed whichever node it had asked last | Such a call marks the node as slow, if it is the host's own or had under 200 ms |

## What each step gave

Each cell has the number of runs, the slowest other reader's times, and the longest `publish`, in seconds. Each row adds to the one before.

| | Slowed at 2 s | Killed at 2 s | Slowed at 4.7 s | Killed at 4.7 s |
|---|---|---|---|---|
| Before | 29: 5.3 to 8.5; 23.8 | 10: 6.3 to 8.8; 6.8 | | |
| Pairs, the other link, the map, and the prefetch beside the reader | 30: 5.3 to **14.9**; 13.0 | 10: 5.4 to 7.5; 7.4 | | |
| Five keys, and the least avoided if all are | 16: 5.3 to 6.7; 7.6 | 4: 5.6 to 7.4; 6.0 | | |
| Near leases | 28: 5.4 to 6.9; 7.2 | 12: 5.8 to 6.8; 6.5 | 20: 5.5 to **11.0**; 8.2 | 30: 5.4 to **9.3**; 7.9 |
| No blame from brief calls, and no learning at the end | 14: 5.4 to 6.7; 7.3 | 14: 5.5 to 6.3; 6.3 | 14: 5.7 to 7.3; 6.5 | 14: 5.8 to 8.2; 8.1 |

The last row is from seven other VMs. An eighth was starved, and took 7 to 11.8 s with or without a fault. No read was wrong in any run.

## Wrong turns

- **The second row made the slow host worse.** It made a put again only on nodes that were not avoided, and each chance loss had a sound pair avoided for 2 s. So a stuck put
  could have nowhere to go. Now the time grows from nothing with the lateness, and the least avoided pair is taken.
- **Faults at 2 s hid two causes.** There is time to recover before the commit. At 4.7 s there is not. One of the two was made likelier by our own changes: near leases turned a
  hedge into a timeout, and a prefetch that outlives the commit can spoil the read beside it.
- **Letting an overtaken put run on** would spare the reset of its connection, which costs its neighbours a resend. It was not built: such a put may be waiting for room, and would take it.

## What is left

A host that dies in the last half second can cost about 2 s. If it has a copy of the manifest or the verdict, the commit waits for the failover. `publish` always waits for it, to free the old set.
And a reader waits up to 2 s for a piece that its host's prefetch has claimed, if that piece's node is the dead one.

`src/weights/put_schedule_test.cc` runs the writer's choices beside a slow node on a fake clock. The other fixes each have a test on a real cluster, which failed with the fix taken out,
but for the parallel removal and the end of learning.
