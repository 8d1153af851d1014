# With `release=False`, `release_unread` did not give a read back

**Found by** a model tester.

**How it showed.** The `reads=1` object was evicted once the lease had expired.

**Cause.** Such a client spends its lease as the read ends, and nothing could undo that.

**Fix.** A second count of a spent lease takes it out of the tally. The object is held until the lease expires, so it is safe in between. Spending only at the lease's end would leave objects kept for ever if the reader exited and the node restarted.

**Test.** `reads/release_unread_counts_without_release` and `Claims.AReaderThatNeverReleasesCanGiveItsReadBack`.

**Cost.** One more round trip.
