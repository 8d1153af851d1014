# Who may pass a put that waits for room

## The problem

Room went strictly first come, first served, so that a large put was not starved. A put that kept objects left no room for then shut
its node for all of its wait. Beside four of them, 1,500 of 1,500 small puts were refused at `dfb6289`.

## Options

A node cannot know whether a waiter will ever fit: objects may be removed or read, and leases may be renewed for ever.
The first four were ruled out by working through these cases, which became the `Waiters` tests.

| Rule | The case that breaks it |
|---|---|
| Skip a waiter that does not fit beside the kept objects | A steady flow of `reads` objects keeps it from ever fitting, though holding them back would serve it |
| Always leave small puts a slice of the memory | Puts that saturate the slice take back every byte that is freed |
| Hold puts back only while room grows | Leases that end in bursts are given away between the bursts |
| Claim everything that is freed | Rollouts that come and go beside 80% of kept objects soon hand all their room to a hopeless waiter |
| **Claim what is freed of the kind that is in the way** (`7964e67`) | Chosen. None of the 1,500 is refused, and a large put is served through a flow that takes whatever it can |

## Waiting on a second copy

A put reserves on each copy in turn, and its first room lapsed after `--stall-timeout` if the second was slow to come. Only the last row was built.

| Design | Why not |
|---|---|
| Hold the first room for all of the put's `wait` | A stalled writer would keep it as long |
| The client waits in short slices, and renews between them | It would lose its place in the second queue each time |
| **The node says "ask again" after a quarter of the timeout, and keeps the place** (06db68e) | Chosen. A stalled writer now loses its place too |

## A full table

A new value needs a slot before the old one gives up its own. So with `--max-objects` full of kept objects no key could be overwritten, and a
queue's item could not leave its receipt. Writing in place would leave nothing to go back to if the next copy refused. Instead, new keys do not
get a shard's last 32 slots (a8b528d), and a `done` that finds those busy tries again. Tombstones were at first kept from them too, which held up
removes. A joiner that lacks the item needs an ordinary slot, so with none its `done` ends in `Unavailable`.

## A standing backlog

A standing backlog of unread `reads` objects with a flow beside it looks, in bytes, just like a long queue that is moving. Trials told them
apart by holding the flow back, for twice as long each time. On three nodes with a backlog of 78% and six hopeless waiters, that got 51% of
small `reads` and `keep` puts refused over 4 s, and no plain one. The age of what is freed tells them apart without a refusal.
Only the last row was built.

| Where the age comes from | Why not |
|---|---|
| A time in each slot | A slot has no spare byte, so it needs a new segment format |
| The `on_kept` hook | It reports `keep` objects only, and not that a last read has freed one |
| The puts that pass the queue | The queue never learns when they leave |
| **The store notes the kept objects that come while anyone waits** | Chosen. With no waiter it reads one flag |

`Waiters.PutsThatWereHeldBackInVainGoOn` ran a flow beside a standing backlog until a put was refused, which no longer happens.
It now reaches its trial through later objects that stay.

## What is left

Trials remain where leases or writes are in the way, and where the older objects have left enough but later ones stay. A waiter cannot
know that those will stay, so there it still gets puts refused during its trials. While anyone waits, each change of a kept object takes
one lock that all shards share. That cost has not been measured.

## A wrong guess

Claims come from sampling the store's totals. We sampled once after each batch of requests, so a put and a release in one batch cancelled
out, and a steady flow showed nothing freed. Each write now takes a sample, while anyone waits.

## The exact rules in 0.4.0

A node that does not serve the partition, or has too few copies up, promises nothing. A put that would be refused for its slot or record is refused before it evicts. An `if_absent` put looks for its key again after each wait.

A promise evicts nothing. Until the put has its room, a read waits if its lease would leave too little to evict. Small puts skip this while they fit in a copy's slack, which is 1/64 of its memory or of a shard's slots.
A put that needs many thousands of victims gets them in steps, on the timer thread, so no other request waits for it.

The first 64 that wait have a claim, and so does any later one that is smaller than all before it. Each claims only what stands in its way:

| It would not fit beside | It claims room from |
|---|---|
| The `keep` objects alone | `keep` puts and reservations |
| Those and the `reads` objects | `reads` puts too |
| Those and what is leased or being written | All puts |

While kept objects that are older than it shut it out, it claims only the room that those free, so puts that come and go beside a standing backlog are not refused. Once they leave enough, it claims all that is freed.
If it has then held puts back for 100 ms and come no nearer, they get back the room that they had freed themselves. The next trial is twice as long, after a rest of twenty times the last.
An overwrite frees nothing, and a lease that comes and goes frees nothing unless it is on a later put.

A put that has waited at one copy keeps that promise for 10 s while it waits at the next, and for twice as long each further time. A put that waits for a slot has its turn in a line of that shard.
