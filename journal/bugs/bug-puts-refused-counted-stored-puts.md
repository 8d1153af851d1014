# `puts_refused` counted puts that were then stored

**Found by** a model tester of the operator's tools.

**How it showed.** A small put with a `wait` was stored, and the statistic, on which an alert rests, rose by one.

**Cause.** A node counted every `Full` that it sent. A client also gets one for an attempt that it will follow up: the first of a put that may wait,
one that its own batch has crowded out, and a reservation that only tries to join a group, or may not wait at that copy yet.

**Fix.** `Put` and `Reserve` say whether they are such an attempt, and a `Full` for one is not counted.

**Cost.** One byte in each. A put whose wait ends while such an attempt is in flight is refused, and not counted.

**Missed at first.** A queue's put tries several nodes and waits at each in turn, so one that was stored after 3 s still counted. Its `Admit`, `Put` and `Reserve` are now all tentative but for its last attempt.

**Tests.** The cases `operator/puts_refused_counts_stored_puts` and `operator/backpressure_counts_as_refused`.
