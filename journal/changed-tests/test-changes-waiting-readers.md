# Tests that changed as readers began to wait for each other, and older loosened ones

A model that wrote none of the changes judged them, by reading. It built nothing and ran no test, so no repair below has been tried.
It covered the tests, cases and checkers of commit a23eb71e that had changed by e52eb84d. Files that only gained tests or lost an `open` mark are left out.
Of the recorder it read the checkers and the load, but not the rig or the new faults, and it compared the moved lies only by name.

## Weaker

| Change | Verdict | Repair |
|---|---|---|
| The chaos checker excuses "another reader holds" | That failure is now right behind a live lease. But any get or released lease of the last TTL excuses it too, so a leaked lease passes | Require a lease with no recorded release, a call that never ended, or a fault since the other call. Add a bad twin with a finished get |
| `python/crossed_aio_calls_use_up_objects` | Its tester's script allowed no `Unavailable`. This allows two, and the docs one. Its check of losses and duplicates is new | Add the script unchanged, marked `open`. Require here that both values are delivered |
| `Planner.ANodeThatOutstaysItsWaitIsReplaced` allows one move, for none | The old test was not wrong: the limit followed the code. The count is still exact, and the cost is one partition's copy | Have the stand-ins end even, and require 0 |
| `queue/hosts_of_tails_get_no_fair_share` is as it was before bfc1ec82 | It checks where takers wait, and no longer what they get | Restore the 600 items, of which each kind of host must get a quarter |
| Two `SnapshotSteps` tests are replaced | The old ones fixed a protocol in which only heads held. The new ones are as strict for a node. But the client now chooses between two heads' cuts, and `save/saves_fail_while_heads_move` has no writer to expose a wrong choice | There, put a rising number to the eight keys in order, and require each save to be of one instant. Expect `holds()` before `kLetGo` |
| `WorkQueue.OutlivesItsNodeAndOnlyOneDoneSucceeds` hands back one item | The old one wrongly wanted `redelivered` of an item that nobody had. But it no longer abandons a whole claim after a restart | Do that too, and require the item back at once |
| Recorder, K15: a release that gave `False` is not judged | Right, but nothing requires `True`, so a client that always gave `False` would pass | Require it of an unexpired lease, with no fault or stall |
| Recorder, C4: probes' puts do not wait, and `Full` ends an outage | Nodes that refused every put after a failover would pass | Count `Full` only if that probe's last answer before the fault was `Full` |
| Recorder, A1: a get of a `reads` object has a second `timeout` | It follows the code, where the value is progress. It applies with no fault too | Allow it only during a fault |
| `store/scattered_object_is_freed_late` is also `racing` | Its limit is the same and it stays open, but no outcome now fails it | Fix the bug, and remove both marks |

The first six have since been repaired in those ways, but for the planner's test and the demand that both crossed values are delivered.

## As strict

| Change | Why |
|---|---|
| The recorder excuses "another reader holds" | The record must have a lease that lasted until the call ended, or whose release met a fault, and the call must be shorter than a TTL |
| Its other new excuses: a low count with a warning, a refused save or fetch after a counted loss, a put that met silence, a repeated line of the eviction log, more partitions that `recover_empty` may lose, and stalls measured against the TTL | Each needs its own evidence in the record, and blanket excuses went with them. The put that met silence hides a listed bug of a queue's `limit` |
| `reads/read_known_only_to_a_lost_machine_is_delivered_again` | Stricter: the old verdict stands, and the release must also say whether the read has counted. See also below |
| `reads/wait_for_another_reader_outlasts_the_call`, `load/waiting_batch_misses_a_key_behind_another_reader`, `ReadCounts::lease` | They needed a second grant of a last read, which was the bug. Each has the same wait from another cause, and the same verdict |
| `ReadCounts.AReadThatHasWaited...`, which is new, gained `in_doubt` after it failed | `Counts::emit` sets that whenever an earlier attempt was not refused, so the test had sent what no client sends. This rests on no node refusing a count that it has added |
| `Twins.*`, seven `Pair` tests, one of `ClientCosts` and a probe are deleted | They went with the last copy's answers. A new test has the head answer only once it can serve. The limits on costs are the same |
| `ReplicaSets.*`, and two of `ControllerTest` on heads | Tails head nothing again, and the counts are exact |
| `VouchingStopsWhenOneMemberIsSilent` is replaced | It required a listed bug. The new one covers both even splits, for longer |
| `Handovers.AMovedItemIsRedelivered...` passes through a chain of two | So does a real move. It no longer sets a flag by hand |
| Two tests of `Backlog`, and `AreCopiedWithTheirDeliveries` | They leave out only entries and bits that are new |
| `cluster/cut_rack_has_the_sound_nodes_taken_out` may restart a head first | That restores its premise |
| `repair_stops_a_job_whose_episodes...`, `client_that_locks_its_memory...`, `set_aside_in_a_repair.py` | Stricter |
| The fuzzer of requests lets a lone node send to itself | It now has queues, which do that. Any other peer still fails |
| Shared helpers, new fields and signatures, and the simulator's return addresses | The steps and assertions are the same |
| Cases that have a model tester's script of the same name | They differ in layout, messages, and switches that are fixed at their defaults |

