# Tests that changed with the fixes of queues, saves, the upgrade and the Python client

A model that made none of these changes compared each test at 3bd1d0c9 and 2bc2187b.

| Test | Change | As strict? | Verdict |
|---|---|---|---|
| `test_a_job_fills_its_share_of_every_node...` | Four nodes must store 48 values, not 56. It also runs on six with the old bound, and checks each node's fill | No, on four nodes | Sound. The guarantee allows `Full` once every chain has refused, so 56 was no promise. The stranded room keeps a case that is expected to fail, which the known issues should name |
| `test_a_listing_ends_after_the_last_single_partition` | A real item makes the key, since a plain put of it is now refused | Yes | It still lists exactly one key, in the last partition |
| `test_an_item_that_an_earlier_release_began...` | Moved to C++, for the same reason | Yes | Same limit, sizes and checks. It now also checks that each put gives true or false |
| `test_the_limit_holds_back_readers_that_add_much`, `test_episodes_over_the_limit...`, `test_no_trainer_waits_for_a_straggler_whose_batch_the_limit_holds_back` | Deleted with the pacing of readers | No | Sound as the undoing of a fix that caused hangs. They assert the pacing itself. The old bug is marked open again and is a known issue |
| `test_readers_that_wait_for_whole_batches_do_not_hold_each_other_back` | Deleted likewise | No | Not needed. It asserts only progress and still passes, so it should be restored |
| `queue/readers_batches_take_a_queue_far_over_its_limit` | Deleted | No | Sound. Without pacing it is the same bug as `parts_that_readers_add_pass_the_limit` |
| The simulator's probe `queue.reader_paced` | Removed | No | Sound. Its code is gone |
| `queue/cpp_share_frees_an_item_whose_view_has_failed` | Also requires the error | Stricter | |
| `AClaimCountsNothingIfTheNodeStallsOrIsCutOffUnderIt` | Its third case, a claim that lapses within a stall, is now a test of its own, and counts | Yes | That case asserted the bug. The new test shows that a waiting release, renewal or withdrawal still prevents the count |
| `test_upgrade.py`, `releases.py`, the CI's jobs | More fixtures, split into three jobs | Stricter | Nothing was removed |
| `slow_members_test.cc` | Each delay now holds writes up 40 times as long | No | It follows a deliberate change: a node is named at 100 ms, not 25 ms, and goes only at 2 s. The tests that nothing happens became harder, and two new ones cover the lower range. Sound only if the manual's 25 ms and the cost are brought up to date |
| `OfManyMembersThatAreAboutAsSlow...`, and the set-up in `singles_test.cc` | Lags of 2 to 10 s in place of 0.2 to 1 s. One of many equally slow nodes is no longer demoted | No | The same change. Both still check who is left out |
| The simulator's timed run, `slow_down` | Beside a node that is 60 to 100 ms slow, puts had to be back under 100 ms after 3 s. Now they need only stay under 2 s | No | This gives up a bound on speed, and nothing replaces it: no timed run now has a node slow enough to be left out. Add one with a lag over 2 s and the old bound, and record the cost |

The deleted test that still passes was then restored, and the manual brought up to date. The timed run was added in `6608f523`.
