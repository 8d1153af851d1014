# Tests that changed with the read path

Each was judged by a reviewer who had not written the design.

| Test | Change | Verdict |
|---|---|---|
| `reads/put_load_drops_read_hints` | Its gets run on threads, since each now waits for its counts | As strict: the same gets begin at the same times, and all must hit |
| `CountsTest.OneStaysUntilItIsAcknowledged` | A count is overdue when it is put back, not by a timer | As strict |
| `AcrossNodes.AWideBatchKeepsToTheNodesThatItAsksAnyway` | Deleted with the gathering of lookups | `RolloutsAreReadAtTheTailAndHotKeysAtEveryCopy` checks the rule that replaced it |
| `Runs.EachLookupGetsItsOwnAnswerHoweverTheStreamIsCut` | Its value has 8,000 bytes, not 50,000 | As strict: it tests how requests are cut, and the value still comes with its grant |
| `ProtocolPage`, `rig/raw.py` | New fields | As strict |

The reviewer changed two, when [releases stopped riding](../speed/the-read-path.md#why-releases-no-longer-ride):

| Test | Change |
|---|---|
| `AcrossNodes.ReleasesRideOnlyWhileTheNodeHasRoomToSpareAndLeaveThoughTheClientGoesIdle` | Deleted. `reads/exit_straight_after_gets_leaves_leases` checks that none is held |
| `ClientCosts.OfALeasedBatchAreNoAllocationOrClockReadingAndTwoLocksForEachKey` | Looser: two sends for each node, not one, since the releases leave at once |
