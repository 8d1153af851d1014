# A large waiting batch went on watching a head that had failed

**Found by** a model tester, just after [the ends of its watches were spread](bug-waiting-batch-misses-a-key.md).

**How it showed.** A batch waited for 60,000 keys, and a node was paused. Of 300 keys that were put after the failover with `ttl=3`, up to 23 came back as `None`. All were that node's.

**Cause.** A round of watches reported one node's failure only when its watches at all the other nodes had ended. That had taken a second, and now took up to ten.

**Fix.** The wait hears of each node's failure at once, and looks those keys up again.

**Test.** `clients/waiting_batch_watches_a_lost_head`.
