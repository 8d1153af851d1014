# Tests that changed with the fixes that brought protocol 5

A model that wrote none of the changes judged them, by reading. It ran no test. It covered every test, rig and checker of commit 22cea203 that had changed by ce943e18. None was deleted. Files that only gained tests are left out.

## Looser or narrower

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| `ControllerTest.ANodeCutFromItsPeersIsShunned...` excuses a round of writes while a node lacks the latest map, if the next succeeds | Yes: it passed only while no 25 ms round fell inside an edit | **Looser than it need be.** It excuses any number of rounds, and looks at only every second one while any node is behind, even the one that is cut off. One failed round, while another node is one epoch behind, would do. **Repaired:** it excuses just that, once in the whole test, and is looser than the old one by that round |
| `test_an_overwrite_that_fails_half_way...` runs with a wait of 0 | For `Full`, which is now retried. Not for `Unavailable` | **Narrower.** The assertions are the same, but neither failure is met with a wait, which is the default. **Repaired:** `Unavailable` has the default again, and a `Full` also lasts through a wait |
| `test_a_batch_that_fills_most_of_the_cluster...` puts tags, and checks them | No | It checks more, but **its workload without tags was gone.** **Repaired:** it runs both ways |
| The case `sound_segment_on_a_disk_is_taken_for_damaged` kills a lone node. Its tester's script killed three members, and also upgraded three | No, but it needed a build of the last release | As strict for the kill. **The upgrade had no test.** **Repaired:** `test_upgrade_on_a_disk.py` opens the release's three segments, out of the cache. It needs the temporary folder to be on a disk |
| The simulation of parts need no longer reach the probe `queue.sealed_late` | It hung on the seeds: its author reports that 3,000 runs now never reach it | **Narrower in one way, and not repaired.** `NewHead.SealsAnItemWhoseSealWasLost...` takes that step every time and checks its result, but on one scripted node. Nothing now requires a late seal to pass down a chain and reach a taker |

## As strict

| Change | Was the old one wrong? | Verdict |
|---|---|---|
| `Planner.ALayerIsLostOnlyWhenItsLastHolderIsWrittenOff` | Yes: it had another machine at the address write off only copies | Stricter: that must now lose nothing, and the same machine's return must give the old result |
| `Planner.ANodeThatReturnsEmptyEndsNoWait...` returns on the same machine | Yes, likewise | As strict, and now what its name says |
| `Planner.ASuccessorNeedsWitnesses...` forgets a member that another machine replaces | Yes, likewise | As strict: the four answers are the same, and the two with a `forget` still differ only by the rule under test |
| `test_init`: the first `init` ends once the cluster exists | Yes: it had a second `init` end the first one's order | As strict: no process may stay behind |
| `test_a_save_that_ends_half_way...` ends with a save of one new key | Yes: it had an empty prefix replace a good save | As strict: the size is exact, and no partial file may stay |
| `test_a_module_whose_state_dict_is_a_copy_loads_it` | Yes: it required weights rounded to half precision | Stricter: they must equal the trainer's |
| `Weights.PublishingListsOnlyItsOwn...` allows `.exists/` and `.writing/` | It fixed the old set of listings | As strict: the set is exact, and all of it is the name's own records. A publish has two more prefixes to list |
| `LargePuts.ThatBeginTogether...` sends the real term | Its term of 0 is now refused before it takes room | As strict: the assertions are the same |
| `CountedRead`'s and `CountsTest`'s tests follow new signatures | No | Stricter: `add_range`'s answer is gone, and a random test holds wholeness to a bitmap |
| `JobsInAStore` awaits each job's count; `WriteLog` verifies its state first | No | As strict: only the set-up changed |
| `test_a_read_does_not_wait_behind_a_get_meta...` and `test_set_aside_items_stay_so...` share helpers. The skip of TransferQueue's release cases is the module's | No | As strict: the steps are the same, and no older test is newly skipped |
| The mocks `next_call`, `in_halves` and `Meddled` pass new arguments on | No | As strict: each still meets every call that it met |
| The fake GPU driver has a stream for each thread, and graph capture | It lacked both | Stricter. Only work on the new streams is run by a use of the legacy one, as in CUDA |
| `SimCluster` refuses a call with the real error's text | Yes: the controller now reads that text | As strict, and nearer to the real thing |
| The handshake's tests, the raw client and `ProtocolPage` say protocol 5 | No | As strict. The put that `ProtocolPage` spells out is the page's |
| `Overload.ABusyCopyKeepsItsLinksAndItsPlace` counts only connections that have sent bytes | Yes: it counted a lifeline's knocks as links. Its author reports that 22cea203 fails it 11 times in 24 | As strict: the limit is the same. The handshake has threads of its own, which the test does not stop, so a link that is dialled anew still sends its hello and counts |
| The simulator's witness ignores a `Recall` with no floor | Yes: it took that `Ok` for word that a remove had happened, and the protocol says only that it has or never will | As strict: such a remove stays in doubt, which is all that its caller knows |
| The mutant `handover-with-writes-in-flight` | Yes: it matched no line, also at 22cea203 | Stricter: it removes the same condition, and now applies |
| `RequestIds.PassOverOneThatIsInUse`, which is newer than 22cea203, expects the lower half of the ids | No: the numbering changed | As strict: the set is exact |
| The case `segments_of_a_wrong_start_cannot_be_recovered`, also newer, forgets the interim members first | Yes: it had `recover` write off their only copies unasked | Stricter: `recover` must first refuse, and the last check is the same |
| Files that begin with `_` are not cases; `idle_ttl_ignores_a_child...` is no longer marked open | No | Stricter. No older case has such a name |

## Cases, against their testers' scripts

Of 268 new files in `tests/bugs/cases`, 264 have a model tester's script of the same name. Their syntax trees were compared, without docstrings or the order of imports, and 249 are the same. One of the rest is above.

| Case | Difference | Verdict |
|---|---|---|
| `put_does_not_save_a_job_that_is_expiring` | It puts in each second of its 10 s of set-up | As strict: the trigger is timed from the last put, as before. On a busy machine, the script's jobs expired during set-up |
| `grpo_example_resumes_with_rewards_of_other_answers` | It reads answers and rewards from one part | As strict: the comparison is the same, and the layout is the fix |
| `tq_put_of_another_dtype_loses_its_other_fields`, `_tq` | A helper is inlined, and one is added | The same |
| Ten others | An import's path, or what the linter asks for | The same |

The scripted test of a late seal then got a second copy and a take, and another model judged it. It reaches the branch every time, but is still less strict than the
probe was: its second copy is a stub, its parts are empty, and it allows 40 simulated seconds. A simulated load that reaches the branch reliably is still owed.
