# A drain that could not fit was accepted after a restart

**Found by** a model tester of the operator's tools. The other nodes filled to 90%, and the drain stuck.

**Cause.** A member whose ping failed counted as keeping nothing. The ping had failed on a connection to its earlier process.

**Fix.** The drain is tried again until every member that is up has answered.

**Test.** `ControllerTest.ADrainIsNotAcceptedWhileAMemberHasNotSaidWhatItKeeps`.

**Cost.** A drain is `Unavailable` while a member that is listed as up is silent.
