# A job's limit

**The problem.** One program could stop every other. On three nodes of 256 MiB, a queue made 3,720 cycles a second alone and none beside a program that leaked `keep` objects or queue items.
Beside one that flooded plain puts, all of its 200 cached prompts were evicted. `stat` could not say whose the memory was.

Only the chosen options were built. The others were turned down by argument, and have no numbers.

## Where the limit is enforced

| Option | Verdict |
|---|---|
| One counter for the cluster | A round trip in each put, and the job could still fill one node |
| Nodes borrow credit from each other | It fits uneven keys, but needs a protocol that survives failovers, and a cap for each node anyway |
| Only the head refuses | Leases are mostly on the last copy, so the head does not see the leaked ones |
| **Each copy has a share, by the partitions that it holds** | Chosen. No message is needed, and the map moves the shares. A value must fit in a share, and uneven keys are refused early |

## Whose an object is

The record in the segment had a place for a job's number. It has been taken out again. A number would miss the objects put before the job was created, would have to travel in every repair, and could outlive its job.
The key's prefix says the same with no stored state. Each shard keeps four bytes for each slot in private memory, and fills them in steps whenever the prefixes change.

## Whose object is evicted

| Option | Verdict |
|---|---|
| Search the node's queues for the job's objects | A small job in a large node scans for long |
| Count a job's plain objects as kept | No new code in the evictor, but repair could not evict them, so plain objects would cost kept ones their second copy |
| **A queue for each job in each shard, on the slots' own links** | Chosen. A lease touches as many cache lines as before. To the rest of the node the objects are still evictable, after all others |

A job has one queue, so the default policy's exception for unread objects does not apply within it.

## Waiting

A refused put could have asked again after a pause, which the client already does. But a large put would starve, and a job that uses its limit as backpressure would run at the rate of the pauses.
So each job has a line on each node, in front of the node's own. Its puts do not wait in the node's line, where they would claim what other jobs free.

## Removal

A client that removed the objects itself could be paused, and go on after the job had been finished by another and created again. So only nodes do it, and each remove names the job that it is for. A head refuses it unless that job is being removed.

An idle job goes in two steps, since a client may connect between the last look and the edit. The first step turns new connections away, and is undone if any node has seen a client by the time that it takes effect.

## What it gains

The same three nodes, with two jobs of 160 MiB. All processes shared four cores, so a busy neighbour also takes processor time. Each figure is one run of 3 s, and the two columns are of different builds.

| The neighbour | Queue cycles a second, and prompts left, with no jobs | With jobs |
|---|---|---|
| None | 3,720, 200 | 5,552, 200 |
| Floods plain puts | 3,317, 0 | 2,784, 200 |
| Leaks `keep` objects | 0, 0 | 4,291, 200 |
| Leaks queue items | 0, 130 | 4,335, 200 |

## What it costs

`bench/python/job_cost.py --duration=3s --writers=2 --readers=3 --loaders=3 --read-delay=200ms`, on four cores of a busy AMD EPYC. These are objects relayed a second, as the median and the range. The clients did not use the job's secret.

| | No job | At its limit | Overcommitted |
|---|---|---|---|
| First version, 7 rounds | 41,300 (34,200 to 44,600) | 39,200 (32,900 to 44,300) | 38,900 (34,300 to 45,700) |
| With victims and the queue's back prefetched, 4 rounds | 38,200 (36,700 to 38,700) | 36,900 (35,600 to 38,400) | 34,500 (32,100 to 39,600) |

The aim was under 3%, and these runs do not show it. The medians are 4 to 10% lower, and the ranges overlap. What the prefetching gains is lost in the noise too.
In a profile of the first version, the store and the jobs' code had 17.9% of the nodes' samples with no job, 18.3% at the limit and 19.6% when overcommitted. Comparing prefixes added 0.6%.

## Wrong guesses

The first design evicted every job's objects last. A job whose limit is beyond the memory would then leave mirrors and other keys no room at all. So only the limits that fit are sheltered, smallest first.

With no other key left, the first version took from the job that held the most. A flood with a huge limit could so evict a larger job that was within its own. Overcommitted jobs now go first.

A stand-in gets a share though it holds none of the old objects. Through six faults on four nodes, a leaking job came to hold 134% of its limit.

## A refused put evicted the job's objects

A question about room took its charge at once, and a charge evicts. So one copy emptied the job's share for a put that the other then refused.
Puts of 7 MiB with no `wait`, in a job of 8 MiB on two nodes, against two readers of a 2 MiB object, for 8 s:

| Design | `Full` | Of those, after evicting |
|---|--:|--:|
| A question is charged | 68 | 68 |
| A question gets a promise, which the reservation redeems | 30 | 13 |
| Its victims are also earmarked against readers, as a node's are | 11 | 0 |

## The rules in full

These are the details as of 0.4.0. [The manual](../../docs/guides/jobs.md#the-limit) has what a user needs of them.

A value that has been replaced or removed counts until its last lease ends, which takes up to the lease TTL if its reader has died. One that only a save still needs counts only once the memory outside all limits is used up. The job then evicts nothing, and puts that need a victim wait for the save, within their `timeout`. A tiny object counts as its part of the object table, which by default is 64 bytes on a node of up to 16 GiB.

**Each node enforces its own share**: the limit, times the part of all partitions that the node holds. With 60 nodes and two copies that is a thirtieth of the limit. So a job cannot fill one node.
While partitions move, and for a minute after, a node allows at least what an even spread by `--memory` would give it. Its share falls only once what has left is erased.
But a put is refused once the share of one of its key's nodes is used up, which is sooner than the limit if values are large or many keys are in one group.
Choose a limit whose share holds at least ten of your largest values.

| At the limit, a put | When |
|---|---|
| Evicts the job's own plain objects, least recently used first | That makes enough room |
| Borrows the room for a moment | It has up to 4 KiB and replaces an unleased kept value that is no smaller, or frees a dead publisher's weights, or has `/.record/` in its key, as the records of TransferQueue's checkpoints do. A node lends a job the cost of 16 such values at most |
| Waits until the job frees room | It has `wait` |
| Raises `Full`, which names the job and says what holds its share | Otherwise. A value that is larger than the share never fits |

A large put evicts only once every copy has promised it room. Reads of the objects that it needs as victims wait for it, or for 1 s if its client stalls.

Repair is never refused for a limit. While a node is down, the nodes that stand in for it get its share, so a job can end up over its limit: by half on three nodes, and by less on more. Lowering a limit evicts plain objects, and removes no others.

**Other keys do not evict a job's objects.** A full node evicts those that belong to no job first. It takes a job's only if what is kept, leased or being written outside the job leaves it no choice, and then from the job that holds the most. A new put first waits for up to 0.5 s for a victim that repair is sending. A mirror never does.
The same holds in each of the object table's 32 shards, where a group lies. A job may have more than its part of a shard, but it is then the first to lose plain objects there, and its new keys are `Full` before its kept ones take another job's part.

Before an idle job is removed, every member holds back new requests under its prefix. If any has had one, the job opens again and they go ahead. That needs etcd.
