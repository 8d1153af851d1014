# After a fault, every node's timer thread stayed busy

**Found by** a model's stress test at `3f245ef8`. After a rolling restart of twelve nodes, an idle node's timer thread took 5.3% of a core for good, and 0.5% before.

**Cause.** When a partition's old copies went, every node began a sweep of it, also those that had no part in it. Such a node keeps tombstones, so its sweep did nothing and never ended.
The timer then visited thousands of partitions at each tick.

**Tried.** The stress test's patch began no sweep where the node holds nothing, and ended the waste. It left out nodes that hold a layer or an old copy, which cannot sweep either.

**Fix.** No sweep runs while tombstones are kept. One begins anyway when they no longer are. And only a copy in the chain is visited for checkpoints.

**Test.** `Timer.*` in `src/cluster`.
