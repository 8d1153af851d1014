# Tests that changed with absent copies and the one judge

A model that made none of these changes judged them.

Judged by reading. Neither commit deleted a test.

| Commit | Test | As strict? | Verdict |
|---|---|---|---|
| 14a60162 | `map_rules.cc`: a second fresh chain in one outage | No, for single partitions | Sound. They now may have one, and ordinary partitions keep the rule |
| 14a60162 | `map_rules.cc`: what counts as a loss | Stricter on the whole | Going on without a copy passes the old rule, and a new rule checks that the copy is kept. That one excuses any loss in an edit in which a holder has a new incarnation, which a plain restart gives, and never checks that a record was truly full |
| 14a60162 | `map_rules.cc`: `is_whole` | Stricter | It also waits for returned copies |
| 14a60162 | `sim/fleet.cc`: given up too soon | The same | But an absent copy is still noted as a loss, so the history does not require its values to come back |
| 14a60162 | `sim/main.cc`: probes | Stricter | One more must be reached |
| 14a60162 | `removal_waits_for_a_node_that_fails_twice` | Stricter | `racing` went with `open`, so every run must pass |
| 67a68a23 | `slow_members_test.cc`: 14 tests with writes that wait 40 times as long | No, for those that expect a node to be demoted or left out | Sound: the rule moved from 25 ms to 100 ms and 2 s on purpose, the time limits are unchanged, and two new tests cover the lower side. Most now wait 8 s, four times the threshold, so the threshold is only held between 1.6 and 2.4 s by two tests, and the 100 ms one between 80 ms and 1.6 s. Those that expect nothing to happen are as strict or stricter |
| 67a68a23 | `overload_test.cc`: only a far worse one is left out | The same | The waits are ten times as long, in the same ratio. It now expects no demotion among equals, which is the new rule |
| 67a68a23 | `singles_test.cc`: `leave_one_out` | The same | Only its set-up changed, from 1 s to 3 s |
| 67a68a23 | `sim/timed_run.cc`: a slow node | No | The reason is sound, since a node that is 60 to 100 ms late now stays. But the replacement is loose: puts had 100 ms after 3 s and now have 2 s throughout, and nothing checks that the node stays up or is demoted. Its bound on repair is tighter, though it is not the zero that the comment says. No timed run now makes a node slow enough to be left out; add one |
| 67a68a23 | `control/CMakeLists.txt` | The same | The renamed tests run in the same target as before |

The new test `OfManyNodesThatSeemHungAtOnceOnlyAFewGo` looks for only 15 s, and nothing requires the rest ever to go. On real nodes they may not: see `five_ports_with_a_small_mtu_stop_puts_for_good`.
`docs/failures.md` still gives the old 25 ms, and does not mention the 2 s.
