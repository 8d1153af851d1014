# Small puts passed a large one until it ended in `Full`

**Found by** a model tester of the work queues.

**How it showed.** A put of 2 MiB failed after 20 s, while 38 MiB of later puts were stored.

**Cause.** It left the line every 500 ms, and lost the room that it had gathered.

**Fix.** Each wait in one place is twice the last, and a put with only one place to go stays there. An attempt that waits for long follows the map, so a silent node does not hold it.

**Test.** `tests/bugs/cases/queue/large_put_starves_at_limit.py`, and `WorkQueueByTcp.ALargePutKeepsItsPlaceHoweverLongItsRoomTakes`.

**Cost.** A put that has waited for long notices room elsewhere later.

The waits first stopped growing at 10 s, so an item whose room took longer was still passed for ever. In a cluster, `wait` must be up to three times as long as the room takes.
