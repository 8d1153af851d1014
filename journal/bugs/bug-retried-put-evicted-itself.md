# A retried put evicted its own value, and was acknowledged

**Found by** a model tester of the clients.

**How it showed.** The reply to a put of 40 MiB was lost, on a node of 64 MiB. The retry returned a version, and the node was empty.

**Cause.** The node took room for the retry, by evicting, before it looked in the write log. A value that the chain or repair sent again
did the same to a copy that held it.

**Fix.** A put that is in the log, or whose version is held, takes no room. If that has changed once its bytes are in, it is told to try again.

**Test.** `Runs.ARetryOfAPutThatWasStoredEvictsNothing`.

**Cost.** One more search of the log for each retry.
