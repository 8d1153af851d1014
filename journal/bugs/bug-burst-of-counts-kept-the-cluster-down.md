# One burst of counts kept the cluster down after the calls had ended

**Found by** a model tester.

**How it showed.** 1,500 readers each got 1,000 values once. A minute after their calls had ended, every put was `Unavailable`, and a node had run out of files.

**Cause.** Each client sent all its unanswered counts again every 8 s, and each repeat cost a write of the whole tally on every copy.

**Fix.** Repeats begin with eight counts, double only as they are answered, and back off with jitter to 4 s. A head answers without a write if it added the count in this term, and no count of that partition has failed since.

**Tests.** `reads/burst_of_counts_is_sent_again_in_full`, `CountsTest.RepeatsBackOffUpToALimit` and `ReadCounts.ARepeatCostsAWriteOnlyIfTheCountWasNeverAcknowledged`.

**Cost.** After a failover, a large batch of counts takes up to seven more round trips. A count still costs its whole tally, so k readers cost k squared.
