# A `limit` piled items on tails, where they could not be repaired

**Found by** a model tester.

**How it showed.** With a backlog of 80% of the room, four copies stayed missing after one loss.

**Cause.** A tail heads four partitions, and got as large a share as a head.

**Fix.** Tails get no share.

**Test.** The case `limit_piles_a_backlog_on_tails_that_is_not_repaired`.

**Cost.** Under a limit, a put from a tail's host crosses the network once more.
