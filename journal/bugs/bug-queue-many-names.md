# Calls on new queues failed after 4,096 names

**Found by** a model tester of the work queues.

**How it showed.** With a queue for each episode, every call on a new name failed, though all were empty.

**Cause.** Empty queues counted towards the bound for 10 minutes.

**Fix.** At the bound, the idle queues that were used longest ago are forgotten. Queues with items do not count.

**Test.** `tests/bugs/cases/queue/many_queue_names_stop_takes.py`.
