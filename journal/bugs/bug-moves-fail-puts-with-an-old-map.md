# A drain failed the puts of clients with an old map

**Found by** a model tester of the cluster.

**How it showed.** With no fault, 2 to 145 of several hundred thousand puts ended in `Unavailable` at once, while two of four nodes were drained. With one copy, any drain did it.

**Cause.** The old head carried a put into its own term, and answered `Unsure` as it left the chain. The retry asked about everything since the put's floor. That was from
the client's map, which was older than the next head's log.

**Fix.** `Unsure` gives the write's version. If no other attempt is in doubt, the retry asks about no earlier term.

**Test.** `Network.ARetryAsksAboutNoTermBeforeThatOfAnUnsureWrite`. The tester's script now has no failure, with one copy or two.

**Cost.** None was found. A write whose answer is lost still goes by its floor.

A first version raised the retry's `first_floor` to just below that version. That broke the simulator's rule for floors, and the term is enough.
