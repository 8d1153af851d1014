# `remove_prefix` left out of its count the keys whose copies were all down, and gave no sign

**Found by** a model tester.

**How it showed.** It said 335, and removed 400.

**Cause.** No node that is up knows those keys. A range tombstone removes them when their copies return.

**The exact count has no fix.** Two clusters that differ only in what the dead nodes hold look the same to every node that is up.

**Fix.** The call says when its count is a lower bound, as a listing says that it is partial: `PartialListing` in Python, `partial` in C++,
and `removed at least N` from the command.

**Rejected.** Ending in `Unavailable`, as `remove` does. The removal is whole and lasting, and a job that cleans up after each step would die of an
outage that it now survives.

**Test.** `cluster/remove_prefix_undercounts`. It asked for the exact count, which nothing can give. It now asks that every key is gone, and
that the call says "partial" if and only if its count is short.

**Cost.** None.
