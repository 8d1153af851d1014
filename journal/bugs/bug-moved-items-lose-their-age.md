# Items that moved lost their place in the order

**Found by** the recorder.

**How it showed.** After a drain, takes passed over items for others of a third of their age.

**Cause.** An item's age was only in its copies' memory. A repair or a restart started it again.

**Fix.** The 30 bits that held an item's age at a load now hold the time of its arrival, by the segment's clock. Every copy of a value
carries the age, so puts, fills, merges, loads and restarts are one mechanism. Items of earlier releases have zeros there, and start at the upgrade.

**Other options.** A letter from the head, as for leases, would need an entry for every item of a backlog, and would not outlast a restart of all.
Units of 32 ms would not wrap for a year, but would shuffle a loaded queue.

**Cost.** Milliseconds wrap after 12 days. So a record says six days at most, and each copy moves older ones up twice a day.

**Test.** The cases `queue/moved_items_lose_their_place_in_the_order` and `queue/restart_makes_items_young`.
