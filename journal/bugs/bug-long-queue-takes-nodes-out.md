# A long queue took running nodes out

- **Found by** a model that tested the limits.
- **Showed** in two ways. After one kill beside 8 million items, the partner was marked down and returned for ever. And one take with a `min_step`, from 1.5 million items with readers, took healthy nodes out.
- **Cause:** both walked every item under a lock, for which the thread that keeps the membership waited.
- **Fix:** [that thread's vital work goes on without it, and the walks go in slices](../cluster/liveness-apart-from-data.md).
- **Tests:** `AgentTest.ANodeShowsThatItIsAliveWhileItsDataPlaneIsHeldUp`, and `LongQueue` in `src/queue/registry_test.cc`, which counts the work. `queue/one_kill_beside_a_long_queue` and `queue/one_take_from_a_long_queue` check the answers on real nodes. The simulator often has slices of 2 or 16.
- **Cost:** until a node has been through the items that change hands, calls that need the queue's counts wait.
