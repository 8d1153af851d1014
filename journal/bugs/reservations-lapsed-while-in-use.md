# Reservations lapsed while their writers lived

**Found by** a model tester, on real processes.

**How it showed.** Ten named puts that waited for memory took a queue with `max_items=2` to 10 items. After a node's pause of two TTLs, half of the renewed reservations went to another sampler.

**Cause.** Nothing renewed the reservation that a put makes for itself. A node that woke ended reservations before it had read the renewals that were waiting.

**Fix.** A put renews its item's reservations while it runs. After a gap between ticks, a node ends none for as long as the gap, up to 2 s.

**Tests.** `named_puts_that_wait_for_memory_pass_max_items` and `paused_node_ends_a_reservation_that_is_being_renewed`.

**Cost.** None.
