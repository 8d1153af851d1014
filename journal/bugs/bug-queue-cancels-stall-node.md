# Cancelled takes stalled a node

**Found by** a model tester of the work queues.

**How it showed.** With 100,000 items held and 2,000 waiting takes cancelled, plain calls took 8 to 10 s, and held items went to second takers.

**Cause.** Each cancel walked every held item under the registry's lock.

**Fix.** Held items are indexed by claim, and a client sends a node's cancels in one message.

**Test.** `Backlog.AbandonsAClaimWithoutLookingAtOthers`.

**Cost.** One more tree entry for each held item. `Hold` has a list of claims.
