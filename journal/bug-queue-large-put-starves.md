# Small puts passed a large one until it ended in `Full`

**Found by** a model tester of the work queues.

**How it showed.** A put of 2 MiB failed after 20 s, while 38 MiB of later puts were stored.

**Cause.** It left the line every 500 ms, and lost the room that it had gathered.

**Fix.** Each wait in one place is twice the last, up to 10 s.

**Test.** `tests/bugs/cases/queue/large_put_starves_at_limit.py`.

**Cost.** A put that has waited for long notices room elsewhere later.

An item whose room takes over 10 s to drain can still be passed.
