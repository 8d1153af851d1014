# A node that was started twice on a new segment was ready before the repair

**Found by** a model tester of the operator's tools. One mistyped start in a rolling reboot lost 2,644 of 8,000 kept keys.

**Cause.** A segment counted as new only at its first opening. After that, its node waited only for the copies that it had held: none.

**Fix.** The editor notes a member that comes up holding nothing as `untried`, until every repair has ended. Such a node waits for all of them.
That covers a forgotten node on its old segment too.

**Wrong guess.** That a node could read the note from each map. The editor may clear it while a dead member is still listed as up, so the
node keeps what it saw first. `ControllerTest.ANewNodeHasNotCaughtUpWhileADeadMemberIsListedAsUp` caught that.

**Test.** `ControllerTest.ANewSegmentThatWasOpenedBeforeStillWaitsForTheRepair`.

**Cost.** A field in etcd's records, and at most one more edit after a join.
