# Tests that changed when reads became writes

A model that wrote none of 27ad98c judged its changes to tests, by reading. It judged deleted unit tests by their names.

| Change | Verdict |
|---|---|
| `Reads.AMachineThatIsLostBeforeItHasTold...` no longer hands its leases over | Was **Looser**: two claimed leases that were read and never released left their object kept. Repaired, with the product: it runs both ways |
| The two tests of `Evidence` went with their code | Was **Looser**: no unit test counted a long run of overlapping reads. Repaired: 1,000 reads, each sent twice |
| `read_known_only_to_a_lost_machine...` requires every object again | Right. Nothing outside can tell that reader from one that never read |
| `third_copy_rejoins...` keeps its consumer alive | **Weaker**, with cause: one copy of three grants nothing now, and a read is its reader's until it is replicated. It no longer covers a consumer that has closed |
| `stand_ins_short_of_room...` is no longer open | Unchanged. It passes because its process lives on, and says nothing of one that exits |
| `reader_forgets_reads_when_its_only_copy_restarts` leases before the kill | As strict. It has the same faults, checks more keys, and asks from a fresh client |
| The two `copy_serves_consumed...` hold up more messages; `unequal_lease_ttls...` picks its head; two more cases are no longer open | As strict |
| `ReadsAddUp...`, `IsGivenUpOnByALink...`, `OnlyDistinctCounts...`, the protocol page and bad frames | The same assertions, with the new messages |
| Tests of the gossip, of the read log and of verified releases were deleted | Their code is gone. Repeats, late counts, overwrites, stand-ins, merges and moves have counterparts |
| Chaos: a later get is excused only if it waited | Stricter |
| Simulator: no get after the k-th acknowledged count, and no count before its read | Stricter |
| Three mutants were replaced | They follow the code. They were not run |
| The cases' raw client was not changed | It still had the old `Lookup` and `Grant`. Repaired |
