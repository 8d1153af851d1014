# A lease said to discard its bytes, and used the read

**Found by** a model tester.

**How it showed.** After its head died, `release()` counted a view's read on the other copy and then raised `LeaseInvalid`. A `with` that a failed renewal ended counted too. And the only reader of a replaced value was too late if its work outlasted the TTL.

**Cause.** The check came after the count, and any exception that left a `with` counted. The node judges a replaced value only under a live lease.

**Fix.** Views are checked first. `LeaseInvalid` that leaves a `with` gives the read back. Inside its `with`, a lease on a `reads` object renews itself. One outside a `with` does not, since a leaked lease must end within the TTL.

**Tests.** In `reads/`: `release_counts_a_view_whose_check_then_fails`, `lease_that_raises_lease_invalid_still_uses_its_read` and `only_reader_is_too_late_for_a_replaced_value`.
