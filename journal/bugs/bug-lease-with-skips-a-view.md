# Leaving a lease's `with` did not check a view that was still in use

**Found by** a model tester.

**How it showed.** A reader decoded one view, looked through a second, and was paused past the TTL. Its `with` ended normally, with 4 MiB of other objects' bytes in its array.

**Cause.** The lease forgot a view that only arrays referred to, and relied on the check of a newer view, which was skipped once that one was closed.

**Fix.** Each view made inside the `with` leaves the lease owing a check. Closing the view settles that, but only if nothing points into it any more. At first only its own `with` did, so `release()` after `close()` freed nothing, as a model tester found (`clients/release_inside_a_leases_with_frees_nothing`).

**Test.** `clients/lease_with_skips_the_check_of_a_view`, and `python/tests/test_leases.py`.

**Cost.** One more check where an array outlives its view's `with`, which by TCP is a round trip. The lease is renewed until then.
