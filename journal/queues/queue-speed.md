# The queue's speed

The aims were twice keyed `relay` where links are the limit, 90% of each node's rate at 60 machines against 6, twice memcached where processors
are the limit, and five times TransferQueue for tensors. All four were missed. The first two are now met, and the last but for dense fields by TCP.
The third is still missed. [The manual](../../docs/performance.md#work-queues) has the figures.

## Items left their host at 60 nodes

At 60 hosts a byte crossed the network 1.8 times, where the second copy needs only one. When a host's own takers were busy, some other taker was
always waiting. Fetching the item kept that taker from its own host's items, which then left too.

Each variant was a switch at `1f682c6`, on 60 namespaces with links of 100 Mbit/s. They ran for 6 s each, in three rounds, on a very busy machine.

| Each alone | Thousands a second | Crossings |
|---|---|---|
| Keyed `relay` | 7.0, 7.4, 7.7 | 3.1 |
| The queue as it was | 8.3, 5.3, 7.6 | 2.0 to 2.9 |
| A link of their own for removals and notices | 8.0, 7.6, 7.9 | 1.9 to 2.0 |
| `done` in the background, so that the next take waits meanwhile | 9.3, 9.4, 9.1 | 1.8 to 1.9 |
| Offer to the second copy's node first, and read from that copy | 7.1, 8.5, 8.8 | 1.8 to 1.9 |
| Own takers get a head start of 10 ms | 8.1, 8.6, 9.5 | 1.8 |
| An offer lasts for two puts' time, not 10 ms | 7.3, 4.3, 6.3 | 1.9 to 2.4 |
| **Own takers get a head start of one put's time** | 14.9, 16.1, 16.9 | 1.2 |
| **An offer gives way to a taker of the item's own node** | 15.9, 15.9, 15.7 | 1.2 |
| **Those two together** | 18.0, 18.6 | 1.10 |
| Those two, and the longer offer | 18.3, 18.7, 18.3 | 1.10 |

**The time spent in `done` was not the cause**, though everything had pointed there. With `done` out of the way, takers were still away, fetching.
The fault was the promise. An offered item was kept for a taker who needed hundreds of milliseconds to come, and a taker of its own node who came meanwhile was
turned away. Each offer that lapsed was then made again, to more nodes. Letting the near taker have the item only delivers it sooner.
A taker that has waited for 1 s still gets an offer that holds, so none starves.

A link for removals gained nothing. My guess is that they wait in the network's queues, which every connection shares, and not in the socket's.

A head start that fits within the promised 20 ms is too short to matter where a round trip takes ten times that. It would also need a finer timer than the node's 20 ms.
But where copying an item once has taken over 20 ms, no other host can have it in 20 ms. So the head start is the put's own time, and applies only above that.
The trial had no such threshold; on its links every put was far slower. On a quick network the head start never applies.

On 60 VMs, each node's rate went from 1,335 to 3,739, against 3,679 in clusters of 6. The earlier figure is from other VMs, and had its segments in `/dev/shm`, which cost keyed `relay` 8%.
In clusters of 6, two more runs gave 3,891 and 3,754, and began late on some machine.

The manual's rates are from `7ca3b5b`, before two [small repairs](queue.md) to leases and to starving takers. On the links of 100 Mbit/s, at load averages of 150 to 200, the build without the second gave 15.0 and 18.1 thousand,
and with it 13.8, 16.1 and 18.4. Each low figure is the first run of the queue on its cluster, with 1.3 to 1.5 crossings. I did not find whether the cause is the dialling or the busy machine.

### The ceiling on links

A link of 200 Mbit/s carries 920 items a second, before headers. Each host relays 650. It has two writers, each with one put in flight to a random second copy, so
probably some links have two senders while others have none. That was not measured.

## Processors as the limit

One machine runs 60 nodes and 32 takers, so a writer's node seldom has a taker. Counters at `7cdba18` showed what that cost, on 30 nodes and 16 cores. These are single runs,
on a machine so busy that only the counts are sound.

| For each call of a writer | Empty takes | Notices between nodes | Switches for each item |
|---|--:|--:|--:|
| As it was | 4.9 | 8.2 | 0.85 |
| A taker waits where its last items were | 1.8 | 3.1 | 0.63 |
| And offers give way, and items come in the wake-up | 0.9 | 2.2 | 0.50 |

Those are kept. On an idle machine they took an item from 142 to 127 µs by TCP, and from 130 to 108 by shared memory, while memcached stayed at 114.

The next trials (`9f17b55`) were switched every 80 ms within one run by shared memory, and have a standard error of about 1.5%. None is kept.

| Variant | Rate |
|---|--:|
| The second copy holds its answers within a value | -4.5% |
| The head holds its link until the client's batch ends | -2.0% |
| Both | -1.8% |
| A client is woken only for its last reply | -1.8% |
| Reads of 1 MiB, not 256 KiB | +1.3% |
| Ordinary stores into the ring; into the arena | -4.0%; -10.4% |
| A writer keeps to one node | +1.2% |
| Clients do not poll | -3.4% |

### The roofline

I took "one socket against three" to mean a third of the cost. It does not, on one machine. Values already went between nodes by reference. Running the same
load with items of 64 bytes splits the cost (`compare.sh queue --set max_size=64`, one run):

| µs for each item | With 64 bytes | With 27 KB | So the bytes cost |
|---|--:|--:|--:|
| By TCP: three sockets | 50 | 127 | 77 |
| By shared memory: one socket | 43 | 108 | 65 |
| Twice memcached's rate allows | | 57 | |

**The bytes alone cost more than the aim allows.** A socket that is fed by reference costs one copy, and so does the ring that replaces it. By shared memory an item is copied five times:
into the ring, into the arena, out of the socket, into the second arena, and to the taker. memcached copies it six times. Plain sockets with no store, for keyed `relay`'s 3.5 transfers, cost
88 µs on this machine. Their 283,000 a second is 1.5 times memcached.

A profile by shared memory, on 16 cores of a newer and busy machine, has no peak left:

| Share | Of |
|--:|---|
| 21% | Copies, checksums and the harness's comparison |
| 25% | Sockets between nodes |
| 13% | Waking and sleeping |
| 18% | The store, replication and the queue: two puts, two removals and a take. No function has over 1% |
| 5% | The heap |
| 18% | The rest, mostly the client and page faults |

Two copies could go, if writers wrote to the arena and the second copy received into its own. The first would let any client damage the node. Even with both gone, and their share of the bytes' cost,
an item would take about 82 µs, which is 1.4 times memcached.

Sparing sockets pays where they are dear. On 60 VMs, whose tunnel takes most of the CPU, the queue sends 25 segments for an item and memcached 70. It relays 1.7 times as much by TCP, and 1.8 by shared memory.
Of the 350 µs that a machine then spends on an item, 225 are outside the nodes and clients, nearly all for the one crossing that two copies need.

## Tensors in Python

Milliseconds for a step by shared memory, as medians of five on a busy machine. Both rows of each load already put a nest's arrays where they lie. Before, `encode` joined them first, which
was not timed alone.

| Load | | Put | Take | Decode |
|---|---|--:|--:|--:|
| 512 MiB in dense fields | Into fresh memory | 211 | 184 | 1 |
| | Into used memory | 165 | 28 | 1 |
| 32 groups of 8 rollouts | Through PyTorch's dispatcher | 93 | 3 | 43 |
| | Round it | 62 | 2 | 23 |

The dense put did not change between its rows, so that difference is the machine's noise.

- **Most of a take was the kernel clearing pages**, not the copy. A taker's large buffers now come back when the last array over them dies. They are marked free for the kernel to take,
  so that a trainer which is short of memory loses nothing by it.
- `values()` and `nested_tensor_from_jagged` cost about 0.2 ms each, in dispatch that is written in Python. The fields and the constructor that PyTorch's own pickling uses cost a fraction of that, but they are private.
- What is left of the small loads is Python's work on each sample's strings.

In three runs beside TransferQueue, on a machine with a load average near 100, the worst of the rollout loads gave 4.8, 8.6 and 2.0 times by shared memory, and 4.6, 5.0 and 2.2 by TCP.
The last was a step of 400 ms that took under 125 in every other run. An earlier run at a load of 30 gave at least 8.1 and 5.2.

Dense fields by TCP still miss. Five times TransferQueue allows about 200 ms for 512 MiB. Each put waits for both copies, and one thread of the head receives it, stores it and sends it on, at 2 GB/s. That is
260 ms, before a take of 90. Receiving straight into the arena would spare an eighth of that thread's work. The rest needs a put to be split over connections, which is not built.
TransferQueue keeps one copy.
