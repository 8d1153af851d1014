# A task that was cancelled as it left a batch kept its items

**Found by** a model tester.

**How it showed.** 323 and 608 of 2,000 ended tasks still held their items after five TTLs.

**Cause.** The hand-back was an ordinary awaited call, and one that is cancelled before it starts never runs.

**Fix.** If the await raises, the coroutine hands the items back itself.

**Test.** The case `cancel_on_leaving_a_batch_keeps_its_items_held`.

**Cost.** That blocks the event loop for a round trip, and at most 100 ms, as dropping a batch does.
