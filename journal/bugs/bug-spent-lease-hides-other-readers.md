# A lease that was never released hid other readers

**Found by** a model tester, with no fault.

**How it showed.** Just after a `release=False` get or an `abandon()`, four healthy readers all got the same `reads=1` objects, 100 of 100.

**Cause.** Lookups do not wait for the leases of callers that have had the object and will never release. The head took every lease for one of those if none expired later than they did.
But all the grants of a quarter of the skew bound share one expiry, and an older lease expires sooner. The tester showed that too, with `reads=2`.

**Fix.** The head lists the unreleased tokens that have been spent, given up or renewed, and passes just those.

**Rejected.** To open a new window for the next grant. An older lease of a healthy reader would still hide behind a newer one that was spent.

**Cost.** About 100 bytes of the node's heap for each `reads` object with such a lease in force, and 10 for each further lease. A dead reader's lease is waited for until it expires, a quarter of the skew bound longer.

**Tests.** `reads/readers_pass_each_other_after_a_spent_lease`, `ReadCounts.ASpentLeaseHidesNoOtherOfItsWindow` and `NorOneThatIsOlder`.
