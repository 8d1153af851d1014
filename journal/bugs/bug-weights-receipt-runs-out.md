# `publish` hung for ever behind a slow rank

**Found by** a model tester of the connectors.

**How it showed.** Rank 0 took `timeout` + 20 s longer to write than rank 1. Both then waited for ever, with
the whole set stored.

**Cause.** Rank 1's receipt had a ttl, and ran out before rank 0 looked for it. Each saw that the other was
alive.

**Fix.** A rank that waits puts its last message again every 20 s. That covers orders as well as receipts.

**Test.** `test_a_receipt_that_runs_out_before_rank_0_has_written_comes_again`.
