# A large put just after `clear()` is `Full` on empty nodes

**Found by** a model tester.

**How it showed.** Up to 2% of puts of 40 MiB were refused by empty nodes of 64 MiB.

**Cause.** Not proved. The clear's fence refuses the first attempt after its upload, and the second may ask for room while a copy still holds the first one's.

**Fix.** None yet. A put that was refused as stale could wait briefly for its own room.

**Test.** The case `large_put_after_clear_is_full_on_empty_nodes`, which is expected to fail.

**Cost.** None.
