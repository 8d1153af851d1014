# Every node heads

## The problem

One node of a [replica set](replica-sets.md) headed all of its partitions. That saves packets for named keys. But a placed put from the other node's host crossed a link to the head, and came back as the copy.
[On 60 machines](../speed/placed-puts-on-sixty-machines.md) we sent 1.2 times the bytes of memcached placed alike, and bytes decided the rate. A crude trial on six hosts had cut a byte's crossings from 2.7 to 2.1, for 8% more of the nodes' CPU.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| A tail heads a few partitions | [Tried before](../bugs/bug-backlog-on-a-tail.md): a host's whole backlog then lies in a few units of repair |
| Only the partitions that placed keys use have a second order | The same, and two kinds of partition |
| A writer on the tail's host sends both copies | A change to replication, which may still come |
| **Each node heads an even share** | Chosen. Clusters of up to five did so already, so it removes a rule |

With three copies or more, a set's chains are rotations of one ring, so each node still has one next copy. Heads are shared in each shard too, since one host's values go only where its node heads, and a shard has a fixed part of the table.

A restart now ends in handovers. Those used to wait until every partition was at rest, which a large cluster seldom is, so they also begin once the map has stood for 3 s. A cluster of `3f245ef8` hands over half of its partitions, 256 at a time, and moves nothing.

## What it gains and costs

Twelve hosts in namespaces, 200 puts a second each for 6 s, with placed keys read on other hosts. One run each. These are counts at the bridge, and the two builds differ in other commits too.

| | Crossings of a byte: before | After | Packets for an object: before | After |
|---|--:|--:|--:|--:|
| By reference | 2.95 | 2.39 | 8.6 | 8.0 |
| Named | 3.30 | 3.35 | 9.5 | 10.1 |

Among 60 nodes a batch of 64 named puts meets about 40 heads, where it met 27, and so do counted reads. That is arithmetic, and CPU was not measured. Other reads need not pay it: a client can keep to one node of each pair, whatever the chain's order.

## Wrong guesses

- Nothing but the order of chains was thought to change. But a second join among 60 then moved 155 copies and not 132: the balancer prefers the donor with the largest set, and had counted partitions with the same holders in the same order. It now ignores the order.
- Dealing all of the first map's heads anew changed the draws of small clusters too, and a drain among four moved one copy more. Only sets take turns.
- One simulated silence took 1.55 s to fail over, against a limit of 0.95, in an early draft. It did not come again once the first map changed, and its cause was not found. The trace of a later run showed handovers beginning beside a suspect, which they no longer do.
