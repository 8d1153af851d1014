# Tests that changed with the fixes of the last known losses

A model that wrote none of them judged them, by reading.

| Change | Verdict |
|---|---|
| `a_count_blocks_the_event_loop` became `exit_inside_an_event_loop_forgets_reads` | Stricter on counts. But nothing then held any way of reading to leaving the loop free, though the docs promise it of `aio.consume`. **Repaired:** `a_consumers_count_blocks_the_event_loop` makes the old pause, with the old limit |
| `LargePuts.KeepTheRoom...` has a rival refused, and no longer reads `writing_bytes` | As strict: it checks the effect of keeping the room, for the same time |
| `Rooms.WhatIsPromisedToOnePutGoesToNoOther` expects a reminder, and then room | As strict: the room is held throughout |
| `Continuity.NotAfterMoreMissesThanItCanNote` became three tests | The old one required the loss. Its safe half, that a copy stops vouching once it drops a note, is now checked for listings only. The rule for that overflow is shared |
| The tests of `AckWindow`, and the simulator's probe `chain.hurried`, are deleted | They went with the mechanism. The head must still say `kBusy` before its acknowledgement, and a new test reads each answered put beside a stopped tail |
| The kill at each instruction of a count has `reads=9999` | As strict: with 99 the list no longer grows under the kill |
| `Handovers.ALeaseHoldsThroughATimeWithNoHead` has a second copy | As strict: with one, its refusals would now pass for another reason |
| The fake etcd counts the log's expanded bytes | As strict: compression cannot hide a read |
| The simulator stops refusing maps before it awaits releases | The wait's limit is the same, and every other stage still has the refusals. It no longer bounds a release's time while 99% of maps are refused, which nothing promises |
| The simulator's `once` allows a lower version after `recover` | Narrower than it sounds: only downwards, only from a version that the operator undid, and `sim_checker` holds it to that. The case was argued, not reproduced |
