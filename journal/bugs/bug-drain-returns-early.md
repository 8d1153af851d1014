# `drain` exited 0 with the data still on the node

**Found by** a model tester of the operator's tools. The node had restarted at another address during the drain.

**Cause.** Each poll looked the member up by the name that was typed, and took "not found" for done.

**Fix.** The command follows the member's id, and fails if that leaves the cluster first.

**Test.** `test_drain_waits_for_a_node_that_restarts_at_another_address`. The fix costs nothing.
