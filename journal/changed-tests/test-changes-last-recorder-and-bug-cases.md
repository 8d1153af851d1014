# Tests and promises that changed with the last recorded runs, and the release's bug cases

A model that wrote none of these changes judged them, by reading the differences from 5f1b319e to **dbfe467f, the last commit judged**. For the bug cases it read those from 3f245ef8, the release.
It ran only what this page says that it ran. It made the repairs itself, and no second judge has read them.

## Weaker without reason, and repaired

| Change | Repair |
|---|---|
| The recorder excused all the time for which an event loop was held, if a counted get in a fault was open as the hold began | It excuses only the time for which such gets are open. The new lie `event_loop_stays_held_after_the_count` passed before, and is caught now. In two records of 3.2 million calls each, the excused time stays at 164.5 s and 141.1 s |
| `etcd/halves_that_write_to_fresh_copies_lose_keys` checked no key once both halves refused | The whole cluster must store and serve the refused keys. It passed once |

`jobs/jobs_promises_stop_every_other_job` and `operator/_undone_drain` would have passed with a trigger that no longer matched the protocol. They now check that it does, and their three cases passed once.

## The recorder

Eight checks became wider, each after a run had failed it. Three of them excuse a fault or a change of the product, which the table sets apart.

| It now allows | Did the release's manual promise otherwise? | Verdict |
|---|---|---|
| A1, Q5, N5: calls are late while a count holds their event loop | No. It said so, as a known issue | **The product is at fault.** The bug is open, with a marked case. Holds reached 12 to 18 s, so a pass does not mean that asyncio's calls are on time |
| A1: a counted get in a fault takes 10 s more, whatever its `timeout` | **Yes.** The count waited one `timeout` | **The product changed,** since a get that gives up sooner may add a reader. The manual said so, and the changelog now does. The fault must now strike that key or caller, which is stricter |
| N8: a later copy evicts where its head does not | No. It had no placed values | **The product is at fault.** The bug is open, with a marked case. A head's eviction still fails, and 20 such marks then showed a bug that was fixed |
| J3: a job's object is evicted beside large puts in flight | **Yes, in words.** It named only kept and leased objects | The promise said too much, since a node cannot evict what is being written. The check adds up puts that may not have overlapped, but its exact rule about older plain objects stays |
| K15: a release gives false after its only copy was lost, or after an eviction past its lease's end | No. It could give false in an outage | The check was wrong |
| J1: a node that was down for 0.4 s did not hold a key throughout | No | The check was wrong. It had missed the absence |
| A node dies of SIGTERM before it has logged a map | **Yes, in words.** "SIGTERM stops it cleanly" had no exception | The manual was wrong. `serve` has not changed since the release, and catches no signal while it opens its segment |
| K1: one logged eviction explains a miss, if a fault had the other holder left out | No. Such an object "stays absent" | The check was wrong, but the new excuse has no planted lie, and does not ask that the absence overlap the object's life. It was not narrowed. That a recovered node was left out is a known issue |

The excuses for one copy are narrower, with three new lies, and close the two wide ones that [earlier judges left](test-changes-one-copy-and-sponsors.md). The faster searches for K12, Q6, `redelivered` and weights ask the same questions.
`grow-and-drain` adds a fault. The new canary wakes each event loop 20 times a second, which could hide a lost wake-up.

## Other tests, rigs and benchmarks

