# `remove_prefix` leaves out of its count the keys whose copies are all down

**Found by** a model tester.

**How it showed.** It said 335, and removed 400.

**Cause.** No node that is up knows those keys.

**Open.** Not changed. Failing the call would break weights and TransferQueue in an outage that they survive, and a flag needs a change of
the interface.

**Test.** `cluster/remove_prefix_undercounts` in `tests/bugs`, which is expected to fail.
