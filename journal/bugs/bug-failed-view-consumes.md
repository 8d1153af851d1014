# A view that failed its check had still consumed its object

**Found by** a model tester of the core.

**How it showed.** A node was killed inside `with lease.view()`. The block raised `LeaseInvalid`, the caller discarded its work as the manual says, and the retry missed: 2 of 2 objects.

**Cause.** Making a view counted as the whole read. The client then reported it to the other copy.

**Fix.** A failed check takes the view's read back, and a later one that passes counts it again. A lease that had been read before the view was made counts either way.

**Test.** `reads/failed_view_consumes_its_object`.

**Cost.** None.
