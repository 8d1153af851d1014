# Leaving a lease's `with` did not check a view that was still in use

**Found by** a model tester.

**How it showed.** A reader decoded one view, looked through a second, and was paused past the TTL. Its `with` ended normally, with 4 MiB of other objects' bytes in its array.

**Cause.** The lease forgot a view that only arrays referred to, and relied on the check of a newer view, which was skipped once that one was closed.

**Fix.** Each view made inside the `with` leaves the lease owing a check. Only the view's own `with` settles that, and only if nothing points into it any more.

**Test.** `clients/lease_with_skips_the_check_of_a_view`, and `python/tests/test_leases.py`.

**Cost.** One more check where an array outlives its view's `with`, which by TCP is a round trip. The lease is renewed until then.
