# Repair took a job's standing window for spare room

**Found by** a model tester of the core, in [the fix for starved repair](bug-repair-starved-by-writers.md).

**How it showed.** Four nodes were 66% kept, and 14% was a window of `keep` objects with a day's `ttl`: put one, then remove the oldest. Samplers filled the rest
with `reads=1, wait=`. One node was lost. Within 10 s a node was 100% kept, every put to it was `Full`, and its repair was not done. 4 of 4 runs.

**Cause.** Repair leaves a tenth of a node spare, and counted every new object with a `ttl` towards it. The window was that tenth, so the samplers gave up all of their room.
The window frees nothing until a put succeeds.

**Fix.** Only objects that go without any put count: those with `reads`, queue items, and those whose `ttl` is at most a minute.

**Tests.** `RepairRooms.OnlyLaterObjectsThatGoByThemselvesAreSpareRoom`, which had asserted that an hour's `ttl` counts. The tester's program on real nodes then made 2,700 to 3,400 steps in 6 s, where it had made under 10. It judges a rate, and so is not among the cases.

**Cost.** `keep` objects with a longer `ttl` now stop repair at 90% of a node, as those with none do. A window whose `ttl` is under a minute can still be slowed to the pace of that `ttl`.

**Still open.** Another model tester made the window a queue: take an episode, put its next turn, and then say `done`. Those items count as spare, and the job stops in the same way, in 3 of 3 runs:
`cluster/repair_stops_a_job_whose_episodes_wait_in_a_queue`. So judging by kind has failed for this input, and a node cannot see that an item's `done` waits for a put.

**Tried.** A model counted no items as spare. This case and the one of a queue's limit then passed in 3 of 3 runs, though the job crawled. But repair beside a plain backlog, which had taken seconds, left over 1,000 copies missing after 40 s, in 3 of 3.
That is the commoner job, so it was not kept. No rule on a node can serve both. Take a second job that says `done` even if its put has failed. The nodes see the same calls from both until repair has taken the last room, which only the second can spare.
To stop once a wait ends in `Full` is too late, since a copy that has been made is not given up.
It needs copies that do not fit at all: 84% on four nodes here, and over 98% on sixty.
