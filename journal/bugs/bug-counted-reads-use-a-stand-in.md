# Counted reads made a stand-in count as used

**Found by** a model tester. **It is open, and no fix was tried.**

**How it showed.** Eight nodes were stopped in turn beside gets of `reads=60` objects, and the last two rebooted. 31% to 39% of kept keys were lost, and counted.

**Cause,** by reading. A note of a read raises the partition's last version to 1, so the farewell lists it. To leave that version out may fix it.

**Test.** `cluster/counted_reads_in_a_stop_in_turn_and_two_reboots`.
