# Puts that the tail refused had evicted at the head

**How it showed.** `store/waiting_puts_empty_and_block_a_healthy_node` failed in 2 runs of 12 when it shared its cores. The first guess was a race among reservations.

**Cause.** A put under 4 MiB does not reserve. The head takes room when the frame begins, and so evicts for all that is in flight before the tail has refused any.
Reading found two more ways. The same held for slots in a full table. And a question about room bound nobody, so a copy with room for one put said yes to dozens.

| Option | Why not |
|---|---|
| Ask the next copy before every eviction | A round trip for each put in a full cache, which is the usual state |
| Copies advertise their room | It is out of date just when a node fills, and needs a timer |
| The head keeps the value on the heap until the tail has answered | One more copy, and the head may then be full itself |
| Reserve at the tightest copy first | Fails when several heads share one tail |
| Keep a margin free, and evict only after a put is confirmed | The same bound as the fix, but it always gives up the margin |

None of these was built.

**Fix.** What is evicted for a refused put stays free and serves the next, so the harm is the peak in flight. A copy before the last now evicts only while its unconfirmed puts fit in 1/64 of its memory, which the store may leave free anyway, or of a shard's slots.
Beyond that it answers `ReserveFirst`. The client halves its burst, and reserves for a put that is turned back alone. A yes to a question is now a promise, which evicts nothing and binds other puts.

**Cost.** Two atomic additions for each put. A batch of more than 1/64 of a full node sends some of its bytes again.

**Slots.** A reservation names no key, so it promised bytes and no slot. A reserved put that was then refused for want of a slot had evicted its own size on every copy, and on a lone node too.
Eight puts that raced for one slot left 16 MiB of 64 free (`store/put_that_finds_no_slot_has_evicted`). So a mere question is not enough, and each copy now promises a slot as well.
The request travels with the question about bytes. With one copy there was no such question, so there it costs a round trip.

**Left, by reading.** Promises were [not kept through a wait](bug-waiting-put-evicted-and-was-refused.md). A promise counts a record of the usual size.
