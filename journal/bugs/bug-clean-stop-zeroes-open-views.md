# A clean stop of a node with no segment turned open views to zeros

- **Found by** a model tester of the operator's tools.
- **Showed** as an array whose sum went to 0 with 28 s of its lease left, in a rolling restart with default settings. A kill left it intact.
- **Cause:** the node freed every page of its unnamed segment, so that a stalled client's mapping would not keep them.
- **Fix:** it frees all but the pages of objects that are under a lease. Those go with the last mapping.
- **Tests:** `Restart.P1_AnOpenViewOutlastsACleanStopOfANodeThatHasNoSegment`, `SegmentTest.AllItsPagesCanBeFreedButThoseThatAreWanted`.
- **Cost:** a stop reads the object table once.
