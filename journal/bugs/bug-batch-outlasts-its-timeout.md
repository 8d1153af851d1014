# A batch waited for a dead node once for each window

**Found by** earlier models, and shown by a model tester of the clients.

**How it showed.** 100 puts of one key took 11.1 s with a timeout of 1 s.

**Cause.** Each repeat of a key begins a window, and giving up on one gave the next a moment more.

**Fix.** Once a call has given up, what it has left for the nodes that were failing then fails at once. Other nodes still get theirs.

**Test.** `Waiting.ABatchWaitsForADeadNodeOnlyOnceThoughItRepeatsAKey`.

**Cost.** None.
