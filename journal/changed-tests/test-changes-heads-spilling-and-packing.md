# Tests that changed with shared heads, spilling, packing and shares

A model that wrote none of these changes judged them, mostly by reading the differences from 8edbc661 to a4ffbe33. It made the repairs itself, and nobody else has judged those.

A new default can also weaken a test that nobody edits. So it searched for tests that fill memory with integers, and for tests that take one node of a pair for its only head or its only reader. That search was by pattern, and may have missed some.

## Weaker without reason, and repaired

| Change | Repair |
|---|---|
| `test_a_batch_that_fills_most_of_the_cluster_can_be_overwritten` was not edited, and still passed. But packing turned each of its rows from 1 MiB into under 5 KB | Its rows are floats of the same size. It passes |
| The simulator sent a tenth of its gets through `get_each`, and took a key that never came for an interrupted one. It also took a repeated key for one reader, which `get_each` does not promise | A call that ends well must have given every key, and each value is a read. 150 seeds and 100 of `--readers` pass |
| It accepted `LeaseInvalid` from a share's `done` at any time | That is judged as the share's fetch is. 700 seeds of `--queues` pass |
| A lost partition excused any second version of a standby's value | It excuses only a standby that follows a grant under another key. The same seeds pass |
| `--time-limits` went from four faults to seven on the same 800 seeds | It runs 1,400, so that each fault has 200 again. The new 600 pass |
| `RepairPace` had to fill a link in its third second, not its second. No test had it speed up again once clients had left | Both are restored, and pass |
| `ARollingRestartPilesHeadsOnNoNode` lost its upper bound during the restarts | No node of sixteen may head over an eighth, as before |
| Six short outlines had to be refused within 256 times their size. A far wider test replaced them, but it accepts a value, and 800 times | The six are back beside it, and pass |
| `mirrored_get_waits_for_a_silent_node` gained a get that meets two pauses, and all four then had 2.5 s | The first three have 2 s again. It passed once |
| `failed_removals_fail_the_removal_of_a_part` compared the count with a listing, so 0 of 0 passed | There must be keys |

The shared set-up of the three cases of failed removals had failed once under load, with 109 of 256 markers. A removal stores its marker after its first survey, and a starved try with 0.3 s never gets that far.
On one core beside four spinning processes, ten rounds left 11 markers. Each round now doubles the tries' timeout, and the same trial passed in 52 s. The 256 markers and the verdicts are unchanged.

## Weaker, with reason

| Change | Reason |
|---|---|
| A standby may be delivered as well as its item, if the item's partition is lost. This is the only promise that the guarantees weakened | The nodes cannot tell that from an item that was never stored, and to drop the standby would lose an acknowledged put. The queue's checker already allowed it |
| `RepairPace.KeepsTheUsualRateBesideClients` is retired | That rate, whatever clients waited, was the fault. The window has a tested floor, and the changelog names `--repair-rate` |
| `Patience` allows 26 ms after a put of 1 GiB, not 25, and its limits apply to twice the time until doubt | A put now leaves on evidence, so the learnt part is paid twice: 25.9 ms, where it was 22.9. The simulator's 30 ms for a paused node is unchanged |
| One client's hot keys need not reach both copies. The reads of 32 clients must | Each client has a favourite in each pair, by design |
| `Overload.ABusyCopyKeepsItsLinksAndItsPlace` allows three new connections, where the total could rise by one | Each waiting head now times the copy. Four links must stay open, where two had to |
| The simulator's lone writer, whose check is newer than 8edbc661, looks only at what the head evicts, and puts one value at a time | A fuller later copy does evict unread values outside replica sets. That is a fault of the product, and is not fixed: it is a known issue, with the open case `placed/later_copies_evict_for_another_hosts_values` |
| The recorder takes no release for a read if it gave false after its lease could have ended | False says that the read has not counted. A release in time is judged as before |
| In `recover-empty`, a key in each partition shows what was lost | A partition still needs `copies` wiped holders to be excused, and the count must be exact. The old estimate read a map that was changing |
| The chaos driver waits 3 s more after a fault that left a node demoted | Such a node may still go out. No excuse grows, since the fault's recorded times are the same |

## As strict, stricter or rightly retired

| Change | Verdict |
|---|---|
| Tests of replica sets and `hosts_of_tails_get_no_fair_share` demand an even share of heads, where each node had one role | Rightly replaced. Balance, strays and next copies are checked as before |
| Nine tests give `pack="none"` | As strict: they store the bytes that they did |
| `test_a_key_that_a_batch_has_twice_is_read_once` demands the value in both places | Stricter. It follows the documents, and also demands that the object has gone |
| Reads get 100 ms in each of the simulator's timed faults, and 1 s in the recorder's pauses. Simulated sockets hold corked bytes. Every write of an unheard lock waits | Stricter |
| `SlowCopy.IsPassedOver...` swamps the node that is asked. A test's timer is armed by its own handler. Tests of `Spilling` name the job and the host | As strict |
| `test_plain_puts_that_wait_for_memory_keep_to_max_items` takes the three items one by one, where two puts had to end as `Full` within 5 s | As strict about the bound. Other tests have that refusal |
| New fields in raw frames, `Overtaken` among a job's requests, `Sending`, `kUsualInline`, two exported classes, and cases that only lost their marks | As strict |
| Three mutants were rewritten | Each was planted, and a unit test failed. The text of each of the 115 is in its file once. The others were not run |
