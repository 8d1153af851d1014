# Several `if_absent` puts of one key all won

**Found by** a model tester.

**How it showed.** Four puts that waited for room each got a version, and each replaced the last.

**Cause.** The key was looked for only before the wait. The reservation then evicted the winner's value.

**Fix.** Such a put always waits for a promise, which evicts nothing. Each copy then looks for the key. If it is absent, the promised bytes do not include it.

**Tests.** `store/waiting_if_absent_puts_all_win`.

**Cost.** On a single copy, one more question in the same round trip.
