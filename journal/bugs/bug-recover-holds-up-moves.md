# A partition that waited for `recover` stopped every move

**Found by** a model tester, on real processes.

**How it showed.** A new node got no share.

**Cause.** Moves wait for holders that are about to return, and a partition with no absent holder counted as such.

**Fix.** One with a lost layer does not count.

**Tests.** `partitions_to_recover_stop_all_moves`.

**Cost.** None.
