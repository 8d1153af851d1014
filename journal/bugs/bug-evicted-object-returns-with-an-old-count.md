# An evicted `reads` object came back with an old count

**Found by** a model tester. 22cea203 has it too.

**How it showed.** 1,500 `reads=2` objects had one abandoned lease each, so one read made them evictable. A node was killed and
restarted under put load while each was read once. 11 to 30 then reached two more readers. Only the surviving copy had evicted them.

**Cause.** The returning copy kept an old value, with its old tally, if the head held that version (`on_check_reply`).
The tally was left to the head's repair, which sends nothing if the head evicts the object first.

**Fix.** The head answers the check of a counted value by sending it down the chain, and an unchecked copy adopts the tally that comes
with it. A value whose tally matches the head's is settled by its fingerprint, and is not sent.

**Test.** `tests/bugs/cases/reads/evicted_object_returns_with_an_old_count.py`. It showed the bug in 6 of 6 runs without the fix, and
passed 32 of 32 with it.

**Cost.** A counted value that was read while a copy was away crosses the network once more when that copy returns. The repair's rate
limit counts only the check, and not those bytes.

**That is a new bug, and open.** A model tester saw 212 MiB sent where 3 MiB had been, at `--repair-rate 4MiB`. On a link of 100 Mbit/s, `ready` came after 19.5 s, for 1.6 s. No put failed.
The fix stays, since the old bug was a wrong answer. Sending the tally alone would end this one, and was not tried. `cluster/returning_node_is_sent_counted_values_past_the_rate` shows it.
