# Thousands of takes in one `AsyncClient` were served in quadratic time

**Found by** a model tester of the clients.

**How it showed.** With N takes waiting and N items ready, 1,000 took 0.5 s, 3,000 took 3 s, and 10,000 took 36 s though `wait` was 15 s. Nothing was lost.

**Causes.** Each take fetches its item by TCP, and the end of a fetch woke every fetch in line for that connection. And each fetch in line
woke every 20 ms by itself, since its connection was moving. Past some thousands, every turn of the client's thread ran all of them.

**Fix.** The end of a fetch wakes only the first in line, which passes that on if it gives up. The naps of a fetch in line grow to 160 ms.
On three busy cores 3,000 takes are served in 0.4 s, 12,000 in 1.4 s and 20,000 in 3.3 s.

**A first attempt** mended only the waking, and 12,000 still took 11 s.

**Tests.** `queue/thousands_of_waiting_takes_are_served_slowly`, and `TheEndOfAFetchWakesOnlyTheNextWhichPassesItOnIfItGivesUp`.

**Cost.** If the first in line is busy asking for the map, the connection may idle for up to 160 ms.
