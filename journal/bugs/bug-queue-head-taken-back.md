# A head that took a partition back had forgotten its leases

**Found by** a model tester of the cluster.

**How it showed.** A node that had restarted fell silent while it was being handed heads. The old head took them back, and gave 111 to 132 of 1,200 held items to a second taker.

**Cause.** A head that resigned dropped the leases that it passed on, though it stayed a copy. It relied on the next head to tell it of them again.

**Fix.** It keeps them, as any copy does.

**Test.** `Handovers.ALeaseHoldsOnAHeadWhoseSuccessorFailsAtOnce`. The tester's script now gives 0 of 1,200.

**Cost.** None was found.
