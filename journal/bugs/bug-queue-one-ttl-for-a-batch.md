# A batch was renewed by one node's TTL

**Found by** a model's review, and shown by a model tester of clocks.

**How it showed.** With TTLs of 30 s and 2 s on two nodes, about 35 of 128 held items went to a second taker.

**Cause.** The batch kept the TTL of one reply.

**Fix.** Each claim has the TTL of its head, which every renewal's reply gives anew. A lease that is passed on keeps its length, and no renewal shortens a lease.

**Test.** `QueueAcrossNodes.RenewsEachItemByItsOwnHeadsTtl` and `OneItem.ALeaseThatIsPassedOnIsNotShortenedByARenewal`.

**Cost.** The reply to `Hold` has the TTL.
