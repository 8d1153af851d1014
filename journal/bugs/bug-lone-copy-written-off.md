# With one copy, a node that was away for 30 s lost its keys

**Found by** a model's review of the documents, and shown by a model tester: half of the kept keys missed, though the segment was whole.

**Cause.** A timer wrote the holder off, so that its keys would miss and be made again.

**Fix.** The timer is gone. Only an empty successor or `forget` writes a node off.

**Test.** `Planner.ALoneCopyIsLostOnlyWhenItsNodeIsForgotten`, which replaces the test of the timer. The simulator no longer excuses every loss with one copy.

**Cost.** With one copy, the old keys of a node that never returns are `Unavailable` until it is forgotten, as they are with more.
