# Shards that were put after their set was freed stayed for ever

**Found by** a model tester of the connectors. The case of a frozen publisher was a known limit.

**How it showed.** Rank 0 raised, and the launcher killed rank 1 a moment later. Up to 481 MiB of kept shards
outlasted two publishes and `weights.remove`. A publisher that was killed as it woke left the same. So did one
that was killed just before a `weights.remove`.

**Cause.** Sets were found only by their slots, and rank 0 had removed the slot. `remove` also spared any set
whose claim had yet to run out.

**Fix.** `publish` and `remove` wait out silent claims, list the name's shards, and free those that have no
slot (`src/weights/strays.cc`).

**Test.** `Weights.ShardsThatArePutAfterTheirDraftWasFreedGoWithTheNextPublishOrRemoval` and
`Weights.RemovalWaitsOutADeadPublishersClaim`.

**Cost.** Each `publish` begins with two more listings, one of them of the current set's shards. `remove` may
wait 2.5 s.
