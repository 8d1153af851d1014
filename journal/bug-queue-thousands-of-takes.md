# Thousands of takes in one `AsyncClient` are served in quadratic time

**Found by** a model tester of the clients.

**How it showed.** With N takes waiting and N items ready, 1,000 took 0.5 s, 3,000 took 3 s, and 10,000 took 36 s though `wait` was 15 s. Nothing was lost.

**Likely cause.** A profile has the client's thread switching between tasks. Each take fetches its item by TCP, and `Connection::end_turn` wakes every fetch
that waits for that connection, of which one gets the turn.

**Open.** No fix was tried. Waking only the first needs a fetch that gives up to pass the turn on.

**Test.** `tests/bugs/cases/queue/thousands_of_waiting_takes_are_served_slowly.py`, which is expected to fail.
