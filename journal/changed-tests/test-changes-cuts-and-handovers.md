# Tests that changed with the fixes of cuts, handovers and merges without room

A model that wrote none of these changes judged them, by reading, and ran those marked *Run*. It made the three repairs itself, and nobody else has judged those.

| Change | Why | Verdict |
|---|---|---|
| After `recover`, the simulator accepts the read of an unanswered put of the term before | The old rule was wrong. `once` lets such a put take effect later, as at a head that was paused | **Was weaker than needed:** it also excused a version that had been read before `recover`. **Repaired**, with a test in `sim_checker`. The seed that showed the false alarm was not replayed, since new faults have changed its history. *Run* |
| `queue/receipts_stay_until_no_standby_needs_them` put its 50 items in one batch | No need was given | **Was weaker:** a batch goes to one partition, and each single put draws its own. **Repaired:** it makes 50 puts again. *Run* |
| `AHandoverEndsWhenEtcdIsLostAndIsNotCompletedLater` compared only the chains in a handover | The wait is longer on purpose, so moves go on in the same edit | Stricter on terms, but **was weaker** on every other chain. **Repaired:** one that was not moving keeps its members and their order. *Run* |
| The simulator counts a host that is lost twice as one loss, and has two more faults | P7 counts machines | Stricter. Every seed's history is new, and no probe is dropped |
| The mutant `a-waived-handover-is-completed` became `an-overtaken-copy-serves` | Its line was gone, and safety now rests on the new rule | Sound. `Planner.AWaivedHandoverChangesNoHead...` still holds the old rule |
| `test_replacement.py` waits for `ready` only after `forget` | On purpose: the old test required a `ready` that let a rollout erase the only copy | As strict on every call, which now runs before `ready`. It no longer shows `ready` without `forget`, which is the fix's cost. 22cea203's runbook already said to forget. *Run* |
| `cluster/merge_without_room_stops_listings` has its keys under another prefix | It shares its setup | Stricter: the listing must be exact. The old case passes too. *Run* |
| `cluster/merge_without_room_stops_misses` overwrites its keys before it removes them | The setup was wrong: by `once`, a `remove` of a key whose only copies are down ends in `Unavailable` | As strict. The open bug showed for 10 keys of 10. *Run* |
| `cluster/merge_without_room_serves_only_newest_values` also lists | | Stricter. *Run* |
| `cluster/second_failure_drops_...` has ten keys miss first | The bug is fixed | Stricter: those must stay absent, and the other 90 return. The old case passes too. *Run* |
| `cluster/lost_partner_costs_...` also removes keys, and lists others as absent | The bug is fixed | Stricter |
| `field/keys_that_share_a_hash_come_in_one_page` reads every page | The bug is fixed | Stricter: at most 10 keys, for 64, and each key once. *Run* |
| `store/scattered_object_is_freed_late` has 786,432 pieces of 256 B, for 131,072 of 8 KiB | The open bug showed only in some runs | Harder, with the same 5 ms: it took 30 ms. The object is smaller, so a fix should also be tried on 1 GiB. *Run* |
| `store/put_whose_client_is_cut_off_has_evicted` is no longer `racing` | | Stricter: it must show every time |
| `RandomCutsLeaveTheSoundNodesUpAndTakingWrites` excuses no last copy. `ANodeThatOutstaysItsWaitIsReplaced` allows no move | The bugs are fixed | Stricter |
| `DamagedState` expects a closed shard of a lone node, for a refusal to start | On purpose: `recover` needs a running node | As strict: every bit is still noticed, and damage to the cluster's id or the clock is still refused |
| `test_a_stream_outlives_a_node...` expects a replaced set's stream to finish | On purpose: a stream holds every copy | Stricter. A third stream, without those copies, keeps the old check that versions never mix. *Run* |
| `test_a_tensor_that_moves_during_a_copy...` expects `Unavailable` | The old test was wrong: 22cea203's manual says that nothing is written before `InvalidArgument` | As strict. It needs a GPU, and was not run |
| `operator/failed_writes_pass_if_another_program_took_the_error` shares its setup | | The same steps and verdict |
| The simulator's `Grants` releases every lost grant of a search, also at a `Contains` | The node now does so on purpose | As strict: each such grant may never be counted, and the release is expected of the node. It still would notice a caller's use of one only by its count |
| `etcd/_halves.py` allows only right values | An open case now shares it | Stricter: a wrong key fails even that case, and a counted loss still fails the others |
| `replication/listing_omits_a_put_...` gives its stall a timer of its own | The test was wrong: its put takes 3.4 s, so the stall of 3 s never ended | As strict on its bug: a put that is answered early meets the old timing. But the endless stall used to pass. That a cut-off last copy's listings now wait is [a fix's cost](../bugs/bug-machine-lost-twice-counts-twice.md) |
| `CountsTest.AnOutageExcusesOnlyOlderLeases...` also requires that they have expired | On purpose: fewer counts are excused | Stricter |
| `test_so_it_does_if_the_put_began_before_the_wait_for` also runs on uvloop | | Stricter. Only its asyncio half was run |
| `protocol_test.cc`, `prefix_locks_test.cc`, `registry_test.cc`, `transfer_queue_cases.py` and the fake cluster follow new fields and names | | As strict |

## Judged afterwards

Another model, which wrote none of these, read them.

| Change | Verdict |
|---|---|
| The three repairs above | Each only adds a condition or restores the old load |
| `tests/sim/clearing.cc` skips the order of a merge's surveys | Sound. Those holders are in no chain, no removal sent such surveys before, and their keys are still noted |
| `python/blocking_get_freezes_a_loop_behind_an_awaited_get` accepts a quick error, which the tester's script did not | Weaker. That error is now the open case `python/blocking_get_fails_beside_an_awaited_get` |
