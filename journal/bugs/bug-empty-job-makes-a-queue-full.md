# A queue of tiny items was `Full` beside an empty job

**Found by** a model tester, in the fix that keeps each job its part of each shard's slots.

**How it showed.** The queue was `Full` at 84% of its job's limit.

**Cause.** Each run of items goes to one partition, so shards fill unevenly. A put gave up after as many refusals as there are pairs of nodes, up to six. That suits memory, which a node has one of, but not its 32 tables.

**Fix.** Items of up to 1 KiB that a node refuses though it has the bytes try 48 more partitions. The case now reaches 98%.

**Not chosen.** Lending an empty job's slots. Kept items would never give them back.

**Test.** `jobs/empty_job_makes_anothers_queue_full`.

**Cost.** Where all tables are full, such a put is refused 48 round trips later.
