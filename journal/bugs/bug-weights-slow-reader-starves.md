# A fast trainer starved a sampler

**Found by** a model tester of the connectors.

**How it showed.** With a set every 50 ms and a busy Python thread, fetches took up to 48 s or raised after
100 attempts.

**Cause.** A reader planned before it leased. The set was freed meanwhile, each time.

**Fix.** A reader that has been overtaken leases the whole of the next set, plans, and releases what it does
not need. The ranks of a group do so from their second attempt, so that they lease at the same moment.

**Test.** `Weights.AReaderThatPlansMoreSlowlyThanSetsComeStillGetsOne`.

**Cost.** An overtaken reader takes a lease on every shard.

**Not chosen.** Keeping the last plan in Python would not help C++, nor a state whose sizes change.
