# Items that were handed back after a move stayed held if the taker exited

**Found by** a model tester.

**How it showed.** About 195 of 600 stayed held for the rest of their leases.

**Cause.** The last attempt, at exit, went by the map of the last renewal.

**Fix.** If a head refuses that, the client fetches the map and tries once more.

**Test.** The case `items_handed_back_after_a_move_stay_held_when_the_taker_exits`.

**Cost.** Such an exit can take up to 2 s longer if nodes are silent.
