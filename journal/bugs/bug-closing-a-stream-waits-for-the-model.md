# Closing a stream waited for the rest of the model

**Found by** a model that traced a slow test.

**How it showed.** One thread read a stream of weights, and another closed it. Up to all 20 of 20 items were read after `close` was called.

**Cause.** `close` waited for a lock that the reader took again first.

**Fix.** `close` sets a flag before it takes the lock.

**Test.** `weights/closing_a_stream_waits_for_the_rest_of_the_model`.
