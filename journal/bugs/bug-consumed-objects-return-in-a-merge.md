# Consumed objects came back when old copies were merged

**Found by** a model tester of the core, in two ways. A model fixer had noted the second as a lead.

| Trigger | Delivered again | Cause |
|---|---|---|
| A node is away, objects are consumed at the other copy, and that machine is lost | 200 of 200 | The last read left a tombstone only where the value was, and the stand-in had not been filled |
| Both copies crash between a read and its release | 200 of 200 | The stand-in accepted the client's report, and had no object to note it on |

**Fix.** While a holder is outside the chain, the head records a miss after each last read (`src/replication/last_reads.cc`). A copy that hears of reads of a
value that may yet be restored to it keeps that word, tells it to the chain in each term, and applies it when the value comes (`early_reads.cc`). A restore
does not end before the head has heard.

**Tests.** `ReadCounts.ALastReadIsRecordedOnAStandIn…`, `AReadThatIsReportedBeforeItsValueIsRestoredCounts`, `AStandInTellsTheChain…`,
`reads/consumed_objects_return_after_a_machine_is_lost` and `reads/read_reported_to_a_stand_in_is_forgotten`.

**Cost.** During a repair, one more write down the chain for each consumed object that is older than the term.

**Not built.** The stand-in could write a tombstone at the consumed version. But the lease may have been on a version that was since overwritten, and
above a layer any tombstone says that the key is absent. That would lose the newer value.

That word [outlasts a restart](bug-stand-ins-forget-reads-in-a-restart.md).
