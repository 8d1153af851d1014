# A lookup that came too late left its lost grant in force

**Found by** the simulator, at seed 1466.

**How it showed.** "P3: version 100000012572 is still held, and every lease on it has ended". Two attempts of one get reached a node late. The first was granted a `reads` object. The second named that grant as lost, and was refused as overdue.

**Cause.** The node released a lost grant only in a lookup that it served. One that was overdue, or past the bound on a batch's replies, released nothing. The grant then took a read from other readers until its client named it again, or for the TTL if the client had gone.

**Fix.** The node releases what a lookup names before it decides whether to serve it.

**Test.** `Runs.ALookupThatComesTooLateStillReleasesTheGrantThatItHasLost`, and the seed.

**Cost.** A refused lookup that follows an unanswered one takes its shard's lock.
