# The work queue

Two trainers that drained the same 2,000 `reads=1` rollouts each got all of them, and neither knew which keys
existed. The aim was a queue with no central server, built from what the store already promises.

## Items are ordinary objects

An item is a kept object whose key names its queue, so replication, repair, restarts and `ttl` needed no change, and no
stored format is new. The store tells the queue's index of each kept object that comes or goes, on every copy. So there
is no rebuild step: recovery and repair fill the index as they run. The key is printable and begins with the queue's name,
so that `remove_prefix` of a job takes its queues. A user's key of the same form is still stored and served as any other.

A lease is a record in the head's memory, not a folded lease. A kept object needs no protection from eviction, the stamp
shows a reader that it was freed, and with no read lease `done` frees the memory at once and needs no release.

A head can change while its node is up. Holding inherited items for a whole TTL would be safe, and would stall a backlog for
30 s at each rebalance. Copying each lease to the next node would cost a message for each take. Instead the old head sends
its leases when it resigns, and the new one holds inherited items for 1.25 s, which outlasts any map that may still serve.

That last is not so if one node has etcd to itself, and the rest [vouch for each other](failure-detection.md#with-one-member-silent).
Neither side can then write a partition that they share, so keys are safe. But a take writes nothing, and both heads gave out one item.
The old one called it a first delivery (seed 309111 at 0351b8c, and one more of 15,000). Refusing takes would stop a queue whenever a node
dies during an outage of etcd. Instead a node that serves on the word of all but one says of every item that it may have been delivered.

## A put that does not wait, and takes effect once

Retrying under a new key makes two items whenever the first attempt landed. These were considered:

| Design | Why not |
|---|---|
| Deliver only after a commit | The commit can be in doubt too |
| Ask the write log whether the first attempt landed | The log cannot speak once a partition has been restored or has moved. After two crashes, the item is restored and done within milliseconds, before anyone has asked |
| Copy the standby's bytes to the item's key, if absent (built, 9fbeaad) | It needs room in two places at once. In the simulator, 11 of the first 204 seeds never drained |
| Put an empty receipt at the item's key, and deliver the standby where it lies (kept, 2462e28) | 8 of 4,000 seeds did not drain, all on nodes of a few KiB where a repair had no room. Keys stall there too |

Both of the last two need the key to stay after `done`, for as long as a standby may exist. Only the writer knows that none
does, so it says so, one way, and only an item without that word leaves a receipt.

A receipt first named its standby by partition. The simulator made two standbys in one partition, and 10 of 584 seeds then
delivered both. It now names the hash of the standby's key.

In a chaos run of all 33 faults, 9 of 85,677 `done` calls ended in `Unavailable`, each because the log could not speak. While the
item is still there no attempt can have taken effect, so that case now skips the log. The same run had puts of 5 s when a node
reached clients but not its peers: pings blamed no one, so the writer tried its other chains in turn. A node that is in two failed
chains is now avoided. Neither change was measured alone.

## Waiting takers

A taker that waited on every node would cost 120 messages for each item, to be woken and to wait again. So it waits on one,
and nodes trade one-bit wants and offers. The woken taker then asks for the items itself. Granting them in the wake-up would
save a round trip, but a cancelled taker would hold them for a TTL, and behind an agent the node cannot see that it has gone.

At first every taker that came in a node's first 100 ms asked all nodes what they had. 3,000 that started together made 180,000
connections, and cost each node about 4.5% of a core over 22 s (busy machine). Now only the first does, and waiting takers cost 1.4%.

## Keeping items on their host

Six hosts at 300 Mbit/s, on a busy machine. Each row adds to the one above. Keyed `relay` gave 2,650 to 2,730 a second.

| Change | Items a second | Crossings for each byte |
|---|--:|--:|
| First version | 4,243 | 1.33 |
| A remote taker counts as starving after 1 s, not 100 ms | 4,249 | 1.36 |
| Takes of 256, not 64 | 4,068 | 1.43 |
| A node with takers advertises only items over 1 s old | 4,244 | 1.26 |
| An item is ready only once its writer confirms it (7978d95) | 5,754 | 1.04 |

The first three guesses blamed the rules of fairness, and were wrong. A batch arrives over many ticks on a slow link, and each tick
woke another taker for an item or two, until none was left for the rest.

**This does not hold at 60 hosts**: 1.84 crossings, and 1.2 times keyed `relay`, against 2.2 times at 6. At 30 hosts, 67% of the bytes
were taken remotely with 4 takers on each, and 23% with 12, though that run was slower, on a busy machine. The likely cause is that a
removal waits behind values on the link to the second copy, so takers spend most of their time in `done`, and an item must go at once to
any taker that waits. Untried: a link of their own for removals, a `done` that does not block, and reading from the second copy.

## Processors as the limit

By TCP an item crosses a socket three times, as it does with memcached written twice, and the queue adds a wake-up, a take and a replicated
removal. It reached 0.84 of memcached's best case and 1.8 times Valkey's lists; the goal was twice the better. Shared memory gained only 9%.

Its first profile showed a fault outside the queue: a put that had filled its ring spun until the node caught up. Mending that
(70f410e) took a client's CPU for each item from 41 to 16 µs, on a busy machine.
