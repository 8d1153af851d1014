# The queues' locks

One lock covered every queue on a node. A review by a model named it as a thing to mend before queues gained features: a take of 1,024 items, or a letter about as many, held up every other job's puts, each of which holds a shard's lock meanwhile.
No profile had shown it as the bottleneck, so the aim was to part the queues at no cost to one alone.

| Option | Outcome |
|---|---|
| A lock for each queue, under a readers' lock for the map | Every call would write the readers' count, and glibc's default lets readers keep a new map waiting |
| A copy of the map's facts in each queue | A map would cost 4,096 partitions for each queue, and handovers would need new reasoning |
| **Sixteen locks, picked by the name's hash. A map, a tick or a new queue takes them all** | Chosen. The rare paths keep exactly their old reasoning |

The outbox, the succession and the clock stay under one small lock, since a letter carries news of several queues in one order.
A letter is applied one queue at a time. A resent one may be on another thread, so each step checks again that no later letter has come.

Three of the simulator's loads made the same number of calls, with the same number answered, before and after, over 200 seeds each. That shows only that one thread behaves as before. Clang's analysis checks the locking.

Two busy queues share a lock one time in 16. The first two names that the unit test tried, `prompts` and `rollouts`, did.
