# A crashed reader's large group stayed for seconds past the TTL

**Found by** a model tester.

**How it showed.** 400,000 `reads=1` objects of one group served a put 18.5 s after their reader was killed, with a TTL of 10 s.

**Cause.** A shard ended 1,024 claims in a tick, and a group lies in one shard.

**Fix.** It ends up to 16,384, less those that it has yet to tell their head of. The same case takes 10.3 s.

**Test.** `store/crashed_readers_many_rollouts_stay_past_the_ttl`.

**Cost.** Such a tick holds the shard's lock 16 times as long. Each claim still takes its own step, so several million in one group end late.
