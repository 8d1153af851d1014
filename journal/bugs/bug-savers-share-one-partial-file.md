# Savers shared one partial file

**Found by** a model tester.

**How it showed.** After `cp -al` of a killed saver's folder, a save to the copy overwrote the first folder's save. A link that was turned during a save made it rename another saver's remains over a good save. A child that a saver had forked kept the folder locked. Saves had mode 644. By reading, two hosts whose `flock` is local would write one file.

**Cause.** Every saver opened `leasehold.save.partial` by its path, reused what it found, and relied on `flock`.

**Fix.** A saver opens the folder once, creates a file of mode 600 under a random name, and renames it within that folder. An `fcntl` lock only tells a live saver's file from remains. A mapping with `MADV_DONTFORK` holds the lock, so no child has it.

**Tests.** The cases `save_writes_through_a_hard_link`, `save_publishes_another_savers_partial_file`, `dead_savers_child_keeps_the_folder_locked` and `save_makes_a_private_save_readable_by_all`.

**Cost.** Another user can load a save only after a `chmod`.
