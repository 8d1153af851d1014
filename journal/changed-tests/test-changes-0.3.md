# Tests and promises that changed for 0.3.0

A model that wrote none of these changes judged them by reading, from 295c2d8 to 715642e. It ran nothing. Rows marked
**Looser** were weaker than their cause required. Each says whether it has been repaired since.
Changes after 715642e are at the end.
[Earlier changes](test-changes.md) were judged in the same way.

## Tests and checkers of 0.2.0

| Change | Verdict |
|---|---|
| Simulator, queues: two takers are excused by a failover, and no longer by any new epoch | Stricter in moves. It was **Looser** where one head gave both in one epoch while some other node went down. Repaired: that fails too |
| `check_step`: terms may jump when the hashing changes | Was **Looser**: they could also fall. Repaired: a lower term is refused |
| `check_step`: a second holder of a lost machine may be written off | Was **Looser**: `fell_back` accepted the departure of any member. Repaired: it requires a member of that machine |
| A set of weights with a `ttl` leaves three keys, where it left none | **Weaker**, and the old test was right. It is the price of [a worse bug's fix](../bugs/bug-weights-losers-ttl-ends-the-winner.md). The old assertion is now the open case `ttl_leaves_three_kept_keys` |
| `check_step` passes a map that was put back | Needed, since it is no step from the last. Reads are still checked |
| The simulator's `--etcd-losses` has no joins, loses machines only from a whole cluster, and sends `forget` in a cluster of two. One recovery test excuses the time on a backup | New excuses, in new tests only. They step around open bugs and the wait for `forget`, so those tests say nothing of them |
| Simulator: a host is one loss; neither one copy nor old copies that were given up excuse a loss; an eviction needs k callers, and not k grants; a read object must go | Stricter. The probe for giving up went with its code |
| Simulator: `consume_one` wants k hits, and no longer an unchanged map; the reply to a remove that has ended is credited to no later call | As strict |
| Chaos: no fault excuses an early eviction, and a loss excuses only its own partitions | Stricter |
| Chaos: the shim, and not uptime, shows that a clock step arrived | As strict. The step is the same, and time may no longer go back |
| Unread objects stay kept when their lease's node restarts or is lost (two tests); a lone copy is not written off after 30 s; a waiting put holds no room on its other copy; a replaced value leaves `results` | The old tests asserted the bugs. The new ones are as exact |
| Read counts, backlogs, tombstones and marks follow new messages and calls | As strict. Each case whose mechanism remains has a counterpart, at the same thresholds |
| Ctrl-C at any moment calls the get with no lambda between | Narrower, with cause: on Python 3.10 the test's own lambda could drop the value. The assertion is the same |
| New set-ups: a prefix beside a merge, full tables at a restart, a cluster made anew, old snapshots, layers of an older release | As strict. Each restores the test's premise, and its final assertions are the same |
| Publishing also lists its own shards; protocol 3; moved fixtures; fuzzers; mutants | They follow the code |

## The programs in `tests/bugs/cases`

201 were compared, token by token, with the programs that first showed the bugs. Those that were written as cases have no earlier form.

| Change | Verdict |
|---|---|
| Verdicts that said "all is well" now say "the bug showed" | Each is the exact negation, with the same limits |
| Sizes, counts, times, threads and flags; five proxies on one class | Kept, but for the rows below. Some optional variants went, and set-ups wait for a whole cluster in one way |
| The `py313_` and `py314_` cases run on Python 3.15 | Was **Looser**: their bugs were seen on 3.13 and 3.14 only. Repaired: they run on 3.14 |
| `logins_of_sixty_nodes_swamp_etcd` counts only `Unavailable` | Was **Looser**: it had counted every error. Repaired: it counts every get that is not right |
| `fetch_never_tries_the_intact_copy` reads by shared memory | Was **Looser**: it had read by TCP. Repaired: it does so again |
| A case that missed its moment runs up to four times, silently | Sound in five cases, which stop before they measure. **Looser** in `put_load_drops_read_hints`, `read_hints_wait_behind_puts` and `short_pause_hides_a_nodes_items`, which discarded a measurement after a failover that may be the product's fault. Repaired: see [below](#after-715642e) |
| Ranks pass `run=` | The call now requires it. Rival runs get different ones, and the verdicts are the same |
| `refused_publish_becomes_current` lets `Unavailable` pass | As strict for `Full`, which must still occur. The fix is a truthful error: such a set may still become current |
| `ready_while_both_copies_share_a_host` forgets the absent machine | As strict. Copies no longer come together without that |
| `empty_etcd_never_refilled_after_an_earlier_restart` compares epochs before etcd is emptied | As strict. A refill raises the epoch on purpose |
| Two upgrade cases start from a release's archive, and not its program | As strict |

## Promises that became weaker

| Now | Judgement |
|---|---|
| The cluster heals by itself only if fewer than `copies` machines are lost with etcd's data | A new condition. It trades waiting for safety. It does not cover a restarted survivor of two, which also waits for `forget` |
| With as many machines as copies and one down, puts wait for it or for `forget`. So do the keys of a lone copy | The price of fixes for lost data |
| When every copy was down, old keys are served only after the new ones are merged in | Slower, and with no room it does not end. That is a new bug, and a known issue with no case |
| A reader that dies, and whose node then restarts or stalls, leaves its object kept. A client that never releases must claim | A new leak, chosen over the loss of unread objects. It is a known issue |
| With `reads` over 1, a lost release allows one more read | A condition that excuses an open bug. The old text also allowed a lost release |
| Three keys outlast the `ttl` of weights | A new leak. It has since become a known issue |
| A rank that dies before it has met the others is missed at `timeout`, and not in 20 s. Ranks with no process group need `run=` | The first narrows a promise to what the code does. The second is the price of a fix |
| A field that workers overwrite during a TransferQueue save may be missing after a load. A load needs room beside the job's samples | The first excuses what is left of a bug: an error, where it gave wrong data. The second is the price of a fix |
| `remove_prefix` does not count keys whose every copy is down. Reads under `aio.call` count early if it writes | They describe open bugs, and both are known issues |
| An item has one taker unless its head is marked down. Items may be withheld for a lease TTL, and not 1.25 s, if the old head cannot pass its leases on | They replace a condition that allowed two takers after a cut |
| Tombstones with no checkpoint refuse new keys; listings are partial with too few nodes; checkpoints take 1/60 of the table | The price of two stronger promises, on old copies and on listings |
| Clock rates differ by under 10%, and a pause shows on one of two clocks | New assumptions. Steps back of any size are now allowed |
| `/readyz` stays 200; a secret is changed with every node stopped; beyond 4,096 asyncio calls, a `timeout` counts from the call's turn | Narrower, by design |

## After 715642e

A model that wrote none of these changes judged them by reading, up to 4eea4b2. It ran nothing. New tests are not listed.

| Change | Verdict |
|---|---|
| `takes_pass_over_older_items_in_a_large_cluster` had to pass, and is now an open bug that a run may miss | **Looser.** The old test was right, and [the bug](../bugs/bug-queue-order-at-sixty-nodes.md) is a known issue. But each recorded run had 30 or more bad takes, and this mark accepts either verdict. Repair: move it to `OPEN`. Not made: its load is random, and one tester's run had only 5 |
| The three cases that begin again after a failover keep a verdict that showed the bug, and the runner prints each retry | Stricter than at 715642e. Still **Looser** than at first: a failover with no other symptom fails only if all four runs have one. Repaired: a failover fails their set-up again |
| Fourteen more of the existing cases are marked `OPEN` | Each was a known issue already, and fails the suite if it passes |
| Simulator: a reply counts towards a `remove_prefix` only if it has that prefix, and the copies before it have answered in order | [The old checker was wrong](../bugs/bug-simulator-took-a-late-request-for-a-miss.md): that nothing begins with `k42` says nothing of `k`. The client asks in that order, so its own replies still count. A call that succeeds must still clear every key |
| Simulator: one head in one epoch never excuses two takers. `check_step`: no term falls, and a fallback needs the lost machine | Stricter. They are the repairs that were asked for, as are Python 3.14, the count of failed gets and the read by TCP |
| A full shard holds 49 fewer objects in `groups_test.cc` | As exact. The old count predates the slots for checkpoints: 1,024/60 + 32 = 49 |
| `restart_test.cc` removes 49 fewer keys | As strict. The same 768 puts succeed, and the table ends as full. The last 49 removes only waited out their timeouts. One more remove must now wait and be `Unavailable` |
| `NodeProcess::pause` | As strict. Four callers already waited for the stop. The test of a full ring did not, and raced with it |
| Two `Claims` tests skip under ThreadSanitizer | Narrower, with cause: it allows no new thread after a fork. Every other build runs them |
| `ALONE` gives two cases of 60 nodes every core | Their sizes, limits and verdicts are the same. They no longer show how 60 nodes fare on four cores |
| The rig takes "user name is empty" to mean that etcd has started | The old wait could not end once logins were required. It is set-up only |
| Helpers in `tests/cluster/queue_test.cc` | As strict. A reply that does not decode still fails the test, and now does so in `put_on` too |

`cut_node_stays_in_after_peers_clocks_step` was later [split in two](../bugs/bug-cut-node-comes-back-too-soon.md). The clock half still fails on 0.2.0.

## Later changes

Another model read these, and ran nothing.

| Test | Verdict |
|---|---|
| The chaos run's last check | **Weaker.** Receipts now outlast `remove_prefix`, so the old check was wrong, but any number of them is excused. `queue/receipts_stay_until_no_standby_needs_them` covers their end after one crash only. Since mended: a run with queues ends by ageing the nodes' clocks, and then no receipt may be left |
| Two takers after a failover, in the simulator and the chaos checker | Stricter. They are excused only where no copy need have known of the lease. With copies that ignore leases, 10 of 149 seeds now fail |
| `cluster/remove_prefix_undercounts` | An exact count was impossible. Its replacement was weaker, since a count of 0 passed. As advised, it now wants the number of reachable keys |
| The simulator's "named before it was made" | As strict. It had assumed that reads are recorded in the order of time |
| `DeliversAgainAfterAFailoverAndOneDoneSucceeds`, `chain_test`, `read_counts_test`, TransferQueue's checkpoint cases | As strict |
| `LateWrites`, the control and store recovery tests, `votes_test`, `test_sharded_weights`, `test_replacement`, `test_cancelling`, the clock case of a cut node, the simulator's excuses and the chaos checker's rules | Stricter |

## From c80089d to 1b5bf18

A model that wrote none of these changes judged them by reading. It ran nothing.

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `cluster/restart_of_full_tables_evicts` | Its mark came off with the fix, and went back after one run of seven failed | **Weaker** than after the fix, and as it was before | The failure is a known issue, and had moved partitions. But the mark accepts any loss, so the fixed bug could return here unseen. Repair: a loss with no partition moved must fail |
| The runner of `tests/bugs` | A case that misses its moment has 10 attempts, and not 4 | **Weaker** | No verdict is retried, and one case needs it: `drain` picks a node at random. But in others the product can cause the miss ("the put did not land", "the restart took too long"). Such a fault in half of the runs was caught 6% of the time, and now 0.1%. Repair: 10 for that case only |
| `cluster/small_replacement_waits_for_room` | It has the old set-up of the next row, and wants the node not to be ready | Sound, but its control is **Weaker** | The old verdict was wrong: `ready` with lone copies breaks the promise on rolling restarts. But the old control showed a node of equal size ready at 80% full, and this one first removes half of the keys. Repair: remove nothing under `--control` |
| `cluster/repair_never_ends_on_full_nodes` | Rewritten for writers that starve repair, and no longer marked | Stricter | It must pass, and checks every kept key. Its author saw it fail before the fix. It ignores a timeout of its wait for `partitions_no_room`, and does not check that puts go on |
| `Checkpoints.AFullTableTakesEveryPutOfARepairThatWaitsForOne` | It first passes through a map with no margin | As strict | It failed because victims no longer leave tombstones. The step restores its premise, which it still asserts. A new test has the old set-up, and allows no put to wait |
| `cluster/remove_prefix_undercounts` | The count must equal a listing's | Stricter | A count of 0 passed. It does trust the listing |
| `ProtocolPage` | It sends `first_term`, `tentative` and a 32-bit `reads_left` | As strict | Those are the page's fields. The assertions are the same |
| The fuzzer of requests (7a7711c) | One more flag, notice and time | Stricter | Its inputs are wider. It never sets the later `may_be_declined` |
| The controller's test of a contested node | Three assertions went with the mark | As strict | Nothing had read the mark since 5c9a78f. Those on serving and healing remain |
| `cancelled_aio_call_that_read_much_loses_reads`, `large_waiting_batch_misses_brief_key`, `rebooted_machine_on_a_backup_keeps_etcd_unfilled` | Their code moved to helpers | As strict, or stricter | The numbers and verdicts are the same. The first and last must now pass. What is left of the first bug has its own open case |
| TransferQueue's cases | They follow the new stamps | As strict | The same whole and torn samples are asserted |
| Two takers, in the chaos checker and the simulator | Fewer excuses | Stricter | What failed before still fails. The simulator's nodes now also take clients' complaints |
| The end of a chaos run | Clocks are aged, and no receipt may be left | Stricter | The old check comes first, with its limit. It allows about 40 minutes of age, and not 10. The step of the wall clock still passes the shim |
| Mutants, `PrefixIndex`, `votes_test`, `mirror_test`, `connection_test`, the control fakes | They follow the code | As strict | No limit or assertion changed |
| `MembersThatWereDrainedAndStopped…`, `Waiters.ShareWhatIsFreed…`, resized tensors, thread limits, required probes | More steps or variants | Stricter | The old ones remain |

Every new case has a verdict. These marks accept more than their known issue describes:

| Case | Also accepted | Repair |
|---|---|---|
| `absent_member_keeps_etcd_unfilled_after_a_restart_of_all`, `merge_that_fits_on_no_node_never_ends`, `misses_fail_while_a_node_is_cut_from_clients`, `etcd_lost_in_a_handover_stalls_puts` | Any error, and in the first three a wrong answer | Fail on anything but `Unavailable` |
| `stop_in_turn_and_one_reboot_evicts` | Wrong bytes, or a loss of any size | Accept only misses, up to a bound |
| `key_damaged_in_several_bits_stalls_repair` | The loss of the key, which is not read while the drain is stuck | Read it first |
| `late_silence_runs_over_the_timeout` | Any overrun | Fail well beyond a sixteenth |
| That case, `batch_of_over_8192_misses_a_brief_key` and `put_that_timed_out_between_copies_is_stored` | Either verdict, though each showed in 9 runs of 9 | Move them to `OPEN` if they keep showing |

### Promises that are weaker than at 295c2d8

| Promise | Now |
|---|---|
| Clocks | Rates differ by under 10%, and a pause shows on one of two clocks |
| `service`, after the loss of etcd's data | Fewer than `copies` machines are lost, and most remain. The rest may have to wait for a member that stays away (new since the last check) |
| `service`, rolling restarts | A plain object that one copy has evicted may go from the other (new) |
| `reads` | A pause of under 0.1 s may delay what others see. Objects are `Unavailable` while only some copies are back, now after any time down, and not only a crash |
| One taker | It now covers failovers. But a new head must have been in reach at the grant, and not have restarted since. Reach at the change had been enough |
| Too few copies | Calls fail with fewer than `copies` machines, and not nodes |
| `waits` | Beyond 8,192 missing keys, a batch looks once a second |
| Overwrites | They are `Full` in a table of kept objects once readers hold 28 old versions in a shard |
| Repair | It stops at 90%, and a new node is not ready (new on this page; `cluster.md` had the 90%). Objects that cannot be evicted now count against slots too |
| Serving without etcd | Not while most holders are down. `cluster.md` and the changelog say so, and the guarantees do not |
| All | The page defers to the known issues. One of those delivers a consumed object again after one machine's loss, against P6 and `reads` |

**Repaired since, as advised, and not checked again:** the three weaker rows. Six marked cases now fail on any kind of answer but the known one.
**Not repaired:** the marks of `key_damaged_in_several_bits_stalls_repair` and `late_silence_runs_over_the_timeout`, and a bound on evictions in `stop_in_turn_and_one_reboot_evicts`.

## From b2f7cd7 to f787c9d

A model that wrote none of these changes judged them by reading. It ran no test. It read the repairs too.

| Test | Change | Verdict | Reason |
|---|---|---|---|
| `tests/cli/test_replacement.py` | It waits for the moves to end | **Weaker** | A write may rightly end in doubt then. But the new case covers only `remove_prefix` during the moves, and not puts, listings or weights. Repair: a variant that does not wait, and repeats a write on `Unavailable`. That could fail by chance |
| The simulator's `--etcd-losses`, with two members | It sends `forget` for every wiped node, and not only those in the newest map | **Weaker**, slightly | Nodes may rightly await one that only their own map names. But the order now also goes out where none does, and the seeds' schedules change. Repair: forget only those that a running node's map names. Seeds cannot fail by chance |
| `Restart.APrefixIsRemovedFromEveryPartition…`, two `Room.PutsThatFitGoOn…` | A timeout of 5 s for 1 s, and waits of 120 s for 30 s | **Weaker** in time only | Their bugs would still show, and neither time is promised. The old limits failed by chance, and would again |
| Two `Handovers.AHeadThatHasSkippedAMapDoesNotWaitInVain…`, `RepairRooms.OnlyLaterObjects…` | The new head was a copy before. An hour's `ttl` is no spare room | **Weaker**, as the cost of fixes | What they had asserted is given up, and the docs say so. The assertions are as exact. There is no repair |
| `test_a_copy_never_has_half_of_an_overwrite` | The test announced its own put | Was **Weaker** | It did not show that a real put holds off a save. Repaired, and now stricter: it holds a real put between its fields |
| `queue/short_pause_hides_a_nodes_items` | A failover was a missed moment, and not an error | Was **Weaker** | A needless failover was retried too. Repaired: only if the pause took over 0.5 s |
| `check_step` | A stand-in may leave at no cost to the margin | Was **Weaker** | It excused any stand-in or joiner. Repaired: its farewell must say that it took nothing |
| `QueueAcrossNodes.BringsTakersAndItems…` | A call of 0.2 s excuses an empty take, and receipts | Was **Weaker** | A product that was always slow passed. Repaired: a take is excused only in its round, and half of the rounds at most may stall, except under sanitizers. One stall still excuses all receipts |
| `cluster/replacement_node_is_passed_over` | `--rejoin-wait` was 75 s | Was **Weaker** | Repaired: it has the default, and begins again only if objects were lost and a node was away for over 5 s |
| `Streams.OnlyALargeReadOpens…` | It counts connections for fetches | Was **Weaker** | Any number of others passed. Repaired: one for each 0.2 s |
| The rig's first wait for a cluster | 180 s for 60 s | Was **Weaker** | Repaired: only above 20 nodes |
| The control simulator | A call to a node that is killed on its way is reset | As strict | It follows a failure of `WritesResumeWithinASecondOfAKill…`, but a kernel does the same, and a later call was refused already. The limit and seed are the same |
| `Raw::insist`; first calls under short timeouts; the set-ups of `Reads`, `HostAgent`, `SlowCopy` and `Overload` | They repeat, or wait, until their premise holds | As strict | No verdict is repeated, and a premise that never holds fails |
| Cases that need a lease from one node, or an early signal | A missed moment, and not a failed set-up | As strict | Four misses fail, and the verdicts are the same |
| `LargePuts.KeepTheirPlace…`, `Restart.OfOneNodeAndThenTheLoss…` | Four times the stall timeout and the wait; a quarter of the repair rate | As strict | The wait is still two timeouts, and the repair must still be under way |
| Set-ups of other cases and Python tests; the chaos run's crashed clients | They wait for a start, an exit or a count, or have longer for a call that is not judged | As strict | The judged calls keep their limits. A client's crash now lasts until it is ready again |
| TransferQueue's checkpoint cases | Two halves of 300 s each, at the usual priority | As strict | Every case is in one half, and keeps its own limit |
| A mutant, the test of records, `Headroom` | They follow the code | As strict, or stricter | `Headroom` has more states |
| Pauses; `read_known_only_to_a_lost_machine…` | Every thread has stopped; the cut has no leaks | Stricter | The fault is complete before the test goes on |
| Two takers, in the chaos checker, the simulator, `WorkQueue.OutlivesItsNode…` and `Handovers` | No failover or restart excuses them | Stricter | The old tests asserted the bug. Order, `redelivered` and one `done` of two are still checked |
| `Merge.WithNoChainBegins…` | It says which fills are put off, and which are not | As strict | It is exact in both directions |
| The runner's attempts, the control of `small_replacement_waits_for_room`, and eight marks | Repaired as advised above | Stricter | They include `key_damaged_in_several_bits…` and `late_silence…`. The mark of `stop_in_turn_and_one_reboot_evicts` then came off with its fix, as did that of `put_in_a_cancelled_functions_own_loop_goes_on` |

These new marks accept more than their known issue describes. The repair is `rig.allow_only`, or a bound.

| Case | Also accepted |
|---|---|
| `put_across_a_load_spoils_a_restored_sample` | Any exception. Two other marks of TransferQueue did too, and are repaired |
| `stand_ins_short_of_room_forget_reads` | The return of any number of objects, even those whose reads had room |
| `repair_stops_a_job_whose_episodes_wait_in_a_queue` | Any error of the client's, and not only `Full` |

The README's known issues and `tests/bugs/plan.py` name the same 37 cases. Two issues have no case: the scattered put that evicts and is `Full`,
and the map that outgrows etcd's limit. The seeds of `--large-puts` that fail are not among the known issues.

### Promises that are weaker than at b2f7cd7

| Promise | Now |
|---|---|
| A crashed taker's items return within the TTL | After a failover or a restart, that time counts from then. In return, one taker no longer has any condition |
| Serving without etcd | Not while most holders are down. That was so before, and is new on the page |
| Takes | A partition's items are withheld while one of its copies is silent. They had gone on after 0.4 s |
| Repair beside writers (`cluster.md` only) | Objects with a `ttl` of over a minute give it no share of the room |
| TransferQueue's saves (`python.md` only) | Half of a dead writer's overwrite is saved once its announcement has lapsed. It had failed every save |

The page no longer excuses a pause of under 0.1 s, or `reads` objects that wait for every crashed copy. Both are now known issues, to which it defers.
