# A failed publisher's ttl ended the winner's weights

**Found** by a model tester. Weights with no ttl vanished, if the table had been full when the loser woke.

**Cause.** The key that keeps the name was put after the manifest, and its refusal was ignored.

**Fix.** A publisher with a ttl puts that key first, and is `Full` if it cannot. The winner removes it, by version, once its set is the only one. If a
winner with a ttl does so while the loser is paused between its two puts, keeping the name again needs room.

**Tests.** `tests/bugs/cases/weights/losers_ttl_ends_the_winner_on_a_full_table.py`.
