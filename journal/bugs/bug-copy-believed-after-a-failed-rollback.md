# A segment's copy from before the upgrade was believed after failed starts of 0.2

**Found by** a model tester of the operator's tools: 100 of 100 kept keys missed or were old, with no loss counted.

**Cause.** Each failed start of 0.2 raised the copy's count of starts, until it matched the map's.

**Fix.** That count is trusted only for a member that no process of this release has been.

**Test.** `Records.StartsOfAnEarlierReleaseDoNotMakeUpForThoseOfThisOne`. The tester's program needs a build of 0.2, and is not in the suite.

**Cost.** None.
