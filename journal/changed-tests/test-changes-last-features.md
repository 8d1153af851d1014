# Tests that changed with jobs, saves, items of parts and the last work on speed

A model that wrote none of them judged them, by reading. It read every hunk that removes a line from a test, whether or not its author had listed it.

| Change | Verdict |
|---|---|
| `Merges.TheLastMachineStillGivesOutItems` became `TheLastMachineGivesOutNothing` | As strict. The old one required an exception to `max_deliveries`, which is gone. The set-up is the same, so the old code fails the new test |
| `Merges.TheHeadWaitsForTheCountsOfAHolderThatIsCutOff` takes only after the merge | As strict. Its refused take would now pass for another reason, but it checks `closed` before and after in its place |
| `items_that_await_a_merge_block_takes_of_ready_ones` and `restart_beside_a_stuck_repair_takes_the_headroom` lost `open, racing` | Stricter: their programs are the same, and must now pass. The first did not show its bug on this machine before the fix either, so only its unit test is evidence |
| `test_each_step_moves_what_changed...` waits for the base at each fifth step | As strict on bytes. A new test has the step that does not wait |
| `test_deltas_go_on_for_a_while_with_no_room...` has one shard of the set's size | As strict: its premise is that no base fits, and its assertions are the same. A new test has the base that fits in parts |
| `Continuity.FullNotesRefuseListings...` became three `FullNotes` tests | Stricter: every assertion stays, and real maps replace a flag that the test had set |
| `ReadCounts.ACountThatIsOlderThanTheTallysList...` became two tests | Stricter: the old one allowed a resent count to be dropped |
| `Table.AJobIsSealedBesideTheTerms` is deleted | It went with the field |
| `test_a_state_dict_that_is_a_copy_is_refused` passes `staging=True` for what it detached | It follows a change of behaviour, which has an upgrade step: those tensors are now refused too |
| The packaging test wants the package under its working folder, not `sys.prefix` | As strict for its purpose, which is to rule out the checkout |
| The simulator's `went_back` looks at what survived | Stricter |
| The chaos test's drain drops unfinished items | As strict: that take is not recorded, so an acknowledged item that it dropped would be reported as lost |
| Hand-written grants and counts have a new field | The same assertions |
| `ClientCosts` stopped counting corked sends | **Looser.** Four older tests would have passed with a corked send for each key. **Repaired:** `sends` counts them again, and a new counter leaves them out |
| `Pair.APutReadsTheClockTwiceForEachMessage` makes 200 puts first | The same limits, on a put that is not sampled for the histograms. Nothing bounds a sampled one |
| `test_a_queue_keeps_its_order_steps_and_deliveries` allows an item to be 1,023 places out after a load | **Looser.** It asserted the exact order, and failed once. **Repaired:** the cause was then fixed, the order is exact again, and a new test loads 30 times |
| `RepairPace.FillsAnIdleLinkAndQueuesLittle` allows 60 ms of queued bytes, where it allowed 25 | **Looser, and not repaired.** The bound followed the design. No release had the old one, and no page promises it |
| `RepairPace.NeverStops` became `KeepsTheUsualRateBesideClients` | It checks another thing. The least rate is still checked for idle repair and late timers, but no longer on a slow link beside clients |
| `cipher_test.cc` became `tls_test.cc` | As strict: the same four tests, with every byte of the longer record damaged |
| `Relay.IsWhatMakesAConnectionEncrypted` asks `has_tls()` | Stricter: it looks at the connection, and not at a flag of the welcome |
| The tests of replica sets let a tail head four partitions | They follow the design, with exact new figures, and now also require those four. With three copies, a node may send over two links where it had one |
| `hosts_of_tails_get_no_fair_share` counts what takers get, and not where they wait | As strict: it checks the effect, and puts must now stay on their host |
| `test_no_flood_evicts_a_job_that_is_within_its_limit` has a larger job | Stricter |
| Tests of saves pass `replace=True`, and `test_what_is_written_during_a_load_stays` writes at each point | As strict, and stricter |
| The simulator accepts a read of a put that an old term took after `recover` | Narrowly looser, and right: the put must have been open after the recover, and no survivor may be newer. A unit test has both sides |
| `a_count_blocks_the_event_loop` is `open` | Not a weaker test, but a bug that is back: its fix lost values and was reverted. The pause and the limit are the same |
