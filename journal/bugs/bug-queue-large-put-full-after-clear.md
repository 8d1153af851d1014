# A large put just after `clear()` is `Full` on empty nodes

**Found by** a model tester.

**How it showed.** Up to 2% of puts of 40 MiB were refused by empty nodes of 64 MiB.

**Cause.** Not proved. The clear's fence refuses the first attempt after its upload, and the second may ask for room while a copy still holds the first one's.

**Fix.** A put that was turned back as stale waits up to 1 s for room, whatever its `wait`.

**Test.** The case `large_put_after_clear_is_full_on_empty_nodes`. Without the fix, 5 to 17 of its 500 puts were refused.

**Cost.** On a node that is truly full, such a put is refused up to 1 s later.
