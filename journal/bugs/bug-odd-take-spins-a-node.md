# An odd take kept a node's thread spinning

**Found by** the fuzzer of requests, in its first 15 minutes with jobs, saves and queues.

**How it showed.** One input never ended. On a real clock it would hold a thread for the take's wait, up to 10 s.

**Cause.** A take with both a wait and a least age, which no client of ours sends, was given no item and parked. The ready item woke it at once, and so on.

**Fix.** A take with a least age is answered, and never parked. A first fix covered only takes that follow a lead, as its test showed.

**Test.** `WorkQueue.AnswersATakeThatWouldWaitForOlderItemsThanItHas`.