## Older loosened tests

| Test | Today | Why, or what would restore it |
|---|---|---|
| `reads/read_known_only_to_a_lost_machine...` | Still weaker | It first forbade the second delivery. [Nothing can keep that](../bugs/bug-read-known-only-to-a-lost-machine.md) without risking a loss. An open case has the get that cannot tell |
| `unread_objects_wait_for_every_crashed_copy`, `OneHolderIsEnoughToRestoreALayer` | Still weaker | Both are gone, since the promise shrank. Restore the case, marked `open` |
| The two cases that moved to `aio.consume` | Partly restored | `python/aio_call_holds_the_room_that_its_put_needs` is open, for a function's own put. Add the starved producer under `aio.call`, marked `open` |
| `etcd/versions_fall_after_rebuild` | Still weaker | It passes if the client is told. Add an open case whose verdict is `fell` |
| Both `cluster/*_in_a_stop_in_turn_and_two_reboots` | Still weaker | They run `recover`, and the new open case has only writes. Add open ones with no `recover`, which require every key and no loss |
| `etcd/long_dead_node_puts_its_old_map_back` | As strict for answers | Every key must be right. It does not show that the cluster heals with no `forget` |
| `etcd/majority_puts_an_old_map_back...` | As strict for each key | A refused put must leave the old value. With `--added` none need succeed: require one |
| `queue/cancelled_take_breaks_limit` | Still weaker | A cancel that itself causes a stall is retried without end. Fail at a moment's third stall, and add an open case for a silent node |
| `queue/limit_is_shared_with_nodes_that_head_nothing` | Still weaker | Revert 02ce9e52: five sizes, each ending at its first `Full` |
| `operator/slurm_script_waits_for_ever_for_a_killed_node` | Still weaker | Add an open case whose `srun` does not report the death, with the same 40 s |
| The simulator, after `recover` | Still weaker in one way | Its excuses need the versions that survive, and have bad twins. But `recover_was_ordered_` is never reset: clear it once the order has been carried out |
| The simulator stops refusing maps before its last check | As strict | Those refusals are a fault, and the check is of the time after faults |
| Chaos has no writes that arrive long after their retries | Still weaker | The recorder's storm has such a fault, outside CI. Give chaos one that queues a client's packets past its retry |
| The recorder's four blanket excuses | Mostly restored | Busy cores excuse nothing, and the others need evidence from that node or partition. After a fault, limits are judged for each node. CI runs only the scripted record |
| `calm.txt` | Still weaker | Empty it, or run those tests once more at the default `--suspect-after`, on cores of their own |
| CI's etcd skips `fsync` | As strict for safety | No test loses the kernel's cache. It hides a slow etcd: remove `ETCD_UNSAFE_NO_FSYNC` to see one |
| `ClientCosts.Of*` | As strict in the optimised build | A put and a get are exactly one send, and a counted read two packets. To run them under sanitizers, take them out of `long` |
| `RepairPace.FillsAnIdleLinkAndQueuesLittle` | Still weaker | Require `0.025 * link`, and pace to that |
| `ControllerTest.TheLastTwoToStop...` | Partly restored | No unwritten partition may close. Replace `EXPECT_GT(closed, 0)` with the exact set that the last two wrote to |
| `fault_in_reopening` leaves out joiners of later chains | As strict | A member of the layer's own chain stopped no later than its holders, and is still awaited |
| A put that took effect twice, after `recover` | As strict | The excuse is exact and has bad twins. With the trace lost, nothing shows that it explains that failure |
| `cluster/repair_takes_the_room_that_a_queues_limit_leaves` | Still weaker | It is `open, racing`, so it guards nothing. Fix the bug, and remove both marks |
| Fixes with little proof | Still so | No test was found for the second save of a map, or for a take's news of a new cluster. The cause of the fifth deliveries is unproved. `Handovers.AnItemIsNotReadyWhileAMergeHidesIt` does test its cause |

## Later changes

Other models judged these, by reading.

| Change | Verdict |
|---|---|
| The simulator knows that a repeated search releases its lost grant | As strict. It would notice a caller's use of such a grant only by its count |
| The recorder's `same_copy` takes one node's two evictions for two copies after any change of the chain | **Weaker, and not repaired.** It should also require an eviction from each node that was always in the chain |
| Its other mends of false alarms, and of K15, A1 and C4 | As strict, stricter, or as the docs have it |
| Two cases of receipts now lose a confirmation, since a failover or a restart no longer leaves any. The case of the first map begins again if its trigger is missed | Their verdicts are unchanged |
