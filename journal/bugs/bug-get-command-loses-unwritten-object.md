# A `leasehold get` that could not write lost its object

**Found by** a model tester of field failures.

**How it showed.** 10 of 10 `reads=1` objects were evicted after a closed pipe.

**Cause.** It abandoned the lease, which counted at its expiry.

**Fix.** It releases the lease unread.

**Test.** `test_a_get_whose_last_write_fails_gives_its_read_back`.

**Cost.** None.
