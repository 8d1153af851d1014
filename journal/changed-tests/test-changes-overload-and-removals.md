# Tests that changed with the fixes of overload, counts and removals

A model that wrote none of the changes judged them.

The verdicts come from reading, except where runs are given. 413efc1f changed no test. Commits that only added tests or removed an `open` mark are left out. The last one read is 66403de6.

| Commit | Test and change | As strict? | Is the reason sound? |
|---|---|---|---|
| 79f11aa4 | `chooser_test` calls `note_answer` for `remove`. The simulator answers `TCP_INFO` from its cuts | Yes | Yes. It shows a cut at once, where a kernel needs one resend |
| 326e7a60 | The oracle of grants is off with long leases | Yes | Only the new runs of lateness set that, so they check no leases |
| 4bc66d3a | `agent_test` waits until a hang has begun, and can choose the handler for health. One mutant follows its line | Yes | Yes. The old tests keep the old handler, so that a hang stands for a pause, and a new one has the real handler |
| 67a68a23 | Tests of slow members have 40 times the waits. `overload_test` has 2 and 10 s for 0.2 and 1 s, and expects no demotion. `singles_test` has 3 s for 1 s | No | Yes: the documented limit rose to 2 s on purpose, and new tests cover shorter waits |
| 67a68a23, 6608f523 | The timed run no longer asks that a slow node be out in 3 s. A new fault, with waits of 2.8 s, gives it 10 s | No | Yes, for the same reason. But nothing now times the documented "about 3 s" to find a slow node on simulated data |
| dab6b479 | Two cluster tests get `--suspect-after 1m`. A test of hung nodes gains a check | Yes | Yes. Their checks are unchanged, and they need a swamped node to stay in |
| bb938a80 | The oracle of order lets a count and a fill cross | No | Yes. That is the new design, and every other pair is checked as before |
| bb938a80 | A stand-in is asked for the value only for a tally that notes cannot stand for. The required probe `value_brought_along` becomes `read_noted`. An unused hook goes | No | Mostly. That path remains, and only unit tests must now reach it |
| ef0f9eee | `queue_test` puts items' keys below the plain put | Yes | Yes |
| 1bdcbf5f | `backlog_test` catches up before it looks | Yes | Yes. A new test compares late steps with prompt ones |
| ba065246 | The case of a lost count checks the reason, the value and the second reader. One mutant follows its line | Stricter | Yes |
| 5d5034a6 | Runs of lateness may send 0.5 a second more when only some nodes are late, and may fail one call for each dial | No | In part. The first is in the journal, but is up to 80% more than a light client's calm rate, where the aim was no more. The second excuses any failure, not only that of the call which dialled |
| 1eaf8e33 | `removal_record_test` expects `Absent` for `Lost`, and over 500 removes for exactly 1,024 | No | The answer, yes. The count now passes from 501 to 1,999, so the bound of 1,024 is unchecked. It should at least be kept as the most |
| 38863c8b | A case forges items' keys in a proxy, over TCP | Yes | Yes. It was not rerun on a build that has its bug |
| ff3a40e2 | `doubts` takes a key, and a helper's proxy is public | Yes | Yes |
| 3463d685 | The tests of single partitions run apart, labelled `no-threads` | Yes | Yes, since they have one thread |
| da307635 | The simulator and the recorder ask a cause of each unconfirmed get | Stricter | Yes |
| 40641ea8 | `drain_evicts_only_copies_beside_nodes_with_room` settles before the drain | **No** | **No.** The new form passed 15 runs of 15 on 3e5ee255, which lacks the fix. The old form failed 6 of 12 with the fix, and 6 of 12 without it, four at a time on four cores. So the wait hides the bug, and no test shows the fix |
| 330a2467 | `removal_record_test` sets an ordinary key before it builds a map | Yes | Yes |
| d75570eb | The test of many hung nodes no longer has the editor among them | No | No. It avoids real behaviour: a new editor begins the wait of 20 s again, while the manual says 20 s. The old form should stay, with the longer limit stated, or as an open bug |
| 66403de6 | A miss counts as three answers, not two, so it may fail when nodes are 2.5 s late | A little less | Plausible, but not checked |

Afterwards, the drain's old form was restored as `one_copy/drain_just_after_puts_evicts_only_copies`, which is open, and the change to the controller was undone. The record's test again allows at most 1,024 removes. The hung editor is a known issue, with no test. The tolerances of the runs of lateness stay as they are.

## Later changes, which no second model has judged

| Test | Change | Why |
|---|---|---|
| The chaos run's `crowd` | A batch that names one key many times is recorded as one get, and leases use the other reads | The manual says that such a batch is one reader. The load had counted on a read for each mention |
| `clients/cpp_get_throws_and_drops_a_counted_value` | It no longer waits for the first value to be consumed | A batch now counts its reads only as it returns |
| The simulator's links | A queue of writes at the peer lengthens the silence after which a link is closed | It closed them after 2 s, where a node waits 10 s. Seeds 986 and 1363 of `--time-limits` then redialled for good |
| `four_ports` under a small MTU | Marked open and racing | Release 0.4.0 fails it too, in one run of three |

Two findings went away with other changes, and their causes were not traced. Seed 1148 of `--large-puts` had a reader too many while counts could pass a fill. Seeds 67 and 191 of `--lateness` had one failed miss, and nine requests a second for a placed put, before the fix of held detours.
