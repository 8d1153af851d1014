# A put that timed out between its copies is stored (no fix exists)

**Found by** a model tester.

**How it showed.** The second copy was paused for longer than the put's `timeout`. The put raised `Unavailable`, and was stored when that copy woke.

**Why no fix exists.** Some last message decides that a put is stored, and a node must then tell the client. Let that answer be late. The client has heard just what it would have heard had the deciding message been lost, so it ends the same way in both runs.
If it raises, a stored put has raised. If it returns, it has confirmed a put that may not exist. A commit by the client only moves the doubt to the commit.

The head could take a put back once its deadline has passed. That is not safe while the next copy is silent: it may have stored the value, served it, and become the head.

So `Unavailable` means that a write takes effect once or never, as the guarantees say.

**Test.** `clients/put_that_timed_out_between_copies_is_stored` shows it.
