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
evicted 41,280 objects for a put that was refused. The first fix had the answer say whether the counts left a doubt, and the client reserve at such a copy first.
That failed where both were in doubt and only the second failed its survey.

Now the question itself is answered by a survey (`RoomSurveys`), and no copy is asked for room until all have answered. That had been rejected as doubling the wait, which was wrong:
the copies survey side by side, and a reservation takes over its question's verdict. A place in the queue of waiting puts would have needed less code,
but a question would then have claimed room from other puts.

**Not covered.** Kept objects that arrive between the question and the reservation can still have a copy refuse.

**Tests.** `Dust.*` in `src/cluster`, and the case `store/large_put_evicts_scattered_objects_and_is_refused`.
