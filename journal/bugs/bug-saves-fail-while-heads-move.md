# Saves failed while heads moved

**Found by** the recorder, and shown by a model.

**How it showed.** A client 150 ms from its nodes saved during a slow join. Its saves gave up after 10 s: "the partition of some keys is changing heads".

**Cause.** An attempt needed all 4,096 partitions to have one and the same head from the hold to the cut. The map was edited about 40 times a second.

**Fix.** Every node holds every partition, so no head takes a write before that partition's first cut. The client asks again until each has a cut, and of two takes the earlier term's.
An attempt is still lost if a member comes or goes, since that one was not held, or after the 2 s that a hold lasts.

**Tests.** The case `save/saves_fail_while_heads_move`, and `SnapshotSteps`.

**Cost.** One more round trip for each save.

[Two earlier designs](../testing/recorded-runs-with-jobs-and-saves.md#saves-while-partitions-move) gained nothing.
