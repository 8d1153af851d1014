# Reading on other hosts, and a rig of uneven ones

## The problem

On several machines, `relay` gave each object to a reader on the writer's own machine. With hashed keys that hardly matters. For a store that keeps a put on its writer's host, it turns 2.7 crossings of a link into 1.5.
[The trial on 60 machines](separate-machines.md) sent keys by a bare datagram. Up to 2% were dropped, readers fell 6 s behind, and one sick machine ended whole runs.

## The choices

| Choice | Why, and what else was considered |
|---|---|
| One courier on each machine offers a call's keys by UDP, and repeats the offer until it is answered | A mesh of TCP needs 250 connections a machine, and an order of starting. Writers that wait for the answer themselves would lengthen the put waits that are being measured |
| A machine whose readers are behind declines, and the sender draws again | Delaying the answer instead lets the slowest machines collect every writer's window, so that no store could pass them |
| An unanswered offer never goes to a second machine | With `reads=`, the second reader would count a loss. What nobody took is `objects_not_handed_over` |
| On one machine, each node has its own boot id, and a client takes one of them | Network namespaces add a bridge to every message. The prototype changed the client's router, which would leave a switch for benchmarks in the product. Each client checks that it shares memory with exactly one node |
| Clients open with a ping to each node, and have 30 s | The 256 misses that they opened with needed every copy, so one stalled node failed them all |
| Slow hosts are pinned twice as many to a core | A cgroup's quota needs privileges, and makes a host stall rather than run slowly |

**A closed loop first ran far ahead of its readers.** Reads fall due up to 500 ms after a put, so a reader's lag shows late. With a writer on each of 60 hosts, memcached's read p99 was 3.3 s, and it lost 1,209 objects.
That was already with a bound on the work that a reader had been given. The cause was that all idle writers chose the one reader that had just caught up, before their puts. Choosing after the put, and counting the work at once, gave 0.34 s and no loss.

## What the rig shows

Sixty hosts ran in namespaces on 32 Zen 3 cores, two to a core, each with 4 writers and 6 readers. Cells are objects relayed a second for each host in closed loops of 8 s, twice, in turn.
With four slow hosts, they are the puts of the other 56. This is the first `put_under` that worked, where only one node of a pair heads.

| | Named keys | By reference | memcached, hashed | memcached, placed alike |
|---|---|---|---|---|
| Cores are the limit | 836, 812 | 1,129, 1,439 | 1,501, 1,550 | 2,238, 2,175 |
| Four hosts have half a share | 636, 660 | 1,672, 1,786 | 1,026, 1,068 | 2,193, 2,139 |
| Links of 200 Mbit/s are the limit | 118, 112 | 164, 199 | 226, 232 | 308, 300 |
| Four have half of that | 100, 90 | 214, 209 | 193, 183 | 289, 291 |
| Crossings for a byte, over all of these | 3.5 to 4.4 | 3.1 to 4.1 | 3.4 to 3.5 | 2.5 |

- The rig agrees with real machines that named keys run at about half of memcached, and that four slow hosts cost everyone a fifth to a third. Placed puts pass them.
- Leasehold's first row is low for a reason that was not traced. Its fill overran on every host, so the cluster may still have been moving partitions. An earlier run gave 938 for named keys.
- By reference, a new client's first puts went round healthy pairs and were sent twice, which has been mended since. That does not explain all of the crossings: 12 hosts had 3.4 with no put sent twice.
- With slow links, named keys failed 1 and 22 calls after 10 s with no answer. Nothing of Leasehold's was wrong or lost. memcached lost up to 25.
- Large rollouts outran 512 MiB nodes in one run: Leasehold lost 31 named and 35 by reference, and memcached about 5,000. That run says little else.
- The host kept back up to a third of the CPU time in the runs with limited links.

One of six hosts was also frozen whole, during the first of three runs by reference. The other five reported every time, with nothing wrong, failed or lost, and the tables named the sixth. 131 objects that had been offered to it were counted as not handed over.
