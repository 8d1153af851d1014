# A large put evicted every scattered object, and was refused

**Found by** a model tester.

**How it showed.** 1.2 million plain objects of 16 bytes lay between as many kept ones. A put of 18 MiB evicted them all, and was `Full`.

**Cause.** A value has at most 2^20 pieces. The check before the first eviction counted only bytes.

**Fix.** For a value of over 16 MiB, counts of the evictable pieces and of the holes usually show at once that it will fit. Where they do not,
`HoleSurvey` measures the gaps between the objects that must stay, in the same bounded steps as evictions, and the put is refused if the largest
are too small. A request that was told to ask again now stays in the queue to hear its refusal, or each new ask would begin a new survey.

**Not chosen.** More pieces only move the limit. Refusing on the counts alone refuses a put whose tiny victims lie together.

**Cost.** A survey reads every slot, 262,144 at each tick, and takes 8 bytes for each piece that must stay. A value within 1/32 of the limit is refused.

**On a second copy.** The question that a put first asks every copy counted only bytes. So on two real nodes, of which the second was this scattered, the first
evicted 41,280 objects for a put that was refused. The answer now says whether the counts leave a doubt, and the client reserves at such a copy first. That run then evicts none.
It takes over a minute, and is not among the cases.

**Not covered.** If the counts leave a doubt on both copies, and only the second fails its survey, the first has evicted. To survey each before either evicts would double the wait of every such put.
That is from reading. Four layouts of 2.4 million objects on two real nodes were tried, and none showed it, so it has no case.
A shard may also lack room for the record of a value in very many pieces, if long keys fill its heap.

**Tests.** `Dust.*` in `src/cluster`, and the case `store/large_put_evicts_scattered_objects_and_is_refused`.
