# Restarts and cuts gave held items to a second taker

**Found by** a model's review of the guarantees, whose promise of one taker had a condition that excused it.

**How it showed.** A taker held 50 items, and a second got all 50 after both copies were restarted in turn. So it did when a head that was cut from its
copies leased them and was then killed, and when a lone node restarted.

**Cause.** A lease was only in memory, and a take went on after 0.4 s without the copies' answer. A new head took its own ignorance for freedom.

**Fix.**

- A take is answered only once every copy in sync has marked the claim in its segment, and only if the head still serves then. Otherwise the items are taken back,
  and withheld until that copy answers or has left the chain. The head complains of it as for a stuck write, so a cut ends in a failover.
- Renewals wait for nothing. A head that takes over without its predecessor's word counts every lease that it knows of from that moment.
- Each copy records in its segment whether it knows all of a partition's claims (`src/queue/briefings.h`). One that has joined, been merged into or replaced a
  lost copy does not until its head says so. If it becomes the head first, it withholds the old items for one TTL.
- A letter names its term, so that a head that wakes late cannot undo a later lease on a copy.

The simulator and the chaos checker no longer excuse two takers at a failover.

**Tests.** `Handovers.*`, `WorkQueue.OutlivesItsNodeAndOnlyOneDoneSucceeds`, which had asserted the second delivery, and the cases
`queue/restart_in_turn_gives_held_items_to_a_second_taker` and `queue/lease_granted_in_a_cut_is_lost_with_its_head`.

**Cost.** No item is given out from a partition whose copy is silent or down until it is replaced, which `done` already waited for. A crashed taker's items return
one TTL after a failover or a restart, not after its last renewal. Old items wait one TTL after a merge, as when all of a partition's copies were down while other nodes ran.
Each lease changes the item's record on every copy, at its start and its end.

**Not chosen.** Waiting out a TTL at every failover needs none of this. But it stalls a part of each backlog for 30 s at each step of a rolling restart, and all of a queue
that has a small `limit`. Nor can a copy tell a head that died from one that was cut off first, so it cannot wait only in that case.

**A gap in this fix.** A model tester got 16 to 21 of 320 held items from a merge that took over a TTL. The head had answered the renewals of items that it still lacked, and
took them for free when they came. Such a renewal now withholds what the merge brings for as long as it lasts. `Handovers.ALeaseHoldsThatIsRenewedBeforeASlowMergeBringsItsItem` shows it.

**A wrong guess.** The first case for the cut passed on the old code. Its filter went by the sender's group, which a closed socket no longer has, so the letter got through
once the head gave the link up. With the fix, that late letter hid the recalled items for a TTL. The taker now abandons such a claim at the copies (`--late`).
