# Tests that changed with the rules for reopening

A model that wrote none of [that design](../cluster/reopening.md) judged each test that it changed or deleted. Rows marked **Looser** were weaker than their cause required.

| Change | Verdict |
|---|---|
| `check_step`: a counted loss excuses the revival of any holder, and the erasure of an intact copy | Was **Looser**: one partition's loss excused every other. Repaired: it excuses only those with no margin left |
| `check_step`: a layer may be empty, unless other holders would make up for it | Needed, and as strict as it can be. The checks of second chains, quorums and last chains are new |
| `Merge.TheLossOfStandIns...`: some written partition is closed, where an exact number were lost | Was **Looser**: all but one could have opened on older copies. Repaired: it requires the exact set |
| `ControllerTest.TheLastTwoToStop...`: likewise | **Looser** in the same way, and not repaired. The row above covers the rule. Its count of losses is still exact |
| Upgrades with a node missing now forget that node | Needed for the reads. Was **Looser**: no test was left in which a node brings an earlier release's data late. Repaired by a new one |
| A listing, and counted reads, in a stop in turn: `recover` comes before the verdict | **Weaker**, by design: they allow an operator and a counted loss. Every key must still be right |
| `OneHolderIsEnoughToRestoreALayer` and `unread_objects_wait_for_every_crashed_copy` are deleted | The promise is **Weaker**: all keys now wait, where only objects with `reads` did. The successors assert the wait, and each way to end it |
| `AMemberThatIsLeftOut...` needs writes in some partitions, and no longer in all | **Weaker**, since a minority gets no fresh copies. It does not say which. The refusal is unchanged |
| `majority_puts_an_old_map_back...` allows refused puts | As strict for each key, and a quarter must be taken. With `--added`, none need be |
| Two tests of `Merge` call `fall_back` on layers that they write out | Narrower: they check the split, and no longer the merge that follows. Their histories cannot be made any more |
| `Merge.ServesNothing...` and `count_strays` select other partitions; two tests restart or forget a second holder; three run `recover` | They restore each test's premise. The final assertions are the same, and `RandomFaults...` runs `recover` only if data may be lost |
| Three tests of shedding, a mutant and a probe | They went with their code |
| Two mutants have new text | They follow the code. They were not run for this page |
| Simulator: it runs `recover`, and one earlier value may then return | Needed. Half of the clusters keep the old check, and needing an operator within the budget fails a seed. **Looser** in one way, not repaired: after a cluster's first `recover`, a later loss that needed none allows such a return too |
