# Several streams for one large read

## The problem

A read from another host, and the fetch that fills a mirror, used one connection and one fetch thread. Clouds cap a flow at 5 to 10 Gbit/s, and a
window caps it on a long round trip. We had [dismissed more streams](relay-speed.md#not-tried) on paper, since "one reader thread is bound by its
own receive copy".

## What could be measured

**Not the two cases that prompted this.** The kernel has neither `fq` nor `netem` ("Specified qdisc kind is unknown"), so no run had a cap on each
flow, or a delay. Changing the congestion control from BBR was refused too. That left loopback, where we use Reno, and a veth pair between two
namespaces, with or without a `tbf` cap on the whole link.

`0ee7bd8` has the variants as switches, and `bench/streams`, which times them in random order within each round. A change is the median of the rounds'
ratios. The node was the released one, `7d1b70d`. It shared 8 cores of an EPYC VM with the readers and with other work, and a cell has 3 to 31
rounds. Where the code was the same, cells differed by up to 6%. No read failed or was wrong.

## Options

A read of 8 MiB or more was dealt out at chunk boundaries, with at least 4 MiB to a stream. Rows that repeat are separate runs.

| Link | Read | One stream, GB/s | 2 streams | 4 | 8 | 4, with a thread each |
|---|---|--:|--:|--:|--:|--:|
| Loopback | 512 MiB | 2.7 | +9% | +7% | +11% | +271% |
| | 512 MiB | 3.6 | -8% | -5% | | +218% |
| | 16 of 16 MiB in a batch | 4.1 | -9% | -13% | | +163% |
| | 4 readers of 128 MiB | 11.3 | -2% | -6% | | +55% |
| | 25 readers of 32 MiB | 20.2 | +6% | -5% | | -1% |
| veth | 512 MiB | 2.1 | +67% | +62% | +32% | +138% |
| | 512 MiB | 1.8 | +41% | +26% | | +129% |
| | 16 MiB | 1.4 | +52% | +24% | | +90% |
| | 16 of 16 MiB in a batch | 1.6 | +53% | +20% | | +131% |
| | 4 readers of 128 MiB | 3.2 | +27% | +38% | | +49% |
| | 25 readers of 32 MiB | 2.4 | +38% | +54% | | +69% |
| 25 Gbit/s | 512 MiB | 1.8 | +51% | +18% | 0% | +66% |
| 10 Gbit/s | The five kinds above | 1.0 to 1.2 | -5% to +1% | -7% to +5% | | 0% to +7% |

With no least share, two streams on loopback cost a read of 1 MiB 13%, one of 2 MiB 10%, and one of 4 MiB 2%. On veth they gave 54%, 61% and 70%.

A mirror is filled a slice at a time. For one reader of 256 MiB, against one stream and slices of 2 MiB:

| Streams, and slice | 1, 8 MiB | **2, 2 MiB** | 4, 2 MiB | 2, 8 MiB | 4, 8 MiB | 4, 16 MiB | That, with threads |
|---|--:|--:|--:|--:|--:|--:|--:|
| veth, 1.19 GB/s | -2% | +42% | +34% | +47% | +24% | +16% | +31% |
| 10 Gbit/s, 0.95 GB/s | -1% | +18% | +11% | -5% | +6% | -10% | -6% |

With 25 readers of four shards, every variant was between -17% and +5%, and the quartiles spanned about 25 points.

## The choice

**Two streams, on the caller's thread, for each read of 2 MiB or more.** That takes in a mirror's slices as they are. A read is simply halved, so
a batch needs no dealing out. Each half is a whole read to the fetch layer, with its own stamp after its own bytes.

| As kept, against one stream | Loopback | veth | 10 Gbit/s |
|---|--:|--:|--:|
| 512 MiB | +2% | +55% | +1% |
| 2 MiB | **-11%** | +78% | +1% |
| 1 MiB, which is not halved | +6% | +2% | 0% |
| 16 of 16 MiB in a batch | -2% | +105% | +3% |
| 4 readers of 128 MiB | +3% | +58% | +1% |
| 25 readers of 32 MiB | -3% | +34% | 0% |
| 512 MiB through a new mirror | | +20% | +2% |
| 25 readers of four new mirrors | | -2% | -2% |
| `relay` by TCP, with a standard error of 1.3% | -1.9% | +0.1% | |

**On separate machines** a flow was limited by more than its link. `leasehold get` of 200 MB, in turn, took 3.4 to 3.9 s with `7d1b70d`. With two streams it took 1.8 to
2.2 s in seven runs, and 4.0 s in one. With a round trip of 60 ms, 192 MiB took 5.1, 7.3 and 7.3 s, against 3.3, 4.9 and 4.2. Four streams were not run there.

**The gain on veth may not carry over to a card.** BBR saw a least round trip of 4 µs there, and kept the window at 290 to 510 KB. So it shows
what a second stream does for a flow that is limited by its window, and not how often real flows are.

- **Four streams** beat two only with several direct readers, whom mirrors usually merge. Under a cap of 5 Gbit/s on each flow they should win, and
  that is the run to make on a real network.
- **A thread for each stream** is the fastest for a lone reader, and the only variant that passes one core's 3 to 4 GB/s. But it did no better for mirrors,
  which are the usual way to a large object. On a full link it took up to 2.8 times the client's CPU, from cores that are the job's. A caller who has cores to spare can
  read ranges of one lease on its own threads.

**Connections.** A calling thread that has made such a read keeps three to that node, not two.
If all of 3,000 clients read large objects from all of 60 nodes, a node has 9,000 in place of 6,000, and a client 180 in place of 120. Four streams would
make that 15,000 and 300. These are sums, not runs. Idle fetch connections are never closed.

**Failures.** The trial retried a part only if its own lane had moved in the last second. A half that broke early, or was refused a connection by a
full node, would then have failed a long read that one stream used to finish. Now it is enough that either lane has moved, and only the missing half is
fetched again. For 3 s after a failure, reads from that node are not halved. A node that is slow to greet can still delay such a read by 500 ms.
`tests/cluster/streams_test.cc` has these cases but the last, and a node killed in the middle of a read.

## Wrong guesses

- "One reader thread is bound by its own receive copy." Only on loopback.
- "Larger slices will fill a mirror faster." Not on a link with no delay, at least. The fetch and the copy into the node take turns.
- Our first mirror runs showed up to +120% for 25 readers. The near node had another host name than its readers, so nothing was mirrored.
