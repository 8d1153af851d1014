# A drain that could not fit was accepted while another member was down

**Found by** a model tester of the operator's tools. The other nodes filled, and the drain stuck.

**Cause.** The check added up what the members that are up hold, and not the copies that repair still owes.

**Fix.** It scales that sum by the copies wanted over the copies in sync.

**Test.** `ControllerTest.ADrainCountsTheCopiesOfAMemberThatIsDown`.

**Cost.** What joiners already hold is counted twice, so a drain during a repair may be refused that would be accepted after it.
