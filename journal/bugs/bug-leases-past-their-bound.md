# Three ways in which a lease's memory was said to come back late

**Found by** a model, reading the project's own notes on 0.2.0. None is a bug within the stated limits, and no code changed.

| Report | Finding |
|---|---|
| The pool of sealed windows empties, and P3 fails | Only a window with an unreleased holder takes a record. At 10 million grants a second, all in one shard, with 1% never released and each of those in a window of its own, 3.1 million of the shard's 4.2 million records are in use. A longer TTL lowers that rate in proportion. Refusing grants past the limit would let one leaking client stop all reads |
| The spent set is full | It holds 31 s of 17 million grants a second for each shard. A forgotten token's window still ends on time, so P3 holds there too |
| A lease from before a restart ignores its release | The design says so, and P5 has that lease fail its check. The keyed check's secret and the spent bits die with the process. Without them a repeated release would count twice, and free an object under another reader's view |

**Tests.** `FoldedLeaseTest.NoLoadWithinTheStatedLimitsEmptiesThePoolOrForgetsAToken`. The case `store/release_after_a_restart_frees_nothing` shows the last.

**The last has no fix in this format of the segment.** Let A and B hold one object. In one history the node applies A's release and is killed, and A, which had no confirmation, sends it again. In the other it applies B's, is killed, and then gets A's first.
The segment says one holder in both, and the request is the same. The first must be ignored, or B's view is overwritten. To tell them apart, every release must be recorded in the segment, with the secret that checks tokens, where local clients could read it. That was not built.
