# A count needed room for its value, and waited behind its repair

**Found by** a model tester.

**How it showed.** With one of three nodes dead and the others 75% full, 32 of 144 releases used a read and were never confirmed. Three gets of a `reads=1` value all returned it while repair sent it over a slow link.

**Cause.** A count for a value that the stand-in lacked was turned into a put of that value, after the head had changed its tally. And every operation waited behind a fill of its key.

**Fix.** The stand-in [keeps a note of the read](../replication/notes-of-reads.md). The wait behind a fill is open: letting a count pass it brought a consumed value back in the simulation of moves, seed 18, and was undone.

**Tests.** `reads/count_beside_a_full_stand_in_is_used_but_never_confirmed`, and in `ReadCounts` the tests with `StandIn` in their names. The open half is `reads/counts_behind_a_repair_give_one_value_to_every_reader`.

**Cost.** A note takes a slot of the table until the partition is whole.
