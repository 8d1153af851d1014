# A reader forgot its reads when their only copy restarted

**Found by** a model tester. **It is open, and no fix was tried.**

**How it showed.** On two nodes with one down, a reader consumed 200 objects. The other node restarted and was then lost. All 200 came again.

**Cause,** by reading. `ReadLog::take_last_of` drops reads once they are reported, and the same node's next process counts as having heard.

**Test.** `reads/reader_forgets_reads_when_its_only_copy_restarts`.
