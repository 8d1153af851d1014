# Deposits, tried by a model that did not write them

**No value was lost or wrong, and no room stayed held.** Two small bugs were fixed, and three gaps are known issues.

A model tried [both copies from the writer](../speed/both-copies-from-the-writer.md) on two to fifteen real nodes, from `d2b86a9f` on. The machine was very busy, so the times are rough. Most figures are of one run.

## What broke

| What happened | Now |
|---|---|
| The empty deposit that takes another back was charged to its job, with no bounds for spilling. In a full job it evicted a value | It takes no room. `LastCopy.EvictsNothingOfAFullJobToTakeADepositBack` |
| A head was paused for 0.65 s. The tail freed the deposit, and the order then waited 0.5 s for it. One put in nine took 1.15 s, and the rest were retried down the chain | The tail remembers a freed deposit for 1.5 s more, and asks for the value at once. `LastCopy.DoesNotWaitForADepositThatItHasFreed` |

## What remains

| Case | Figures |
|---|---|
| Readers lease all of a head's values, so it refuses puts, and the tail evicts for their deposits | 30 refused batches of 32 cost 32 second copies, and 34 in a job. Named puts cost none. The head kept its copies. Evicting only at the order would send every put on a full node down the chain |
| A writer's packets to the tail are dropped, while others write to the pair | The head hears its tail, so the put stays, for 0.5 s. That happened once for each cut, also where only large packets were dropped. With no other writer it went round in 47 ms |
| A batch is larger than the tail's slack, on a full node or in a job | Some values travel twice: 1.26 to 1.47 times the bytes, for 12 MiB beside a slack of 4 MiB. Batches of 1.6 MB sent at most 1.05 |
| An asyncio writer sends both copies by TCP | Its process took 1.37, 1.57 and 1.63 s of processor time for about 6,000 batches of 240 KB. By the chain it took 1.16, 1.26 and 1.29 s, and its puts were no slower |
| With three copies, a rack joins by itself | It forms no sets, since breaking one set makes only one. Strays were 75% of 24 members' partitions, and 42% of 56. The second figure was the same before partners were spread |

## What held

| Tried | Result |
|---|---|
| Threads and asyncio with values of up to 5 MiB, queues, cancelled calls, buffers overwritten after the call, Ctrl-C, and forks in a signal handler | Right by rings and TCP, with a job's secret, with both copies on one host, and with socket buffers of 64 KiB |
| Writers of `keep` and `reads` values killed and paused, with nodes paused, killed and wiped | Every acknowledged value was read right, in 48,000 reads |
| A stalled writer beside a sound one on the same pair | The sound one's slowest put took 9 ms, or 16 ms beside a queue's writer |
| A paused tail | A placed put took at most 33 ms. One put to a queue took 0.3 s |
| A link of 50 Mbit/s to the tail, and one of 5 | Puts of 0.8 MB took 130 ms each while they stayed, and about half went elsewhere. On the slower link none took over 47 ms |
| Filling a node or a job with kept values | Placed puts fitted as many as named ones |
| A job's secret with a key outside its prefix | `JobSecret.DepositsNothingOutsideThePrefix` |
| Nodes under ASan and TSan, and `bench relay` and `bench queue` under ASan, by rings and TLS, with a pause and a kill | No report. Python's module was not sanitized |
| The fuzzers | No failure, in 1.8 million inputs to the decoders and only 1,656 runs of requests |
| Four racks of three processes. A fifth joins, one is lost, one is drained, and another is lost | No failed call or lost key, and no pair in one rack once settled |
| Fourteen random histories of six joins, drains and losses of racks, against ideal nodes | Each ended whole and balanced. With two copies, a lost rack cost 1.0 to 2.8 copies for each that it held |
