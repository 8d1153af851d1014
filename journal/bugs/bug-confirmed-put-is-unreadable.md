# A confirmed put was unreadable until the failover

**Found by** a model that read [the last copy's answer](../speed/the-last-copy-answers.md), and later seen in a recorded run.

**How it showed.** The network lost the last copy's acknowledgement, and delivered its answer to the client. The put had returned, and a get at the head was `Unavailable` until the failover.
If that copy was then lost and no other node had room, it stayed so.

**Cause.** The head cannot tell a put that was answered from one that never reached the last copy. To serve the second kind would let the loss of the head take a value back that a reader had seen. So it must
hold up both, and no rule at the head makes the early answer right. Three earlier fixes each narrowed the window.

**Fix.** The early answer is undone. The head answers every put and count, once the whole chain has acknowledged it. With it went the return addresses, the client's second request for each write,
and three waits for puts that might have been answered.

**Cost.** A put and a counted read take four hops again, not three. A model of the path on 30 nodes had put that at a put p99 of about 7 ms against 5.5, and 4% more CPU for an object. It was not measured again.
A head with under an eighth of its memory to use already answered by itself.

**Tests.** `replication/confirmed_put_is_unreadable_until_the_failover`, and `Pair.APutIsAnsweredOnlyOnceTheHeadCanServeIt`.