| Change | Verdict |
|---|---|
| `NoMemberIsTakenOutWhileAllAreLate` became `MembersThatWereAllLateAreSoonBackWithEveryWrite` | Weaker, with reason: members may be marked down, since the [longer wait was removed](../cluster/late-all-over.md#the-wait-was-removed). No release had it. The storm is the same, and no partition may be lost. A lost machine now has 7 s, where it had 20 |
| The fuzzers' nodes have 16 partitions and 4 shards | Weaker, with reason: each input starts a node. They send more kinds of request, but none now runs with 4,096 partitions. No author had listed this |
| `test_readers_that_wait_for_whole_batches_...` got other sizes just after it was written | As strict: each reader must finish all its items. The judge saw it time out without its fix, and pass with it. No author had listed this |
| Python's tests of a signal just as a read returns | Rightly replaced. The release promised that a call which Ctrl-C ends does not count, and that holds. This call now returns first, which the changelog now says |
| Every third seed of `--pipeline` begins with a load | A wider load. Those seeds have other histories, and no test names one |
| `AFillWaitsForARemove...` waits five ticks, and the simulator checks a lease's time | Stricter |
| `timed_run`'s flag is a member | As strict: it had read a dead stack frame |
| Mutants that name their test or load | As strict: each must still be caught. They were not run |
| `node_on_a_crawling_link_keeps_its_place` and `parts_that_readers_add_pass_the_limit` lost `open` | Stricter |
| The map's new list, moved pages, shared command lines, and the C++ example's placed key | Mechanical |
| Three long programs run in parts, and some jobs reserve one core | As strict. The guard against a hang is 600 s for each part |
| `bench/faults/moves.py` has probes and a crash, and cuts etcd's leader off with a rack | Harder. Its earlier figures for a rack do not compare |
| `bench/series.sh` fills the stores with large values for a series of large ones | Fairer to memcached, which keeps its memory for the sizes that filled it |

## The guarantees

The rewrite itself weakened no promise. It dropped "in sync" from an exception for items' names, which is restored. These changed after it:

| Promise | Change | Does the code keep the old one? |
|---|---|---|
| Other keys do not evict a job's objects | Objects that are being written may also leave no choice | No, as for J3 above |
| `stale="wait"` passes over no straggler | It does pass over one that waits for a reader whom the limit holds back, or in a reader's short batch | No. Readers now wait for the limit, and the queue would stall. No release had that promise |
| A `limit` holds | It names the parts that readers add | They were exempt before, and now have a bound |
| Failover in 2 s | It assumed for a while that few nodes were late | Yes. It was restored with the code, and has a new test |

## The release's bug cases

82 files changed or went, of which five are helpers: 30 are mechanical, 23 as strict, 2 retired, 26 weaker with reason, and 1 was weaker without.
Four of the 26 follow from a stopped cluster's half that now refuses changes. The rest follow from [the count that now decides](test-changes-the-count-decides.md): a lease no longer keeps other readers away, so these demand that exactly k reads count.

| Case | Verdict | Change |
|---|---|---|
| `clients/failed_second_view_consumes_its_object` | Mechanical | A view needs `pack="none"` |
| `clients/gets_fail_on_a_half_open_handshake` | As strict | It lost its mark `open`, so the same program must now pass |
| `etcd/_halves` | Mechanical | It gained a helper for refusals |
| `etcd/half_that_moved_copies_counts_a_loss` | Weaker, with reason | A half refuses the new node, so no copy moves. The verdict is the same |
| `etcd/halves_that_both_grow_lose_older_keys` | As strict | It lost its mark `open`, so the same program must now pass |
| `etcd/halves_that_change_one_job_undo_the_later_change` | Weaker, with reason | A half may refuse. The last accepted limit must stand, and a counted loss now fails it |
| `etcd/halves_that_write_to_fresh_copies_lose_keys` | Weaker without reason, repaired | Once both halves refused, it checked no key. The whole cluster must now store and serve the refused ones |
| `etcd/job_of_an_overruled_half_vanishes_uncounted` | Weaker, with reason | A half may refuse. The whole cluster must then create the job |
| `etcd/overruled_half_brings_an_idle_ttl_back` | Weaker, with reason | A half may refuse. The jobs must be exactly those that were accepted |
| `jobs/_wire` | Mechanical | Only its comment changed |
| `jobs/jobs_promises_stop_every_other_job` | Mechanical | A request has a new field. It now also checks that the node accepts that request |
| `operator/_undone_drain` | Mechanical | It pauses at another key of the same transaction. It now also checks that it has paused |
| `operator/failed_writes_pass_in_a_new_container` | As strict | It lost its mark `open`, so the same program must now pass |
| `operator/node_that_missed_the_new_secret_is_ready` | Mechanical | Only its comment changed |
| `operator/one_start_on_a_wrong_path_erases_the_segments` | Mechanical | The same flags, from a shared helper |
| `operator/order_that_a_cut_held_back_is_carried_out` | As strict | No longer `open`. It repeats the drain until it has held back the order itself |
| `operator/versions_fall_when_groups_come_on` | Mechanical | Only its comment changed |
| `python/blocking_get_fails_beside_a_function_that_has_the_value` | As strict | No longer `open`. Exactly one reader has the value, and neither fails |
| `python/blocking_get_waits_for_awaited_reads_of_any_client` | Weaker, with reason | A lease has the value only if its release gives true |
| `python/call_that_uses_no_read_ends_another_tasks_lease` | Weaker, with reason | The get wins, and the lease must be told so. A look may no longer fail |
| `python/coroutines_of_one_client_pass_each_other` | Weaker, with reason | Exactly one `with` ends without an error |
| `python/crossed_aio_calls_deadlock` | As strict | It lost its mark `open`, so the same program must now pass |
| `python/get_under_gather_passes_a_lease_that_was_read` | Weaker, with reason | The get must succeed, and the release give false |
| `python/get_waits_for_a_lease_whose_task_it_holds_up` | As strict | It lost its mark `open`, so the same program must now pass |
| `python/lease_of_a_task_awaited_late_stays_with_it` | Weaker, with reason | Exactly one get has the value, and the release gives false |
| `python/lease_stays_with_the_task_that_ended` | Weaker, with reason | Exactly one get has the value, and the release gives false |
| `python/lease_that_changes_tasks_unseen_stays_with_the_first` | As strict | It lost its mark `open`, so the same program must now pass |
| `python/py310_with_view_never_counts_read` | Mechanical | Only its comment changed |
| `python/release_by_token_in_a_cancelled_function_uses_reads` | Mechanical | Only its comment changed |
| `python/release_of_a_held_up_lease_lets_a_second_reader_in` | Weaker, with reason | Exactly one reader, in the same race. Its lease no longer times out |
| `python/task_under_wait_for_passes_its_waiters_lease` | Weaker, with reason | The get must succeed, and the release give false |
| `python/two_aio_calls_both_get_one_object` | As strict | Exactly one has the value, in either order |
| `python/two_aio_functions_both_lease_one_object` | Weaker, with reason | The getter alone has it, and the holder must raise |
| `python/two_coroutines_both_lease_one_object` | Weaker, with reason | The get must succeed, and the release give false |
| `queue/hosts_of_tails_get_no_fair_share` | As strict | Every node heads partitions, so all six must keep their puts and takers. The share is still a quarter |
| `queue/restarted_copy_gives_new_items_the_step_of_cleared_ones` | Mechanical | Only its comment changed |
| `queue/waiting_take_gives_cleared_bytes_and_finishes_the_new_item` | Mechanical | Only its comment changed |
| `queue/whole_item_with_no_slot_for_its_seal_is_hidden` | Mechanical | Only its comment changed |
| `reads/abandoned_lease_lets_its_client_pass_a_reader` | Weaker, with reason | The get must succeed, and the release give false |
| `reads/dead_readers_stop_an_objects_counts` | Mechanical | The count's new layout. It checks each answer |
| `reads/functions_second_client_passes_its_read` | Weaker, with reason | The thread has the value, and the `await` must give `None` |
| `reads/get_fails_behind_a_reader_that_holds_the_last_read` | As strict | No longer `open`. The get must give the value |
| `reads/held_object_goes_to_a_second_after_a_move` | Weaker, with reason | All 200 gets succeed, and no release gives true |
| `reads/held_up_batch_is_unknown_to_the_next_head` | As strict | The batch waits for an absent key, since no reader can hold it up. No reader at all now fails it too |
| `reads/holder_is_forgotten_while_its_head_is_paused` | Weaker, with reason | Exactly one read counts. The get starts in the pause, or it would end before it |
| `reads/holder_is_unknown_to_the_next_head` | Weaker, with reason | The second reader has the value, and the `with` must raise |
| `reads/holders_batch_takes_a_timeout_for_each_key` | As strict | It lost its mark `open`, so the same program must now pass |
| `reads/late_count_leaves_the_other_copy` | Weaker, with reason | A late release gives false, so the other copy may keep the object until a get misses |
| `reads/lost_grant_of_a_closed_client_shuts_out_readers` | As strict | It lost its mark `open`, so the same program must now pass |
| `reads/lost_renewal_keeps_an_object_from_other_readers` | As strict | It lost its mark `open`, so the same program must now pass |
| `reads/lost_request_for_a_place_lets_its_client_pass` | Retired with its mechanism | Holders no longer ask a new head for a place. `one_holder_takes_two_reads_after_a_restart` has the restart |
| `reads/merge_outlasts_a_new_heads_wait_for_holders` | Weaker, with reason | Each object has exactly one counted reader. Half of the releases race with the merge |
| `reads/one_holder_takes_two_reads_after_a_head_returns` | As strict | The holder now releases before the third reader, and each release must give true |
| `reads/one_holder_takes_two_reads_after_a_restart` | As strict | The holder now releases before the third reader, and each release must give true |
| `reads/paused_holder_is_unknown_to_the_next_head` | Weaker, with reason | No longer `open`. Exactly one read counts |
| `reads/paused_node_keeps_a_holder_from_another_new_head` | Weaker, with reason | Releases race with gets in the same six faults. Each object has exactly one counted reader |
| `reads/place_that_lapses_is_never_taken_again` | Retired with its mechanism | Places are gone. `batch_whose_lease_lapsed_returns_a_consumed_value` has the lapsed lease |
| `reads/readers_pass_each_other_after_a_spent_lease` | Weaker, with reason | The get must succeed, and the release give false |
| `reads/slow_readers_object_goes_to_a_second` | Weaker, with reason | Exactly one reader has it, but that need not be the first |
| `reads/waiting_reader_passes_the_holder_at_a_new_head` | Weaker, with reason | The gets end before the move. No release after it may give true |
| `save/_relayed` | Mechanical | It takes settings, with the same defaults |
| `save/finished_removal_refuses_saves_after_a_reboot` | As strict | It lost its mark `open`, so the same program must now pass |
| `save/killed_removals_fragment_is_saved_while_a_node_is_down` | As strict | It lost its mark `open`, so the same program must now pass |
| `save/removal_that_reached_two_nodes_refuses_later_saves` | As strict | It lost its mark `open`, so the same program must now pass |
| `store/_rings` | Mechanical | The ring is larger |
| `store/key_that_changes_in_the_ring_ends_the_node_for_good` | Mechanical | The lookup's new layout, which matches `wire::Lookup` |
| `store/recalls_take_memory_without_bound` | Mechanical | The recall's new field. It checks that the head accepts one |
| `training/grpo_example_resumes_with_rewards_of_other_answers` | As strict | It follows the example's readers. It saves after five groups, and compares every reward |
| `transfer_queue/failed_load_loses_workers_samples` | Mechanical | `pack="none"` keeps the sizes that it had |
| `transfer_queue/load_makes_a_torn_sample_readable` | Mechanical | `pack="none"` keeps the sizes that it had |
| `transfer_queue/older_meta_reads_a_torn_sample` | Mechanical | `pack="none"` keeps the sizes that it had |
| `transfer_queue/overwrite_tears_a_sample` | Mechanical | `pack="none"` keeps the sizes that it had |
| `transfer_queue/overwrite_that_raised_fails_every_later_save` | Mechanical | `pack="none"` keeps the sizes that it had |
| `transfer_queue/put_writes_again_over_a_later_put` | Mechanical | `pack="none"` keeps the sizes that it had |
| `transfer_queue/read_mixes_two_puts` | Mechanical | `pack="none"` keeps the sizes that it had |
| `transfer_queue/storage_only_save_drops_a_checkpoints_hold` | Mechanical | It counts placed keys, and still wants exactly 16 |
| `transfer_queue/tq_overwrite_in_parts_loses_its_room_to_another_writer` | As strict | No longer `open`. The filler starts once any old row has gone |
| `transfer_queue/tq_overwrite_is_full_on_nodes_that_partly_coincide` | As strict | It lost its mark `open`, so the same program must now pass |
| `transfer_queue/tq_read_gives_half_of_a_put` | Mechanical | It asks the ledger for the last key, and checks that it has delayed that request |
| `weights/data_parallel_replicas_hang_in_publish` | Mechanical | Only its comment changed |
| `weights/full_on_ranks_though_published` | Mechanical | Only its comment changed |
| `weights/verl_trainer_gives_up_in_an_outage` | Mechanical | Only its comment changed |
