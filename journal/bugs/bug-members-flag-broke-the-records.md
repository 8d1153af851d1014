# A member's new flag made a release's records unreadable

**Found by** the fixtures of 0.4.0, as soon as they were captured. It was never released.

**How it showed.** Every node of a cluster refused its segment: "the segment's copy of the map is not in this version's format".

**Cause.** `Member::expected` was added to a list that format 7 already had, after that format had been released.

**Fix.** It is a list of its own at the end of an edit, and the format is 8.

**Test.** `tests/cli/test_upgrade.py`, on the `5f1b319` archives. They also cover values of one copy with a missed removal, packed arrays and queues with readers.
