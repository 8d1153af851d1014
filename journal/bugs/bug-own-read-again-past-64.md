# A client read a value again after over 64 overlapping reads of its own

**Found by** earlier models, and shown by a model tester of the node's core.

**How it showed.** With `reads=100` and a paused node, the client got a 101st read.

**Cause.** Only the last 64 reads have names, so the other copy could not tell.

**Fix.** The client counts its other reads by how many each found left. Once they prove that none are left, it says so with one name.

**Test.** `Reads.AClientSeesItsOwnReadsThoughMoreOverlapThanHaveNames`.

**Cost.** Up to 256 numbers for each such object that a client has lately read.
