# Wrong answers about lost values

**Found by** a tester and a reviewer, which were models.

**How it showed.** After a loss and a rollback, values with one copy said `lost` once they had been consumed or removed. And `remove` of a lost value returned false, as for a key that never had one.

**Cause.** A node judged only by the term in the key's name.

**Fix.** Such a key leaves a tombstone, and misses while that is there.

**Tried and undone.** The first `remove` of a lost value was made to fail with `lost`. That broke a tester's program that only tidied up after a loss, and TransferQueue's clears remove their keys in the same way. A job that has made a value again should not fail as it removes the old key, so `remove` still returns false.

**What is left.** These tombstones get a sixteenth of the table, and beyond that the old answers return. A key that was removed before the loss still says `lost`, since only the lost node knew of that.

**Tests.** `one_copy/reloaded_one_copy_values_say_lost_once_they_are_read`. `one_copy/remove_says_that_a_lost_value_never_was` is open.
