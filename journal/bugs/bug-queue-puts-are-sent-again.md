# A queue's put took effect again

**Found by** a model tester. The first two were never released.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| One acknowledged item with readers and `copies=1` was done twice, after a `clear()` and a broken connection | To get round a node that was down, each attempt was a call of its own, with a new write id | One window makes all attempts, and ends a put that cannot have happened once its node is down | `one_copy/retried_item_with_readers_is_done_twice` |
| On full nodes, each of 20 such items waited for the whole `wait` | The same | The same | `one_copy/each_item_with_readers_has_the_whole_wait` |
| A put that was cancelled under `aio.call` was sent again after the same client's `clear()` | A removal waits only for the interrupted writes that are listed, and a queue's were not | A queue's put lists its prefix while it runs | `queue/cancelled_put_is_sent_again_after_clear` |
| Writers took a queue to 12 times its limit on 12 nodes, while a trainer waited for a straggler. It was never released | Each node let writers overdraw until it alone had the trainer's batch | The take says whether its last census found too few items in all | `queue/writers_pass_the_limit_while_a_trainer_waits` |
