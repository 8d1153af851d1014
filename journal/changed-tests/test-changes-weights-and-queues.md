# Changed tests of weights, TransferQueue, queues and notes of absence

A model that wrote none of these changes compared each test with the one before it.

| Test | Verdict |
|---|---|
| `test_a_tied_target_gets_the_last_of_its_names` | It required a wrong answer. Its replacement requires a refusal |
| The DTensor tests and three cases, which gained `run=` | Weaker: nothing was left that made the documented call without it. Repaired by `test_weight_runs.py` |
| `test_a_survivor_stays_out_of_a_run_that_was_given_the_same_store`, deleted | Its mechanism is gone. `test_weight_runs.py` has either rank survive, in real processes |
| `restarted_trainer` | As strict. It now also waits until both runs are in `publish` |
| TransferQueue's half-failed overwrite, and its save during one | Stricter: they demand the old values, where they took a refusal |
| Puts that cross, and many fields | The same verdicts, through the public calls |
| `..._does_not_write_again_...`, and the copy of a put that was under way | The expected value changed, rightly: a put now counts from its commit, and a copy from the controller's save. Both are still exact |
| `test_versions_order_a_samples_rows_only_if_groups_are_on`, deleted | Weaker, since old checkpoints still use that rule. Its two checks of torn samples are back. That the setting is read has no test |
| The two take-overs | As strict for the job that loses its samples. The taker is now a stand-in, and two unchanged cases have real ones |
| The checkpoints of releases | Stricter: one error is allowed, where two were |
| The control of `overwrite_is_full_when_the_table_is` | Weaker, because the product is: overwriting one field in a full table used to work. The case is still open |
| `Continuity.NotAfterACheckpoint`, `NotAfterAPrefixWasRemoved` | The first required the loss. The replacements cover a miss, a replaced tombstone, a listing, a prefix and too many notes |
| The backlog's and registry's tests | Only their arguments changed |

## Other trials

- 63 calls of `fetch(into=)` ran on 0.3.0 and here. Five were newly refused. One was a regression, now fixed: `None` for a number in a list. Three left a plain value unlike the published one, and one named a key that was not published.
- On real clusters of full nodes, keys were removed, missed and left out of listings while a node was away. Then it returned, beside a restart, a pause or the loss of another. In eight runs, none of 2,446 such keys came back. Only 69 were missed or unlisted, since few keys had a single copy.
- 30 items were handed back in short batches through six restarts, three of them kills, and none was set aside. 30 that always failed were each delivered exactly `max_deliveries` times.
