# A snapshot of a running node's segment was believed

- **Found by** a model's list of the limits that the documents admitted, and shown by a model tester of failures in the field.
- **Showed** as half of 1,000 keys going back in time, though the other copy was whole.
- **Cause:** the snapshot has the right incarnation, and the last holder of a layer was revived whatever it held.
- **Fix:** holders report their last versions, and one that is behind another is set aside (`control/snapshots.cc`). Each process also counts its saves. The map notes that count at failovers and clean stops,
  and a segment with a lower one counts as empty.
- **Tests:** `ControllerTest.ASnapshotOfARunningNodeYieldsToTheOtherCopy`, `ASnapshotFromBeforeACleanStopCountsAsEmpty`.
- **Cost:** 10 bytes in a returning node's registration for each partition that it holds.
- **What is left:** if every holder that returns is a snapshot, and the map has not changed since, nothing that survives can tell.
