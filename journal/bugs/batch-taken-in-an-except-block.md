# A batch that was taken in an `except` block was never handed back

**Found by** a model tester, on real processes.

**How it showed.** Its items were still renewed three TTLs after it was dropped.

**Cause.** It kept the exception, whose traceback kept the frame, which kept the batch.

**Fix.** It keeps only the exception's type, identity and line.

**Tests.** `batch_taken_in_an_except_block_is_not_handed_back`.

**Cost.** None.
