# An older copy of a segment was believed after one failed start

- **Found by** a model tester of the operator's tools.
- **Showed** as overwritten values with one copy, and as 2,000 misses with no loss counted with two.
- **Cause:** the planner compared counts of starts, and a start that fails raises the count too.
- **Fix:** a process records its incarnation in the segment before it registers, and the planner looks for the map's among those. The one that the map lists is kept through any crash loop.
  A segment of format 1 is judged by the count that it had when it was migrated, until a map lists one of its new processes.
- **Tests:** `ControllerTest.AnOldCopyOfASegmentCountsAsEmptyHoweverOftenItIsStarted`, `ASegmentIsStillKnownAfterACrashLoop`.
- **Cost:** segment format 2.
