# Another write's reply acknowledged a slow put

**Found** by a model tester. A kept put of 384 MiB on a link of 400 Mbit/s returned halfway through its transfer, beside small puts to its group. The
loss of the head then lost it.

**Cause.** A partition's request ids wrapped after 524,287, in a few seconds, with no check for one in flight.

**Fix.** An id in use is passed over. Slow requests also have numbers of their own, since the late reply to a piece or to an abandoned attempt is in
no table. Wider ids would have changed every frame. The tester's program passed after the fix. It needs 700,000 puts within the transfer, so it is not
in CI.

**Tests.** `src/replication/request_ids_test.cc`.
