# Word of a last read queued behind puts

**Found by** a model tester of the node's core.

**How it showed.** Beside batches of values just under 1 MiB, 184 of 775 consumed values came again 100 ms later. Under heavier load the word was dropped.

**Cause.** It shared a link with replicated writes, with no bound on what was ahead of it.

**Fix.** While over 1 MiB of writes is unanswered on that link, counts take a link of their own. Any that is dropped is [told again](bug-consumed-value-served-again.md).

**Test.** `Reads.WordOfALastReadDoesNotQueueBehindWrites`.

**Cost.** A third connection from a control thread to a peer, once it has had such a backlog.
