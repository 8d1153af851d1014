# Tests that changed with one copy, sponsors and several readers

A model that wrote none of these changes judged them, by reading the differences since a4ffbe33, and the history of each new check. It also read the last changes before that commit, and the [last judge's repairs](test-changes-heads-spilling-and-packing.md).
It did not run the recorder. [A second judge](#a-second-judge) read the repairs below.

## Weaker without reason, and repaired

| Change | Repair |
|---|---|
| A single partition could be given up early by the sum of all forward steps of clocks in the run. Once that passed `--rejoin-wait`, a node that was up would do | Only steps since the node went down count. 1,500 seeds of `--one-copy` pass, and 500 with `--moves` |
| While any single partition was down, `max_items`, the `limit` and the wait for stragglers were not checked | Only the items on such a partition are left out. No job ran `--reserving --one-copy`, and now CI and `make sim` do. It found [a bug](../bugs/bug-lone-node-returns-without-single-partitions.md), after whose fix 1,500 seeds pass |
| After a minute, `--placed` removed what `recover` had brought back, since that may leave no room for a repair | It does so only if the nodes are short of room. The seed that needed it passes, and 1,500 others |
| Three cases of one copy no longer demanded that each put stay on its writer's node, since a put may go round a busy one | The simulator demands it of a calm cluster. The case of a load counts objects again. A tester restored the other two, which may repeat ten calls |
| The recorder excused any error of an owner whose turn had met a counted loss | After the loss, only an error that reports it |
| The mutant of a horizon that hides a logged consumption had become a cruder one. Planted as before, it passed its test, since a restart no longer raises that horizon | It is back with a test of its own, and the cruder one stays. Both were planted and caught |
| The mutant of a miss that passes a last read now takes out two conditions | The new condition has its own mutant, which was planted and caught |

## Weaker, with reason

| Change | Reason |
|---|---|
| A new head that never heard from the old one frees its item after 35.2 s, where it had 31.1 | The old one may serve on its sponsors' word for 4.5 s, and the manual says so. The item must be withheld until 34.6 s, where that was 20.1 |
| The planner's model waits 5 s for a node that went with two of its sponsors | The guarantees now have that exception. No assertion changed |
| The map's rules let a single partition drop a member that is down | That is how it is given up. The simulator checks the wait and the count |
| The recorder dates a whole cluster from the return of the first sample that shows one | Nothing earlier is known. A fault's excuses last one sample longer. That a sample had stalled in the run that failed is inferred |
| K6 and K7 take no release for a read if it gave false after its lease could have ended | It told its caller that it had not counted |
| `forker` allows a miss if its get ended after the lease could have expired | The value is then evictable. A get that began so late was already left out |
| `Overload` allows three new connections | Each has a named cause. Replaced ones now count too, and four links must stay |
| A fault of sponsors takes a fifth of `--racks`, and half of `--readers` also stops and moves nodes | The older faults have fewer turns in CI, whose seeds did not grow |
| `tq_overwrite_is_full_on_nodes_that_partly_coincide` is unchanged, but placed rows no longer follow its groups | `tq_placed_samples_fill_four_nodes` covers that overwrite |
| In `Streams.AGetTurnsToTheOtherCopyWhenItsNodeIsKilled`, the survivor must serve over a third of the value, where it had to serve all | A get now [fetches only the rest](../../docs/architecture.md#slow-copies) there, and a half may have come. The bytes must still be right |
| `queue_with_readers_names_items_for_a_down_node` waits until its writer knows of the failure | The manual promises no more. A writer that does not know yet is a known issue, which is not fixed. That this caused the one failed run is inferred |
| The recorder dates no change of a chain by a sample taken during a cut | That map may be a cut-off node's. Such a change is now known only to lie within the cut |
| With `--one-copy`, an owner's save, load or queue of one copy may fail in any harmful fault, and a wipe or a long fault that strikes a value's holder excuses its loss | These excuses are new, and wider than the manual's. Those roles did not run with one copy before, and other runs have no such excuse |

## As strict, stricter or rightly replaced

| Change | Verdict |
|---|---|
| Two tests of suspects have three nodes, not six | Only a node without sponsors is suspected. The pause among six has a new test, with 850 ms for 1,500 |
| Two tests of `ReadCounts` expect an answer where they expected doubt. The simulator refuses doubt unless a log has turned over | Stricter. The doubt that remains has its own test |
| `Marks` and `RivalReads` allow for a page of consumptions | As strict: the mark is still unanswered, and no key may pass the page |
| `--pipeline` names the first turn that is missing | Stricter: a gap with no counted loss is a violation |
| `settled()` is false while a node does not listen, and a client gets the map before its only seed is killed | As strict: both are set-up |
| The chaos driver outlasts a demotion's trial | As strict: those 3 s have no excuse |
| The last judge's ten repairs, and its longer tries in the set-up of failed removals | None loosens a verdict |
| TransferQueue's cases patch `place`, and find rows through the ledger. The GRPO example's tests use readers | As strict: the orders of events and the counts are the same |
| Half of the clients of `--queues` are on nodes' hosts. `hog` writes plain values too | A wider load |
| A share's `done` may raise `LeaseInvalid` in the recorder | As strict: the turn still fails unless a TTL has passed since its take |
| A listing of partition 8,192 is refused, where it was 4,096 | As strict: it is the first that does not exist |
| The map's new form, the larger ring, renamed accessors, and three mutants that followed their lines | As strict. The text of each mutant is in its file once, but those three were not planted |

## A second judge

Another model, which wrote none of them, read the repairs above and the recorder's changes. It ran no simulation and planted no mutant.

| Change | Verdict |
|---|---|
| The repairs of clocks' steps, reservations, `--placed` and an owner's errors | Stricter: each excuse is a part of the old one |
| The calm puts, and the load that counts objects | Stricter. The first gives up if the map changes, and a required probe shows that it does not always |
| The three mutants, and the test of a horizon | As strict: the count's floor is below that horizon, so only the logged consumption gives `TooLate` |
| A share's `done` may raise `LeaseInvalid` | Weaker only after a TTL, where the manual allows it. Each item must still come once |
| No change of a chain is dated during a cut | Weaker, with reason. The excuses that follow a change now span the cut |
| `make record` runs `--one-copy` with all roles, and so without `--light` | Wider. It now has no trial of the 5 ms, as before a4ffbe33 |
| A lost value's `remove` gives false | The manual says so, but the excuse was too wide: a key that was read after that `remove`, and lost later, had it too. **Repaired**, with a lie |
| Items with one copy need not come while a node is down | Weaker, with reason, but wider than the manual: any single partition that is down excuses any item. That takes 40 s without the item, or a counted loss. Not narrowed |

This judge made that repair, and [let a head's eviction explain the miss of a `reads` object](../testing/recorded-runs-with-one-copy.md#the-miss-with-one-logged-eviction). A third model read both: the first is stricter, and the second follows the protocol and has a planted lie on each side.
