# A grant that no caller got used up a read

**Found by** earlier models, and reproduced by the model testers of field failures and of the record.

**How it showed.** A broken connection lost 10 of 10 `reads=2` objects after one read. A worker that exited after a hedged lookup lost 96 of 200.

**Cause.** Only a release took a grant off the count, and nobody had that token.

**Fix.** See [bug-unread-objects-evicted.md](bug-unread-objects-evicted.md), which also has the cost.

**Test.** `Claims.AGrantOrARenewalThatNoCallerGotUsesNoRead`.
