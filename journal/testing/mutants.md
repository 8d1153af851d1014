# Planted bugs

A checker that has never failed proves little. `make mutants` plants each bug of
`tests/mutants/mutants.toml` in a scratch copy, as a text substitution, so the product has no switch for
any of them. It tries 1,500 seeds of the simulator, as CI does, then the unit tests, then
`tests/promises`, and stops at the first that fails. A failure counts only if that suite passes with no
bug planted.

At 251e187 all 33 were caught: 28 by the simulator, 3 by unit tests and 2 by `tests/promises`.

| Bug | Caught by | How |
|---|---|---|
| `no-duplicate-guard` | Simulator, seed 1 | The process aborted |
| `no-sealing` | Simulator, seed 1 | P3: an object is still held, and every lease on it has ended |
| `no-watermark` | Simulator, seed 2 | P1: an object was freed under an unexpired, unreleased lease |
| `no-token-check` | Simulator, seed 1 | P1: an object was freed under an unexpired, unreleased lease |
| `no-margin-for-skew` | Simulator, seed 1 | P1: an object was freed under an unexpired, unreleased lease |
| `restart-forgets-leases` | Simulator, seed 20 | P1: an object was freed under an unexpired, unreleased lease |
| `no-stamp-check` | Simulator, seed 1 | P5: a read passed its check after its memory was freed |
| `no-liveness-word` | Simulator, seed 6 | P5: a read passed its check after its node had died |
| `liveness-mutex-not-robust` | Promises | `Restart.P5_AnOldLeaseAndTokenMeanNothingToANewNodeWithTheSameLayout/Shm` |
| `no-checksum` | Promises | `FieldFailure.ASecondReadPath/Shm` |
| `no-fencing-by-membership` | Simulator, seed 32 | P6: a key has no order of its calls |
| `no-fencing-by-term` | Simulator, seed 99 | service: a key could not be removed |
| `no-wait-for-the-fence` | Simulator, seed 316 | P6: a key has no order of its calls |
| `ack-before-the-second-copy` | Simulator, seed 4 | P6: a key has no order of its calls |
| `reads-ignore-writes-in-flight` | Simulator, seed 81 | P6: a key has no order of its calls |
| `no-write-log` | Simulator, seed 7 | once: a put of a key took effect twice |
| `no-fence-for-late-attempts` | Simulator, seed 23 | once: a put of a key took effect twice |
| `no-horizon` | Simulator, seed 4 | P6: a key has no order of its calls |
| `old-links-are-heard` | Simulator, seed 46 | P6: a key has no order of its calls |
| `no-tombstones` | Simulator, seed 28 | P6: a key has no order of its calls |
| `old-data-is-not-erased` | Simulator, seed 5 | service: memory did not come back |
| `in-sync-before-it-is-filled` | Simulator, seed 8 | P6: a key has no order of its calls |
| `restore-overrides-newer-writes` | Simulator, seed 36 | P6: a key has no order of its calls |
| `a-dormant-key-is-a-miss` | Simulator, seed 21 | P6: a key has no order of its calls |
| `a-down-node-settles-its-writes` | Simulator, seed 2 | P6: a key has no order of its calls |
| `joiners-concede-nothing` | Simulator, seed 24 | P6: a key has no order of its calls |
| `an-erased-copy-still-vouches` | Unit tests | `OneNode.ACopyThatWasErasedDoesNotVouchForARetry` |
| `a-read-counts-twice` | Simulator, seed 219 | P6: a key has no order of its calls |
| `handover-with-writes-in-flight` | Simulator, seed 233 | once: a put of a key took effect twice |
| `a-refused-put-keeps-its-memory` | Simulator, seed 6 | service: memory did not come back |
| `the-log-speaks-for-a-dormant-layer` | Unit tests | `OneNode.APromotedJoinerCannotRuleOutAnAttemptInTheLayerBelow` |
| `a-put-that-was-read-is-taken-back` | Unit tests | `OneNode.AFullJoinerRefusesAKeptPutUnlessItWasExposed` |
| `a-miss-trusts-an-old-map` | Simulator, seed 171 | P6: a key has no order of its calls |

## What the earlier rounds showed

- **No fencing by membership took 476 seeds.** Every client also wrote, and a failed write fetches a new
  map, so almost no one read from a node that had been cut off. With some clients that only read, it
  takes about 35. Those clients then found two real bugs; see [simulator.md](simulator.md).
- **`an-erased-copy-still-vouches` survived** 3,000 seeds. It is a real bug put back, which first showed
  at seed 4187. It now has a scripted test.
- **`a-read-counts-twice` survived** 1,500 seeds in one round, and fell at seeds 1013 and 219 in two
  others. That is luck, so it has a scripted test too.
- **Some are caught only by a hair.** `a-miss-trusts-an-old-map` has needed 1,317 seeds, and has no
  scripted test. Any change to what is sent moves the seeds, so it may survive a later run; `--seeds`
  tries more.
- The simulator cannot catch a liveness mutex that is not robust, since it plays the kernel's part, nor
  a missing checksum, since it damages no stored byte.

## After the simulator gained prefix removals

Its seeds now replay differently. At `591502c`, `a-tombstone-goes-before-its-key-is-forgotten` survived the default 1,500
seeds, and fell at seed 1546. It has a holder say that it has forgotten a key, and keep the value. The seeds were left alone,
and it got a scripted test.

A mutant may now name its unit test. Only that test is then run, so the mutant no longer depends on where the seeds fall, and
it survives if the test is weakened or removed.

The full run at `591502c` had a time limit. It caught 58 of the other 61, and did not reach the last three. At `e3b1833`
these were run by name: that mutant, those three, three new ones, and two whose lines had changed. The rest were not run again.

| Bug | Caught by | Named by the mutant |
|---|---|---|
| `a-tombstone-goes-before-its-key-is-forgotten` | `Shedding.TheLastHolderDropsItsValueBeforeItLetsTheTombstoneGo` | Yes |
| `marks-cost-the-old-copies` | `Marks.MarksLeaveMissesAllTheirRoomAndAreNotListed` | |
| `a-mark-may-name-a-later-term` | `Marks.AMarkThatNamesATermStillToComeCoversNothing` | |
| `a-merge-takes-one-holder-of-any-layer` | `Merge.TakesEachHolderOfALayerIfOneOfThemCameAfterAnOldCopy` | |
| `marks-have-no-allowance` (new) | `Marks.MarksRunOutOfRoomBeforeTheyCostAnOldCopy` | Yes |
| `marks-keep-their-share` (new) | `Marks.MarksGiveTheirShareBackOnceThePartitionIsWhole` | Yes |
| `the-sweep-gives-no-share-back` (new) | The same | Yes |
| `misses-cost-the-old-copies` | `Marks.MarksLeaveMissesAllTheirRoomAndAreNotListed` | |
| `a-put-leaves-its-miss-counted` | `OneNode.AMissGivesItsRoomBackWhenItsKeyIsPut` | |

The five that name no test all passed the simulator's 1,500 seeds first.

A full run at `3c7dd8a` caught all 65.

## After the simulator gained the real client

Every seed moved again, and eleven bugs were planted in the client. The simulator catches nine of them within 40 seeds.
It found the other two itself, one only once in 1,500 seeds, so they name unit tests. There was no full run. Older ones
that name a test were left out, and nine that the tables above give to other suites were not run against those again. The
rest were run in parts, between 22dab4e and 8492c4b.

`no-wait-for-the-fence` fell at seed 770 in one part and survived the simulator in the next; the planner's tests catch
it. [simulator.md](simulator.md#wrong-guesses-1) tells of the two that needed clients with old maps.
