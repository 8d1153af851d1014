# Tests and promises that changed as the count began to decide

A model that wrote none of these changes judged them, mostly by reading the differences from 3f245ef8 to 37b03cd2. It made the repairs itself, and nobody else has judged those.

## Weaker without reason, and repaired

| Change | Repair |
|---|---|
| The recorder excused a release that gave false if k others had *sent* a count. So readers that were all told "too late" excused each other | Another false release now counts only if its answer may have been unsure: after a fault, a timeout or an expiry. The new lie `every_reader_is_told_that_it_was_late` passed the checker before, and is caught now. A record of 88,059 calls with a kill and a pause broke no rule on reads. Five of its calls were late, on cores that were full |
| `simulation_of_a_closing_client` kept its seed, though a new fault gave every seed another history | `Executor.DoesNotSpinWhileItStopsAndATaskStillWaits` replaces it. It allows 100 turns, and sees 35,158 without the fix |
| `reads/merge_outlasts_...` and `reads/paused_node_keeps_...` passed if nobody had an object. The second also passed if every get failed | Each object has exactly one reader, and no get of the second may fail. The first's holder waits 60 s for its answers, so that each is sure. Both passed once |
| `etcd/job_of_an_overruled_half_...` checked no job once both halves refused | The whole cluster must create the refused jobs, and serve their keys. It passed once |
| The promise `reads` no longer said that a later lease misses, that a count is on every copy, or that partial reads do not count | Restored. The checkers had kept them |
| The guarantees did not name a batch's shorter wait or a half's refusals, and still excused a get that fails behind another reader | Corrected |
| `make sim` was said to check loads, but did not run `--saves` | It does. The full 100,000 seeds have not been run |
| The simulator's witness let a later `TooOld` replace any answer to a count, even one that took it. That reader was then left out of the k | It replaces only `TooLate`. 600 seeds of `--readers` pass |

## Weaker, with reason

| Change | Reason |
|---|---|
| Any number of readers may see a `reads=k` object's bytes under leases. About 30 bug cases now demand that exactly k reads count, where the second reader was refused | That is the new design. Most now have the second reader finish before the fault or the release, so they meet fewer races. `simulate --readers` has those |
| A release may give false for an object that went as its head changed. A batch that has used reads waits no longer for one that it lost | A new head cannot know what reads a value that has gone had left, and a longer wait would put counted values at risk. The recorder excuses just these |
| `reads/late_count_leaves_the_other_copy` lets the other copy keep the object until a get misses | A release after expiry and eviction now gives false and consumes nothing, so this is an evicted object like any other. A release that gives true is held to the old rule |
| Five cases of halves in `etcd/` accept a refusal, and three of them passed before | Half of a stopped cluster now refuses new nodes and changes to jobs, which ends a loss. What is acknowledged must stand, and two now also fail on a counted loss. Only unit tests still reach `merge_jobs` and an overruled half's moved copies |
| P7 assumes another copy or `recover` for a killed node on a disk that starts with a new `/dev/shm` | It served removed keys there |
| A `limit` may hold back a part of a begun item | The old promise let a queue reach 22 times its limit. Some begun item can always be finished |
| An `aio.call` function that joins several values can raise after some have counted | A cost of free grants. It is a known issue, with the open case `python/late_function_uses_its_other_reads` |
| `reads` assumes no "gap in the head's log of writes" after a lost answer, where the reader had to stay away | A model's attack found one more such gap: a key that is replaced just as all its copies restart. It is a known issue |
| A batch that names a key twice is one reader, in the simulator and in `LateReads` | One caller has the value, and the test now demands it in both places |
| `Placed.NoNameIsGivenTwice...` forks in no sanitizer build | ThreadSanitizer forbids it. The plain build still forks |
| A new client's placed put waits 1 s before it goes round, and the tests of `Patience` follow | It went round sound nodes where all puts were slow. Those tests are newer than 3f245ef8 |
| The lease oracle lets a count hold its lease until it is answered | A count that waits needs the value. The oracle demands the release from then on |

## As strict, stricter or rightly retired

| Change | Verdict |
|---|---|
| The simulator allows at most k readers, and has lagging links and a check of crossings | Stricter. Its excuses are a `TooOld` answer, or 10 s with a count unanswered or held back by its connection. The last was not in the author's list, and is sound, since the client cannot tell it from the other |
| Its rule that no read counts before it is made | Rightly replaced, since late counts are now sent. A miss needs k counts and k readers, and a count of an unread lease still fails |
| The chaos checker and the recorder lost their excuses for overlapping readers and for failures behind one | Stricter. A get that took its whole `timeout` is not taken to have counted |
| `simulation_of_a_stuck_fill`, which had to fail | Rightly replaced by a unit test of the fix. The judge did not repeat its author's run without the fix |
| Tests of withheld grants, lost grants, places at a new head, `resent` and `lock_reports` | Rightly retired with those mechanisms. What they protected is asserted directly |
| `ARefusedCountUsesNoRead` reverses its predecessor | Rightly: that get now fails, and must use no read |
| Python's tests of a signal as a read returns | As strict: the value must be stored and counted, where it had to be dropped and not counted. A signal that comes first still uses no read |
| Tests of orders send two requests, and hold back the second | As strict |
| Mutants | As strict, with nine more. Each one's text is in its file once. They were not run |
| Typed replies, new frames, protocol 6, more fixtures, the planner's tests in four parts, and cases that only lost their marks | As strict or stricter |

## The benchmark

No workload's sizes, rates or limits changed. Both stores share the closed loop's new throttle and the couriers, so figures from before them do not compare with later ones.

It is fair to memcached. By reference, memcached also puts each call on its host's pair, and has the same writers and readers.
Two differences are the products' own, and belong beside any ratio: a Leasehold client reaches its host's node by shared memory, now in `machine.sh` with named keys too, and its puts can leave a slow pair.

With `hosts`, a memcached reader picks its copy by its host's number. So 6, 10, 15 or 30 readers on 60 hosts would all ask the first copies. The set-ups have 12, 16 or 32, which spread evenly.
