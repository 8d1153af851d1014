# Repair took a job's standing window for spare room

**Found by** a model tester of the core, in [the fix for starved repair](bug-repair-starved-by-writers.md).

**How it showed.** Four nodes were 66% kept, and 14% was a window of `keep` objects with a day's `ttl`: put one, then remove the oldest. Samplers filled the rest
with `reads=1, wait=`. One node was lost. Within 10 s a node was 100% kept, every put to it was `Full`, and its repair was not done. 4 of 4 runs.

**Cause.** Repair leaves a tenth of a node spare, and counted every new object with a `ttl` towards it. The window was that tenth, so the samplers gave up all of their room.
The window frees nothing until a put succeeds.

**Fix.** Only objects that go without any put count: those with `reads`, queue items, and those whose `ttl` is at most a minute.

**Tests.** `RepairRooms.OnlyLaterObjectsThatGoByThemselvesAreSpareRoom`, which had asserted that an hour's `ttl` counts. The tester's program on real nodes then made 2,700 to 3,400 steps in 6 s, where it had made under 10. It judges a rate, and so is not among the cases.

**Cost.** `keep` objects with a longer `ttl` now stop repair at 90% of a node, as those with none do. A window whose `ttl` is under a minute can still be slowed to the pace of that `ttl`.
