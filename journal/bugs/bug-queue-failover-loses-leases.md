# A failover gave held items to a second taker

**Found by** a model's comparison of the guarantees with those of 0.2.0.

**How it showed.** A taker held 50 items, and their head was paused until it was marked down. A second taker got all 50.
0.2.0 promised one taker if the old head could reach the new one. That had been narrowed to heads that are not marked down.

**Cause.** Leases were only in the head's memory, and the new head awaited the word of an old one only if that was listed as up.

**Fix.** A head tells its copies of each grant, renewal and hand-back, in the acknowledged letters that carried counts. A copy that
takes over honours them. A take whose node does not answer abandons its claim on all the others, since a copy may know of a lease
that the taker never heard of. Without that, 50 of 50 such items waited for the TTL.

**Test.** `Handovers.ALeaseHolds*`, `QueueAcrossNodes.LeavesAnItemWithItsTakerWhenItsHeadIsKilled`, and the cases
`queue/head_that_is_marked_down_loses_its_leases` and `queue/take_whose_reply_dies_with_its_head_hides_items`.

**Cost.** One message and its answer to each copy that a take touches, which the take waits for. The items of a taker that dies with their
head now return at the TTL, not at the failover.

At first a take did not wait. The test that kills the head straight after a take then failed about one run in four under load.

Two designs were rejected. Waiting out a TTL at each failover would stall a part of every backlog for 30 s at each step of a rolling restart.
Having a take wait for the copies with no limit would starve the items behind a cut between two nodes, since only a stuck write made a failover. That was [mended later](bug-queue-leases-lost-in-restarts-and-cuts.md).
