# A model's attack on counted reads

A model that wrote none of [the new counting](../replication/the-count-decides.md) tested it on real processes, at 769e16c2. It read the code for suspects, ran random loads
that compare each object's deliveries with its `reads`, and ran the same programs on 3f245ef8.

## What broke

| Seen | Needs | In 3f245ef8 | Found by |
|---|---|---|---|
| A view of an object of 4 MiB or more ends the reader with SIGSEGV. Such objects are also mirrored, though the manual says not | Another node on the reader's host | The same | A random load with values of 5 MiB |
| Late gets return their values: 40 of 40 went to two readers, in 1.8 s | A whole chain restarts while counts are in flight. With one copy, that is one node | Grants were withheld | A random load with one copy: 2 of 5,107 objects |
| Leaving `with`, or the `get` command, succeeds though the count is unconfirmed and a rival has the value | A stall that outlasts `timeout` | Grants were withheld | Reading |
| A function under `aio.call` that asks for one key twice raises, and the value is lost | Nothing | Passes | Reading, after the next row |
| A batch that repeats a key has `None` in the later place, so a dict of it lacks the value | Nothing | Passes | A comparison with the release |
| A get with a `wait` misses at once, under `aio.call` or as a command. Six commands all printed one value | Rivals | Passes | Reading |
| The only reader is told that it came too late | An overwrite, and a lease that lapses or a head that moves | Passes | Reading, and the authors' hint |
| A get with a slow `decode` loses every value to a quick rival | Rivals | Passes | Reading |
| A list of gets' values raises under `aio.call`, in place of having `None` | A plain object in it, or two values that are one Python object | Not run | Reading |
| A `decode` that fails on a retried key becomes `Unavailable`, and the other keys have counted | A rival and an overwrite | Not run | The authors' hint |

The crash and the mirrors have one cause. A lease kept its key for two purposes, and a key that was there to count with was taken to mean "worth mirroring".
The first loads missed it since their values were small. They also missed the restart, though one killed all nodes three times: a count must be in flight just then.

Three small things have no case. A program's own SIGURG handler runs once more after a Ctrl-C during a count. If SIGURG is ignored, that Ctrl-C waits for the next blocking call to end, as it did in the release.
`_thread.interrupt_main(SIGTERM)` during a count drops the value.

## What held

| Trial | Size | Result |
|---|---|---|
| Four processes with threads and tasks: gets, batches, leases, views, cancellations and `aio.call`. Two or three copies; kills, lost segments, pauses, cuts, resets, drains, joins, saves and full nodes | 25,000 objects, over 100 faults | Exact, in the eight runs in which no reader crashed |
| Eight C++ threads through drains, pauses and lost segments | 15,000 objects | Exact |
| Leases held and renewed while heads leave and come back, with overwrites and removes | 9,000 objects, 30 faults | No reader too many, and no read lost |
| Twelve keys overwritten without pause under nine readers | 26,934 values, 11 faults | No reader too many |
| `reads` from 17 to 9,000 | 18 objects, 14 faults | Exact |
| Six leases on each object given back around a fault, and then eviction | 1,100 objects | None lost |
| A signal at a random moment of eight kinds of read | 30,000 interruptions | No value lost or given twice |
| A fork, a chained C handler, `set_wakeup_fd` or a loop's handler during a count | Once each | As documented |

It did not try jobs' secrets, damaged bytes, the loss of etcd, stepped clocks, uvloop, or any Python but 3.11.
