# Idle asyncio waiters stalled the client's other calls

**Found by** a model tester of the clients.

**How it showed.** Beside 20,000 waiting gets, a one-byte put took 16 to 34 s.

**Cause.** Each waiter asks again every second, and each request looked at every flow of its connection.

**Fix.** A connection keeps a list of the flows that are held up by its output or its turn, and looks
only at those. The slowest put now takes 0.2 s.

**Test.** `test_a_put_passes_more_waiting_gets_than_can_begin_and_ends_them`.

**Cost.** None.

**An attempt that failed.** A list of all flows with something to send still took 12 s, since a burst
puts thousands on it at once.
