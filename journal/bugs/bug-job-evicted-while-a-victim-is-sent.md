# A job's objects were evicted while repair was sending another victim

**Found by** the recorder, [twice](../testing/recorded-runs-with-exact-counts.md).

**How it showed.** On a nearly full node under repair, a job far below its limit lost objects, and a plain object of no job went only 20 to 40 ms later.

**Cause.** A value that is being sent is pinned, and is in no eviction queue. The evictor saw only the job's objects, and took them.

**Fix.** Each shard counts its pinned plain bytes of no job. If those would make the room, a new put goes by a reservation, which waits up to 0.5 s for them. A deposit is left to the head, and a repair's value is sent again or declined.
A put that was sent again, and a repair of a job's own plain value, do not wait, since a refusal would cost them more.

**A wrong guess.** The first test held up an ordinary put on its way down the chain. That value is still being written, and is not pinned, so the job lost objects with the fix too.
Waiting for such values could make two puts wait for each other on two nodes. The manual now says that they count as being in the way.

**Tests.** The case `job_is_evicted_while_another_victim_is_sent`, which lost 24 of 200 objects before, and `APutThatCanWaitTakesNoneOfAJobsObjectsWhileAnotherVictimIsBeingSent`.
