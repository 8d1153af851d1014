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

That last is not so if one node has etcd to itself, and the rest [vouch for each other](../cluster/failure-detection.md#with-one-member-silent).
Neither side can then write a partition that they share, so keys are safe. But a take writes nothing, and both heads gave out one item.
The old one called it a first delivery (seed 309111 at 0351b8c, and one more of 15,000). Refusing takes would stop a queue whenever a node
dies during an outage of etcd. Instead a node that serves on the word of all but one says of every item that it may have been delivered.

A take picks its items, looks each up under its shard's lock, and withholds those that it cannot serve. A map that came in between had the old head pass on leases
that no taker would hear of, and those items then waited for a TTL. One rolling restart of five left two items held for over 20 s and never delivered, which fits. I found the race by reading, and did not catch it
in the act. The simulator cannot, since a take is one step there. A lease is now passed on only once it is in a reply, and 20 more restarts had no such stall.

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
and nodes trade one-bit wants and offers. The woken taker then asks for the items itself. Granting them in the wake-up
saves a round trip, but a taker whose machine has died would hold them for a TTL. So only one that asked within 100 ms gets them that way.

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

That held only at six hosts. [Its own entry](queue-speed.md) has what happened at 60, and the other limits of speed.

The first profile showed a fault outside the queue: a put that had filled its ring spun until the node caught up. Mending that
(70f410e) took a client's CPU for each item from 41 to 16 µs, on a busy machine.

## Asserting the 20 ms and the order

`simulate --queues --time-limits` runs 2 to 8 nodes with no faults, and up to 0.5 ms each way. Its takers wait or work, beside nodes or apart.
It fails if any item and any taker have both waited for 20 ms, which is stricter than the p99 that is promised. The measured p99 had been 2.3 ms, so
I expected it to pass. 35 of the first 66 seeds failed.

| Fault | Seeds that it failed | Mended by |
|---|---|---|
| A confirmation that the socket took in part waited for the writer's next call | About half | Sending it again, for a reply |
| The second's notice that no one waits overtook a want, on another thread's link. The item waited for up to 1 s | 1 of 300 | Ignoring such a notice for 100 ms after a want |
| After offers were passed, more was promised than there was. Each taker that came then left the item to the others, and they all asked again | 12 of 3,000 | The first to come has it |
| A home sent its taker to a node that had run out, once for each item that it had last heard of. That taker never waited, so no other node made it an offer | 1 of 5,000 | A node says so when a taker comes in vain |
| A taker that had waited for over 1 s lost an offered item, and its home did not tell of it again for a second. Twice in a row made 3 s, which the run counts as starving | 3 of 10,000 | Its vain request counts as a want |

I did not trace all of the 12, but none of them failed after that change. With all five mended, 14,000 seeds pass.

My first rule for order compared every two items, and 5 of 3,000 seeds broke it. The three that I traced were no fault: a taker that is sent to a node for its oldest
item fills its batch with younger ones there. The rule is now about a batch's oldest item.

## A late renewal hid a delivery

A taker that woke after its lease could renew it, and then hand the item back unread with its own count of deliveries. That undid another taker's, so the next was not told of a redelivery.

I first refused a renewal whose count was below the item's (4f1d81c). That was worse than the fault: a head that has been away remembers a higher count than its stand-in gave out, so it refused a live lease,
and 151 of 300 items went to a second taker. 3,000 simulated seeds had passed; an independent reading found it. No lease is refused now. An item whose lease is taken up again is reported as redelivered from then on.

## Taking the registry apart

A review by a model found one class that held every queue, the handovers between heads and one lock, and an item with 28 fields. Three steps followed, each with no change of behaviour:
the simulator's fingerprints were the same before and after, over 300 seeds of `--parts` and 400 each of `--queues` and `--time-limits`.

- `Order` has the lines of items, and `Backlog` their leases.
- An item's `Custody` is one of four states, in place of three flags. Its `Claim` and what the store has been told are types of their own. `stalled`, `standby`, `confirmed` and `inherited` stay flags, since they are independent.
- `QueueState` is one queue, and `Directory` the table of them. `Registry` still has the handovers.

One lock still covers every queue. A lock for each would need a shared one for the map, and a third for the letters to copies, which every take writes. The simulator has no threads to check that with, and no measurement has yet shown a wait for the lock.

## The mechanism in full

These are the details as of 0.4.0. [The manual](../../docs/guides/queue.md#when-a-node-fails) has what a user needs of them.

An item is an ordinary kept object, with a key under `NAME/~queue/`. So `ls` lists items, `get` reads one, and
`remove_prefix("job7/")` takes a job's queues with the rest of it. The writer picks a key in a partition that its own
node heads. Each copy keeps an index of its items in memory, and the head leases them. `done` is a removal, and of
two removals only one finds the item.

The parts of an item are kept objects in one partition. With the last, their head adds an empty item, the *seal*, which is leased as any other.
`done` turns the seal into a receipt, which shuts out repeats, and then the parts are removed.
A `remove` of any of the keys writes a receipt of another kind, which goes with the last part. So a new head finishes a removal that the old one began.
A part whose `ttl` has ended cannot be read, and keeps its memory until its item has a receipt. That takes a moment, or up to 10 minutes while its partition cannot be written.

An item with readers has no seal. Its head keeps a *ticket* for each reader that is not done: an empty item in that reader's own queue, `NAME/~queue/READER`, which is also its name in `stat` and `/metrics`.
A reader ends its turn with one write, the last of the parts that it adds, or an empty one. The head admits that only for the reader's present ticket, and takers see the other added parts only once it is stored.
The head then removes or replaces the ticket, and after the last reader it writes the receipt. All of this follows from the stored parts, so a new head or a load goes on from them.

A reservation is an empty kept object in its item's partition, which the head removes when the item is finished or renewals stop. Writers that want a place line up at the head of one partition, which the queue's name fixes.
The writer whose turn it is counts the queue on every node and stores its reservation. If it finds no room, it yields to any writer that is ahead of it in line. If it has lost its turn by then, it removes that and lines up again.

A taker waits on one node, its own host's if there is one. Among nodes that are equally near, it moves to the one that last
offered it items. That node tells each of the others once that it wants items, and again only after it has had an offer.
For writers and takers alike, a node that heads next to nothing is stood for by its partner.

| An item becomes ready, and | It goes to |
|---|---|
| A taker waits on its node | That taker, unless one elsewhere has waited 1 s longer |
| Takers wait only elsewhere | The node whose taker has waited longest, unless a taker of its own node comes first |
| The same, and the node's last put took over 20 ms | The same, but the offer waits for as long as that put took, up to 1 s. It does not wait if the node has had no taker for 1 s, or the other has waited for 1 s |
| No taker waits | The next to come. A node with old items tells the nodes that have takers, which send them there first. One that finds only much younger items there goes back |

The messages are in [`queue_messages.h`](../../src/wire/queue_messages.h).

### When a partition changes heads

A head tells the other copies of each lease as it grants, renews or ends it, and each copy marks the item in its segment. A take is answered only once every
copy in sync has done so, and the joiners too if those are fewer than `--copies`. While one is yet to join or is down, or has not answered for 0.9 s, its partitions' items are withheld, and the head complains of it
as for a stuck write. A taker that hands items back tells every copy itself, so they are
free after a failover though it has left by then.

After a failover or a restart, the head cannot tell when a lease was last renewed. It counts each from that moment, so a crashed taker's items return one TTL after it.

The new head withholds the items that it has taken over, which count as `taken` meanwhile.

| The old head is | They are withheld until |
|---|---|
| Up | It has passed on its leases and its counts of deliveries. If it cannot, they wait for one lease TTL and 5 s, and takers renew at the new head |
| Unknown, since the partition had none or the new head has skipped a map | Every holder that is up has said that its leases have ended |
| Down | One other node has the new map, in a cluster of four or more. Until then the old head may be serving on the word of the others |
| Down, and it had not yet told the new head of its leases | One lease TTL has passed. Takers renew at the new head meanwhile, and the renewal of an item that a merge has yet to bring starts that time again. That is so for a copy that has only just been filled, an old copy that replaces a lost one, and a partition that other nodes have stood in for |

### A put that meets a fault

After 200 ms with no answer, or longer if puts have been slow or are large, the writer stores a *standby* on other nodes
and returns. Once the first partition answers again, the standby's head asks it to put an empty *receipt* under the item's key.
If that succeeds, the first attempt can no longer land, and the standby is delivered. If the key exists, the standby is removed.
A node that is in no cluster has no standbys, and is waited for until the client's timeout.

A writer that has had its answer confirms so to the head, which tells the other copies. An item with no confirmation leaves a
receipt when it is done, so that a late standby finds its key. A writer that has placed no standby within 5 minutes raises `Unavailable`,
and a node refuses an attempt that comes much later, as from a writer that was frozen.

A receipt counts as an object, but no listing or lookup finds it, and no remove or `clear()` takes it. Its head removes it after 10 minutes, once every
partition has a complete copy up and no undecided standby of that item.

`clear()` and `remove_prefix` shut out the attempts that are still on their way. A writer that still waits sends its own again.
So does a take with a `min_step`, which therefore drops nothing later if its taker has died.

### Counts, limits and turns

Every copy keeps the count in its segment, and a repair copies it with the item. A merge takes the highest count.
A new copy that has no room for an item yet keeps its count in memory, and the 1,024 highest such counts in its segment. If it has more, restarts, and
the head is lost too, a partition's items get at least the highest count that was left out there.
While fewer than `--copies` machines are up, no item is given out: its delivery could not be counted, and `done` could not free it.

While the chains of a limit are silent, writers ask their other copies,
and put on the next node only what is left of it.

The first writer in line asks every node for its count, and so does a take that waits for stragglers. Each asks again at most every 8 ms, or less often in a cluster of over 32 nodes.

A client with readers tells every node once, before its first put or take. A node that has started since then knows only its own items.
