# A batch could not be finished once its client was closed

**Found by** a model tester of the queue.

**How it showed.** After `close()`, `Batch.done()` raised "the client is closed", while the batch went on renewing. Its items were delivered again.

**Cause.** Python made the call through the client, though a batch keeps all that it needs, as a lease does.

**Fix.** The batch makes the call itself. An `AsyncBatch` of a closed client does so in a thread.

**Test.** `test_a_batch_can_be_finished_after_its_client_is_closed`.
