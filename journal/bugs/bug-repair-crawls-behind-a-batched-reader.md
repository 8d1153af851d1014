# Repair crawled behind a trainer that reads in batches

**Found by** a model tester of the core, in [the fix for starved repair](bug-repair-starved-by-writers.md).

**How it showed.** Samplers with `wait=` kept four nodes full, the trainer read 1,000 rollouts at each step, and one node was lost. Repair got 0.2% to 0.6% of the room that was freed.
After 60 steps, 317 partitions still had one copy. With one read at a time it got a quarter, and ended in 10 s.

**Cause.** Only a put that had itself waited set room aside. When a batch was freed, the few waiters were served, and their next puts took all the rest without waiting.

**Fix.** Once a put that has waited is served, every put shares with repair for as long as that one waited, up to a minute. A `Reserve` carries that time in `held_up`, so the put's other copies share too.
Repair then got 25% and 31% in that run, and ended within it.

**Not chosen.** A fixed time after any wait. One brief wait would then hand repair all the free room of a job with a fixed window, which is the bug that the rule was made for.

**Test.** `Waiters.PutsShareWithARepairForAsLongAsOneOfThemHadToWait`. The tester's program judges a rate, and so is not among the cases.

**Cost.** Puts on a full node get half of its room for longer, while it has a repair that is short of room. Each then takes a lock.
