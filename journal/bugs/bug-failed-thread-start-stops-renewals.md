# If the client's thread failed to start once, views were never renewed

**Found by** a model tester of the clients.

**How it showed.** An open view held another object's bytes after 4 s, and the first call threw.

**Cause.** The janitor noted that it was awake before the start threw, so it never tried again.

**Fix.** It notes that afterwards, and every call tries again. `view()` fails with `Unavailable` while there is no thread.

**Test.** `Leases.AViewIsRenewedThoughItsClientsThreadDidNotStartAtFirst`.

**Cost.** None.
