# A load delivered items that were set aside

**Found by** a model tester.

**How it showed.** A waiting trainer got up to 2,754 of 6,000 as new. A failover during a load made 355 of 3,000 ready again.

**Cause.** The load stored an item first, and then told only its head of the count.

**Fix.** The put carries the count to every copy. Parts carry it to their seal.

**Tests.** The cases `load_delivers_items_that_were_set_aside` and `load_loses_deliveries_in_a_failover`.

**Cost.** Every put is 9 bytes longer.
