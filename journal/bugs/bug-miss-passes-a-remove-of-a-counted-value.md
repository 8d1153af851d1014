# A miss passed a remove, and the remove then found nothing

**Found by** the simulator, with `--moves`, once another change had shifted its seeds.

**How it showed.** Two gets missed an unread `reads=2` value, and the only remove of its key said that there was none.

**Cause.** The gets had waited for the put, so they passed the remove that the head had begun since. Their miss told the later copies that the head lacked the value, and those dropped it.
The head was lost before the remove had arrived, and its retry found nothing. The rule that no lookup passes such a remove covered only last reads, and chains with a joiner.

**Fix.** No lookup passes a remove that has found its key. A second remove finds nothing, so a busy key still holds a read up for one more write at most.

**Test.** `ReadCounts.NorARemoveThatHasFoundTheValue`.
