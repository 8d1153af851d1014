# A put timed out while its room was being made

**Found by** a model tester.

**How it showed.** With `timeout=2` it evicted over a million objects, and was `Unavailable`.

**Cause.** A node told of its progress only at each quarter of `--stall-timeout`, and the client's time counts from the last such word.

**Fix.** While the timer evicts for a request, the node says so every 50 ms.

**Cost.** One round trip to each copy every 50 ms, for as long as such a put takes.

**Tests.** `BetweenSteps.TheClientSoonHearsOfProgress`, and the case `store/put_times_out_while_its_room_is_made`.
