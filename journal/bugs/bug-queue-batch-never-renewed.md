# A batch was never renewed after a failed read

**Found by** a model tester of the work queues.

**How it showed.** 8 of 8 items had two live takers, after a waiting take's first item had expired before it was read.

**Cause.** The renewer forgot a batch that was empty at its first turn, and was not told of later items.

**Fix.** A take has one table of claims. Each is entered, with its own due time, when its reply comes. The second table that covered the read is gone.

**Test.** `WorkQueue.RenewsWhatATakeGetsAfterAnItemThatItCouldNotRead`.
