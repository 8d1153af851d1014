# One empty node kept a stopped cluster from starting one node at a time

- **Found by** a model tester of the operator's tools. The first cause came with the fix that made a replacement wait for repairs that are put off.
- **Showed** as a node that was not ready until the `--rejoin-wait` of nodes that had not been started was over. Their copies were then made on the few that were up, which evicted or had no room.
- **Causes:** an empty node waited for every repair that was put off, whomever for. And if it started first, its predecessor was removed in one edit and it was admitted in a later one, as a stranger, for whom two members must be up.
- **Fix:** a node that has the address of a member with copies knows whom it stands for, and does not wait for the others. No member is removed while admission waits for slower nodes.
- **Test:** `ControllerTest.AMachineThatHasRebootedDoesNotHoldUpAStartOfOneNodeAtATime`, which found the second cause.
- **What is left:** an empty node at a new address may stand for any member that is down, so it has to wait for each. Start it last.
