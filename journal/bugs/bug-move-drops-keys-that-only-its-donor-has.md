# A move dropped the keys that only its donor had

**Found by** a model tester, who traced a key that was listed and then missed in a recorded run.

**How it showed.** The tail had evicted 100 plain keys, which were leased at the head. The head was drained to an empty node, and all 100 missed.

**Cause.** A joiner is filled by the copy before it, which was the tail. The head then left with what only it had. The first guess was the reverse, that a move copies only what the head has.

**Fix.** A move begins with a handover that puts its donor last of the copies in sync (`planner/donors.cc`). The joiner so gets just what the donor has, and the others keep theirs. A fill from any other copy does not count.

**Not built.** The donor could send its values past the other copies. They would then have no order with the writes of their keys, or with misses.

**Cost.** A move of any copy but the last takes one more edit, and that partition's puts wait for it, as in any handover. A drained node now sends all of its copies itself.

**Tests.** `recorded/move_drops_leased_keys_that_only_its_head_has`, and `Planner.AMovesJoinerIsFilledByTheCopyThatItReplaces`.

With the handovers, six nodes under ThreadSanitizer took 25 to 36 s to share out their copies, where their test allows 30. A member that is under half full now has three times as many moves in flight.
