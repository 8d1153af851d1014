# A put waited at one copy, evicted there, and was refused by the other

**How it showed.** By reading, and then in `LargePuts.ThatWaitAtOneCopyWhileTheOtherFillsEvictNothing`.

**Cause.** A wait ended in real room, which evicts. The other copies' promises had been given back by then, and all promises of slots had lapsed, on a lone node too.
A promised put could also be held back by the claim of one that began to wait after the promise.

| Option | Verdict |
|---|---|
| Keep the other copies' promises through the wait | Not built. Many waiting puts would be promised all of a healthy node, [as they once held it](bug-waiting-put-emptied-its-other-copy.md) |
| Wait without a place in the queue, and ask all again | Not built. Two full copies would never say yes together |
| A wait ends in a promise, and then all are asked again | Chosen |

**Fix.** A question can queue. Its promise lasts as a reservation does, and to other puts those bytes are being written. Room is taken only just after every copy has promised bytes and a slot, and on all side by side.
A promised put passes the queue. On a lone node a put still waits for real room, and renews its slot each second.

**Cost.** Two more round trips after a wait in a cluster, less one for each further copy. A large put that does not wait saves that one.

## Readers who lease the victims

A promise bound other puts, but no reader. Readers could lease the remaining victims while a put was evicting, even on one node. The put then waited for them, or was `Full` if its `wait` was over, and what it had evicted was gone for nothing.
No order of steps prevents that.

| Option | Verdict |
|---|---|
| The put waits for real room at that copy, and keeps every promise | The first fix. It did nothing for a put whose `wait` was over, and is removed |
| Evict all victims under all the shards' locks | Not built. Every read would stop while a large put evicts |
| Mark the victims first, and evict once all are marked | Not built. It needs a second pass and a new state for each object |
| **Count the bytes that evicting puts still need, and grant no lease that would leave fewer** | Chosen: `Earmarks` |

Such a read is told to try again. It is held back only if nearly all that could be evicted is needed, and for at most 1 s after the put's client was last heard of.
With no earmark, a lease costs one more load. `Victims` in `room_queue_test.cc` tests it.

## Stalls, slots and jobs

A model wrote `RandomWriters` in `src/cluster`, a seeded test of waiting and stalling writers beside jobs and a full shard. It found the second and the last of these.

| A put had evicted, and was refused, when | Fix |
|---|---|
| Its client stalled for over 1 s after the promises, and readers leased one copy's victims (`store/put_of_a_stalled_client_evicts_and_is_refused`) | A client whose promises are 0.5 s old asks for them again. That time doubles, so that a slow link passes |
| A reader leased the one object that it was to evict for its slot | A put with a promise may then take one of the slots for overwrites |
| Its client stalled for over 2 s with its room, and the promise of its slot lapsed | That promise lasts as long as the room |
| On a lone node, its job evicted for it, and it then waited in vain for the node's memory | An only copy promises bytes like any other |

**Cost.** On a lone node too, a wait now ends with two more round trips.

**What no fix reaches.** On a full node, a value's bytes can land only where its victims were. A copy or the client may fail after that, or the client may stall between two sends.
Undoing the eviction would need free memory for all that is in flight, which is the same objects evicted sooner.
