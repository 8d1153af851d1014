# The client's straight path

**There is still one read path, and it is only about a tenth shorter. Awaited gets from many tasks cost less than half of what they did.** A second, straight path was not built.

## The problem

A lone get ran 9,600 instructions in the client, against memcached's 940. That is 2 µs on a warm core. But a thread that has slept runs cold, and the get touched 860 lines of code and 270 of data, in 147 functions.
An earlier trial bypassed rounds, drivers and reactors, and touched 380 lines of code. On 60 quiet nodes it saved 2.6% of all CPU time with 32 readers, and 5.7% with 192. It had no Ctrl-C, no polling and no second try.

## Where a reader's time goes

This is `relay` by reference on 16 hosts, on four cores of a busy machine. A model took the profiles.

| Share of the readers' samples, % | 2 readers | 24 readers |
|---|--:|--:|
| Sending, with the waking of nodes | 37 | 21 |
| Being switched out, and in again | 12 | 25 |
| Receiving | 12 | 7 |
| Copies and checksums of ours | 8 | 5 |
| The library's other code, roughly | 12 | 20 |

So in batches no straight path could save much, and [releases](releases-ride-for-a-millisecond.md) were tried first. The 860 lines were spread evenly: 210 for holdings and results, 155 for the lookup, 150 for the connection, 130 for the round and its driver, and 80 for the reactor.

## Why there is no second path

To halve the lines, all of those must go. But a lookup now chooses its copy by recent waits, notes each node's wait, and races a second try beside the first. A straight path must either repeat all that, or give its request up when it is late, which is what the race was built to end.
A straight transport under the same lookups would save about 140 lines. It reads the nodes in turn, so one slow node would be taken for all that come after it.

## What was trimmed

A call of up to four keys keeps its lists on the stack. It skips the steps for misses, failures and counts if it has none, and the release of what its node has released. These are callgrind's, with the caches emptied before each call.

| Instructions; lines of code | At `8edbc661` | With races and corks | Trimmed |
|---|---|---|---|
| One get | 9,642; 863 | 10,239; 907 | 9,465; 833 |
| Two keys, leased and released | | 21,420; 1,054 | 19,135; 954 |
| Sixteen | 90,820; 1,033 | 97,872; 1,080 | 91,889; 1,020 |

The last two columns include corked releases, which have since been removed. So the trims only pay for the new features. No gain in time was shown, or looked for.

Two more were dropped. Not to probe an idle connection before a lookup saves a system call, but the lookup must then be able to begin again, and [an earlier bound](what-reads-can-still-save.md) showed no gain.
Not to poll a connection whose part is over would hide its end from a later write of the same call.

## Awaited gets

With 256 tasks that get 4 KiB by TCP from two nodes, the executor's thread used more CPU time than Python's. The guess was its system call for each get. Most of it was stacks: only 64 were kept, and the rest were mapped, faulted in and unmapped for each get.

| Each adds to the last | CPU µs for a get | Segments |
|---|---|---|
| Before | 53 | 1.44 |
| The lookups of one turn share a send | 47, 43 | 0.15, 0.14 |
| Stacks are kept while waves of tasks need them | 23, 21 | 0.43, 0.13 |

Values of 32 KiB gained nothing from either. The node took a run of them for one batch, which is better fetched, and each task then made its own fetch. Such lookups now allow the run 4 MiB.
That took the segments from 1.5 to 0.65, and saved no time: the values' copies then faulted in three fresh pages each. With those in blocks that are used again, a get took 65, 48 and 45 µs, beside 75, 84 and 78 a minute earlier on a busier machine, and 60 at first.

## `reads=` stays dearer than a tenth

Beside plain puts, at 9,000 a second, it took 5.5 messages against 3.9, and 329 µs against 271. Readers cost the same, and the nodes 248 against 190.
A count is a write that both copies must have before its reader returns. So a node's part of a batch is six messages, where a plain one is three. The nodes' extra time is spread over the write path: no function of ours had over a twentieth of it.
Only waiting for more counts to share a message could change that, and every reader would wait with them. It was not tried.

On twelve separate machines `reads=` relayed 0.67 of what plain puts did, and its read calls took 179 ms against 53. So the client's round trips were counted. The suspect was a lookup that the tail sends on to the head, but only a client's first call meets that.
The one to spare was in `abandon()`. A lease that has been read whole and is abandoned sends a count that is no read, and waited for both copies to have it. `relay` abandons 1% of its leases, so a call of 64 keys made 1.64 such trips in turn, and not one.
The janitor now sends that count. If it is lost, the lease's claim expires, as that of a reader which really crashed does.
Here, calls of 1 MB took 3.9, 4.1 and 4.0 ms before, and 3.2, 2.8 and 6.5 after, while the machine's load was four times its cores. Programs that never abandon a lease gain nothing.

## Large values and wide calls

These ran by TCP on the same four busy cores. Calls of 15,000 and of 150,000 values of 2 KB, on four nodes, cost the same for each key. A lease that is held takes about 600 bytes.

| The client's CPU µs for each key | 15,000 | 150,000 |
|---|--:|--:|
| `get_many_into` | 1.9 | 1.8 |
| The same, with `reads=` | 3.9 | 3.6 |
| `lease_many`, `read_many` and `release_many` | 5.1 | 3.6 |

A value of 16,000 MiB was put, and read by ranges, by a client whose memory peaked at 77 MB. Another client's small gets took at most 10 ms meanwhile.
Each lookup of it brings all its checksums, which are 1 MB. They are now coded in one copy, which took a `get_into` of 4 KiB from 1,415 µs to 595. A `read_into` under one lease takes 61, so that is the way to read many ranges. Grants of only a range's checksums were not built.

Large reads cost a client 0.30 s for each GB, of which most is the kernel's one copy, and the node about 0.1 s. So four cores of clients allow 13 GB/s. On eight quiet Zen 3 cores that they shared with their node, four clients read values of 128 MiB at 11.3 GB/s by loopback, in one run that also compared every byte.
