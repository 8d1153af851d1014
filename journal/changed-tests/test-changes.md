# Tests that their own authors changed

When a fault test fails, the system gets fixed. Where an author changed the test instead, a second
model that wrote neither the test nor the code asked two things: was the test really wrong, and is its
replacement as strict? No change hid a wrong answer. Four were looser than their cause required, and
have been tightened. One steps around a real race in the command line.

| Test and change | Was it wrong? | As strict? |
|---|---|---|
| Chaos: the final check subtracts mirrors (ffadbf9) | Yes. Mirrors stay until they are evicted, by design. | **Tightened.** It took the node's word for any amount. Mirrors must now be evictable, have sizes that could be mirrored, and be absent on a single node. |
| Chaos: a shim steps the lease clock (77efccd) | Yes. libfaketime cannot move that clock alone. The step is the same size. | Yes, but nothing showed that a step arrived. The fault now checks it against the node's uptime. |
| Chaos: a clock step waits out a lease once it is undone (26dbf04) | Yes. Two steps in one lease exceeded what the promises assume. This change is the second model's own, and the core's author checked it. | Yes. Each step and the checker are unchanged. |
| Simulator: a machine lost as it joins counts against the budget (340f4dd) | Yes. Seed 86774, replayed at d152911, wipes two machines of a two-copy cluster in 43 ms, and loses an empty partition. | **Tightened.** That machine held no keys, yet it excused missing ones. It now permits the count and excuses no miss. That seed at d152911, and 10,000 seeds on later code, pass. |
| Simulator: a forgotten member counts as lost (cf1fff3) | Yes, by reading. Forgetting a member declares its data lost. | Nearly. It also counts when the order is refused. 10,000 seeds still lose 3,910 machines within the budget. |
| Simulator: 6c2bf4c, 1dcf5e0, 45158d7, 411f8e6, 251e187 | These follow fixes, or add checks. | Stricter: a miss must last, a roomy node may not evict or refuse, and every key must be readable. Roomy nodes grew to 2 MiB along with the new rule for them. |
| `failover.py` accepts either value after a failed put (f1110e4) | Yes. Such a put may or may not happen. | **Tightened.** It let reads go back from the new value to the old. |
| Weighted shares are within 1 | Yes. An exact check gives 1,025 and 4,095 for 1,024 and 4,096, and nothing promises exactness. | Yes, for any error that matters. |
| `check_step` accepts a layer made and revived in one edit | Yes, by reading. An edit can drop a dead process and admit its successor. | Yes. The copy must have been in sync, and must be the head and the only survivor. |
| The control simulation counts a copy's writes only under the same `since` | Yes, by reading. A node erases a copy whose `since` has changed. | Yes. It applies only when a loss is counted, and histories without wipes must count none. |
| Roles on the local socket | Yes. The gate refuses other roles there before it looks at the proof. | Yes. Every role is tried with a wrong secret wherever it exists. No test has the local socket refuse another role. |
| The largest duration | Yes. The limit is 50 years. | Yes. It checks the limit itself, and that the largest `wait` and `ttl` are refused. |
| `Fork` has no busy thread under AddressSanitizer | Yes. A program with no Leasehold code that forks beside an allocating thread hung in 1 of 60 children with the sanitizer, and in 0 of 60 without. | Yes. The optimised build keeps the thread. |
| Python: Ctrl-C installs the default handler (36eedee) | Yes. Python leaves SIGINT ignored if it inherits it so. | Yes. No assertion changed. |
| TransferQueue columns: `get` for `[]`, and values for `repr` (5fd58d7, 14a23ff) | Yes, by reading. `[]` unwraps a stack of non-tensors, and the expected value is a stack. | Stricter. `repr` rounds numbers and leaves out the middle of a long tensor. |
| The drain test waits for each order to show (d773f03) | **Partly.** An order is only recorded when the command returns, but the new refusal reads statistics that lag it. | Its assertions are the same, but it steps around that race. Of two drains run back to back on two nodes, both were accepted in 2 tries of 5. No data is at risk. |
| The listing in `objects_test.cc` (0927ff7, 05956cc) | Yes. `key1` was a prefix of `key10`. | **Tightened.** With keys that are no prefixes of each other, the listing must be exactly that key. |
| Cluster tests accept a chain in another order (817cd64) | Yes. A late joiner may head nothing yet. | Not always. In such a run, a test of the second copy may exercise the first. |

The three changes to the control plane's own tests, and the two corrected promise tests, were made
before their first commit. They were judged as they stand, since the earlier forms are not in the history.

## Since 0.1.0

The same two questions, for every test line that was changed or removed after the release. No change was
found to hide a wrong answer. Two in the simulator were looser than their cause required. With both
tightened, 30,000 seeds passed.

| Test and change | Was it wrong? | As strict? |
|---|---|---|
| `ADamagedSlotOrRecordIsRefusedOrDoesNoHarm` no longer skips the state's byte (c2f07d2) | No. The seal made the exception needless. | Stricter. |
| The simulator's `is_empty` compares the seal, not the state (c2f07d2) | The field is gone. | Stricter: all 32 bits must be those of a free slot. |
| Simulator: misses before a fall back on old copies need not last (56bb521) | Yes, for the new design, and [guarantees.md](../../docs/guarantees.md) now has the exception. It is a weaker P6, in cases that used to be counted as lost. | **Tightened.** After one eviction or `ttl` of any version of a key, it dropped every miss, even of a later kept value. Such a miss now needs the excuse of the value then held. It is dropped only if a write that could have caused it was still unanswered at the fall back. |
| Simulator: the budget is `copies - 1` machines since the cluster was whole (56bb521) | No. The promise grew. | Stricter, since a loss during repair used to excuse everything. |
| Simulator: giving up old copies ends the budget, in runs with long keys | Yes. The tables' room is an assumption of P7. | **Tightened.** It excused every loss for the rest of the run, with no machine lost, or from a cluster that was whole again. It now needs a lost machine, and ends when the cluster is whole. |
| Simulator: two more kinds of fault | No. | Yes. Each seed now draws another schedule, so seeds cited in this journal replay only at their own commits. |
| `check_step` lets a fall back revive any holder | Yes. That is a new lawful edit. | Yes. That partition's margin must fall in the same edit, and two new rules are stricter than before. A looser exception, for a loss during a merge, went in 6f8adbb. |
| The control simulation counts a copy's writes under the same or a later `since` | Yes, by reading. A returning node now keeps its data. | Yes. It applies only when a loss is counted. |
| Seven mutants follow their lines | No. | Yes, by reading. Each plants the same bug, and every line in the file matches once. Fourteen are new. |
| `OneNode` decodes hints, the mirror fixture takes its hosts, and the fuzzers know `Enlist` | No. | Yes. No assertion changed. |
| `Restart.Of*` and the planner's tests are left out under sanitizers: the first under both, the second under ThreadSanitizer | No. | The first are new. The second have one thread, and took over three minutes there. That change is the second model's own. |

Another model, which wrote none of them, judged the changes below, two of which are the second model's
own. It read the code and ran nothing. One is looser than its cause requires, and has since been tightened as it proposed: P5 now uses the first grant's time.

| Test and change | Was it wrong? | As strict? |
|---|---|---|
| Chaos: a read renews its lease if the token changed within the call (f8065e3) | Yes. The client renews during a long read, and only a granted renewal changes the token. | **Not quite.** `granted` moves to the end of the read, even one that failed, and P5 uses it too. If a read renews and its node is then killed before it returns, a later `renew` that succeeds is no longer reported. P5 should use the first grant's time. P3 gains the time from the last renewal to the read's end. An explicit `renew` already had both gaps. The read itself, and the time until which a lease must work, are judged as before. |
| Chaos: the client's main thread wakes every 0.1 s (f8065e3) | Yes. Python runs handlers only in that thread. That this caused the hang of seed 104 is inferred. | Yes. A role's exception still fails the client, and a stuck call still runs into the same 60 s limit. |
| Chaos: the wait for full nodes grows with their size (f8065e3) | Yes, for large nodes: the load's rate does not grow with them. | Yes. It is 60 s up to 240 MiB, which covers both defaults, and 256 s at 1 GiB. It comes before any fault, and what counts as full is unchanged. |
| The planner's tests are left out under ThreadSanitizer (bea8346) | No, only slow. | Yes. Neither they nor the planner start a thread. The three filters still cover every test, and the planner's still run optimised and under AddressSanitizer. |
| Simulator: a miss before a fall back needs the excuse of the value then held (6a57bea) | Yes, too loose. | Stricter. It drops only misses that were dropped before, and those that it now keeps cannot change the value held. One gap remains: a put that was never answered counts as unshared even after it was read and overwritten, so its eviction or `ttl` still drops the misses of a later kept value. |
| Simulator: giving up old copies excuses a loss only with a lost machine (6a57bea) | Yes, too loose. | Stricter. The new condition implies the old. Becoming whole clears it only if no machine was lost meanwhile. Once both have happened, the budget is gone for every partition and for the rest of the run, as with any other excess. |

A second, independent model review found that tightening, 7395163, at least as strict as the rule before
it. Two pairs of histories in `test_checker.py` now pin it: a lease first granted before its node's death
is rejected however late it was renewed, and one first granted after the heal is accepted.

The work on [overload](../cluster/overload.md) changed no assertion. The fake etcd now gives a keep-alive 2 s, not
0.5 s, as the real gateway does, and keep-alives overlap, so earlier seeds replay only at their own commits.

## Since 7395163

A model that wrote none of them read every test line that the work on misses and on overload changed or
removed. No change hid a wrong answer.

| Test and change | Was it wrong? | As strict? |
|---|---|---|
| Simulator: no miss may lapse at a fall back (4a34736) | Yes, too loose. It excused a gap in P6. | Stricter. Only excuses were taken out. |
| Simulator: a fault that loses the survivors, and a required probe (4a34736, 5c9babc) | No. | Stricter, but each seed draws another schedule. One planted bug slipped through that way and was scripted in d51e3f7. Another is in the next table. |
| Three mutants follow their lines (5c9babc) | No. | Yes. Each returns the same value at the same point, and each is caught. |
| `OneNode` and `Restart` share their loops over a partition's keys (5c9babc) | No. | Yes. The keys' names differ, and their number and the assertions do not. A remove that fails is now an error, where it was skipped. |
| The fake etcd gives a keep-alive 2 s (b300e80) | Yes, once the real gateway did. | Yes. A late keep-alive reached the fake before too, so only the node's view changes. Reads and writes keep 0.5 s, and safety rests on those. |
| `AViewIsRenewedByASlowNode` became `ALeaseIsRenewedByASlowNode` (3b8a14c) | Yes. A view over TCP is a copy, whose check cannot fail. | Stricter. The lease must outlive its TTL, and the node is slower. |
| `AReadIsAnsweredThoughEveryCopyIsSlow` waits 2 s, not 1.2 s (3b8a14c) | No. | Stricter. |
| The planner's tests share `handovers`, and the mutants try them (d51e3f7) | No. | Yes. No assertion changed, and handovers are waived only in the new test. |
| `ProtocolPage` can send an epoch; the proxy can add latency; `Overload.*` is left out under sanitizers | No. | Yes. The defaults are as before, and those tests are new. |

The changes below are that model's own. Another judges them after this table.

| Test and change | Was it wrong? | As strict? |
|---|---|---|
| Simulator: old copies may be given up in an edit that also forgets a member (1bae211) | Yes. In seed 28675, of 40,000, one edit took a margin from 2 to 0: one for a forgotten member, and the rest for a crowded table. No miss had been recorded. The simulator saw only the first, and called the later loss a breach of P7. | **Looser by that case.** The margin must have been more than the members that went. It still needs long keys and a lost machine. |
| The two tests of a busy copy look at its links once the write is on its way (e253fae) | Yes, since stations. The write often went by a second link, which was given up rightly, and one test failed 6 times in 8. The other could watch an idle link. | Stricter. A client's connection no longer passes for a link. Both failed 3 times in 3 with their bugs planted. The load and the waits are the same. |
| `a-miss-trusts-an-old-map` leaves a node on its own alone (4cdd1e3) | Yes. It planted two bugs. The one that it is named for survived 1,500 seeds, and the other was caught in its place. | Stricter. It plants only the first, which now has a scripted test. |

A model that wrote none of the three upheld each, and changed none.

| Change | Was it wrong? | As strict? |
|---|---|---|
| 1bae211 | Yes. Replayed at that commit, seed 28675 fails with the old rule and passes with the new. Epoch 31 takes one partition's margin from 2 to 1 and another's from 2 to 0, and `control.old_copies_given_up` is reached. | Yes. The one new excuse is a fall from 2 to 0 as one member goes, which costs 1 at most. The only other thing that lowers a margin is an old snapshot's return, which the simulator never makes. Counting only members that held the partition would excuse more. At 0e6cfdf that seed gives up no old copies, so it no longer pins the rule. |
| e253fae | Yes, by reading. The links were listed before the write had chosen one. | Stricter, with two gaps. The cut test passes if any of the head's links closes, though it also needs the log line. The busy test does not require that it found a head's link. Each passed 3 times in 3. |
| 4cdd1e3 | Yes. The inverted condition also broke a node on its own. | Stricter. With the bug planted, the new test is the only one of the 40 in `src/cluster` that fails. It checks the term that a miss names, and not that a client then asks again. |

It also read 03c2282, 2844677, 6718c3d and 9f8c8a7, and found one gap, in
[2844677](../testing/chaos.md#after-7395163).

A model that did not write dbe3367 upheld its one change to a test.

| Change | Was it wrong? | As strict? |
|---|---|---|
| `StaysFullAndOrderlyAcrossARestartAndAWrapOfItsClocks` takes a new `Evictor` after its restart | Yes. The old one named a pocket that the new store had never given out, and so neither counted nor emptied. A node's evictors end with its store. | Yes. No assertion changed. Without the reset only `writing` fails, by the 64 KiB in that pocket. With the pocket's number alone cleared, and the rest of the old evictor kept, all four pass. `TestStore` had the same flaw, and now resets its own. |

A model that wrote neither 77f84c3 nor 9dc2a96 upheld their changes to tests. It planted the mutants at 591502c.

| Change | Was it wrong? | As strict? |
|---|---|---|
| The loop of `MissesRunOutOfRoomBeforeTheyCostAnOldCopy` moves into `misses_until_refused` | No. A second test needs the loop. | Yes. The calls, the bound and both assertions are the same. The helper puts `key_` back, and the rest of the test uses only its partition, which is the same. |
| `misses-cost-the-old-copies` follows its line | No. The line changed. | Yes, for misses: `MissesRunOutOfRoomBeforeTheyCostAnOldCopy` catches it. It once took away the marks' allowance too, which now has no mutant. Planted by hand, that fails `MarksLeaveMissesAllTheirRoomAndAreNotListed`. |
| `a-put-leaves-its-miss-counted` follows its line | No. The function was renamed. | Yes. It drops the same recount, and `AMissGivesItsRoomBackWhenItsKeyIsPut` catches it. |
| `marks-cost-the-old-copies` follows its line | No. Marks have their own counter. | Yes. Marks still go uncounted, and `MarksLeaveMissesAllTheirRoomAndAreNotListed` catches it. |
| `MarksLeaveMissesAllTheirRoomAndAreNotListed` writes a fixed number of marks | Yes. Its loop waited for a refusal that a bug could withhold. | Stricter. It now requires a refusal after half the limit. |

**One gap came with the marks' own counter.** Nothing tests that marks give their share back. With
`recount_shares` changed never to lower `recorded_marks`, the unit, planner and promise tests and 1,500 seeds
all pass. `tests/cluster` was not tried. With that bug, a node that had once used the share would refuse marks
until it restarted. The code is right by reading. `e3b1833` added the test.

## Since c2af452

A model that wrote neither change upheld both.

| Change | Was it wrong? | As strict? |
|---|---|---|
| Chaos: `--roles`, with the loads `batches` and `churn` (3874987) | No. It adds loads. | Yes. The default is the list that was fixed before, in the same order, so each thread has the same seed. No rule, limit or fault changed. The new loads check less than they seem to: a kept value of a large batch has a `ttl` of 1 to 4 s, so its loss in a failover of 3 s is mostly excused. `--roles` replaces the list, so a run that leaves out `shared` has no keys that clients fight over with leases, and nothing to audit. |
| Two tests of `remove_prefix` in `restart_test.cc` share their setup (ee104d3) | No. | Yes. The seven statements and their order are the same. The key is marked as gone sooner, and nothing reads that before `expect_every_key`. A failure within `evict_from` now also ends the test. Both pass. |

## Since 7d1b70d

A model that wrote none of these upheld all but the first.

| Change | As strict? |
|---|---|
| The simulator's `--large-puts` (bf5744c, cb97f61) | No. It also set the size of a piece to 16 bytes without the flag, so the old seeds ran other schedules, and few reserved puts went whole. With that undone, 1,500 seeds had the fingerprint of 7d1b70d again, `c659db24386aca9c`. The later fix to stale counts changes schedules through the system itself. The flag requires only its own two probes. |
| Chaos: the role `buffers`, and a second short run | Yes. The default roles, rules, limits and faults are the same. |
| Fuzzing of requests: one more kind, origin and target | Yes. Every old value can still be drawn, and no corpus is kept. |
| `TestStore::count` takes no snapshot, and one more test runs under TSan (7335859) | Yes. A snapshot changes only the counters that still come from one. |
| The tests of the arena and the lists use `offer` and `Search` | Yes. `{}` reaches 1,024 blocks, which is all of their arena. Expectations, rounds and seeds are the same. |
| The proxy counts bytes | Yes. |

`tests/mutants` was not changed, but `ack-before-the-second-copy` no longer matched the code, which stopped `make mutants`. It matches again.

That model also made two changes:

- Two tests in `connecting_test.cc` now wait until `SIGSTOP` has taken effect. One had failed in a parallel run because its node still answered. Their limits and assertions are the same.
- `OneNode` has pieces of 1 KiB. None of its earlier tests reserves room.

A model that wrote neither of those, nor a9fc99e, judged all three. It judged the first two by reading.

| Change | Was it wrong? | As strict? |
|---|---|---|
| The two tests wait for `SIGSTOP` (6efc0f2) | Yes. `kill` returns before every thread has stopped, so the node could still answer. | Yes. `waitpid` with `WUNTRACED` returns once all have, and reaps no stopped child, so the later restart works as before. No limit or assertion changed. Its result is not checked, but a failure would only bring back the old race. |
| `OneNode` has pieces of 1 KiB | No. New tests need it. | Yes. The size matters only to a client's put whose room was reserved by its id. No earlier test on that fixture makes one. |
| `copies_missing` counts a silent peer (a9fc99e), and the chaos test waits for it to be 0 | The statistic was. It called a cluster whole that was about to fail over. | **No, slightly less**, after a cut that ends before a node is taken out. See below. No rule or limit changed. |

To measure it, each poll of the driver's wait was also judged by the map alone, as before a9fc99e, in the same runs.

| Faults | Count | "Whole" comes later by |
|---|---|---|
| Those of the three-copy and mixed runs in [chaos.md](../testing/chaos.md) | 21 | 0 |
| Cuts of 3.5 to 4.5 s whose node was out before they ended | 6 | 0 |
| The same, with no node taken out | 5 | 1.1 to 1.6 s |
| The same, with a node taken out after they ended | 7 | 5.5 to 12.2 s: the failover, the wait to return and the repair |

In the last row the old answer was false. The third row is the real loss: for that long, `service` and `waits` excuse calls, and
the rules for leases and `reads` are looser. No call that began in any of the added time ended in `Unavailable`. The test also now
trusts the nodes' complaints: one that stayed too long would excuse errors for up to the driver's 60 s, and show only in the report's `heal s`.

## Since dfb6289

These verdicts are model-labelled, by a model that wrote none of the changes. It read the authors' lists, the difference
from the release in the C++ tests, the checkers and the Makefile, and the assertions that changed in the Python tests and in
tests that are newer than the release. No change was found to hide a wrong answer. The tightenings are that model's own,
and no other has checked them.

### Weaker, and tightened

| Change | What it let through | Now |
|---|---|---|
| Simulator: `remove_prefix` was judged as one call (22dab4e) | A key could go missing late, and a call that failed was not judged at all. | The wire shows when each partition was done. With a listing that hides one version in five, failed calls alone catch 3 of 19 seeds. Without this check, 150 seeds pass. |
| Simulator: the items of a batch ended with the batch (22dab4e) | A stale answer could hide behind a slow neighbour. | A put or a get ends at the last reply that its client heard about its key. |
| Simulator: a handout counted only if `take` returned it (22dab4e) | A second taker, or a delivery after `done`, that the client then dropped. | Every delivery that a client hears is judged. One that was never returned holds no lease against a later one. |
| Simulator: a queue may stall on full nodes | Any cluster of small nodes that never became whole, for any reason. | Its items are then removed, and it must become whole and empty, as with keys. 3 of 4,000 seeds stall, and each recovers. |
| Simulator: a merge after unrecorded misses may keep only `keep` values | It follows [the docs](../../docs/failures.md#old-copies), but needed no lost machine, and any change of the term counted. | It needs a lost machine, and a term that rises. No seed below reached this rule. `Restart` has a case of that merge. |
| `VastStore` went with the lists of holes | Its two rules outlive them: a put evicts only the object whose room it takes, and finds a removed object's room anywhere. | Both are back. |
| A large value's pieces were tested only among free holes | Eviction for a large value among leased objects was untested. | The case is back, with its limits on eviction and alignment. |
| `AFetchThatIsCutOffLeavesNoClaim` asked about the last piece | That piece may never have been claimed. | It asks about every piece. |
| `ABusyCopyKeepsItsLinksAndItsPlace` leaves out the connection for pings | Nothing showed that any link was left to watch. | Both heads must have one. |
| `ALeaseThatIsGrantedDuringAFillIsToldAfterIt` took any hint (fecd786) | A hint with the wrong count. | It must tell of one lease. |
| Chaos: `--rejoin-wait` outlasts every fault by default | The `shared` load no longer met a stand-in that is filled at once. | `make chaos` has a short run with no wait. It passed. |

With these, 15,000 seeds of keys, 1,500 of large puts and 4,000 of queues passed.

### Still weaker

| Change | Why it stays |
|---|---|
| Simulator: a `remove_prefix` whose term ends just as it is answered | That partition was judged over the whole call, and only if it succeeded. The strict check [is back](../replication/checkpoints.md#what-the-work-found). |
| `CarriesManyClientsOnOneConnectionToEachNode` has no empty value | An empty value is fetched on a connection of the client's own, so the agent does not share that. The bound is the same. A retry that the test had for a while is gone. |
| Simulator: a `reads` value may be missing once a client has called it consumed (961d1e4) | It follows the design, and that word must follow k whole reads. But a `get` counts from when it began, so a word that comes during the last one passes. |
| Chaos: `--mix-with` and `--upgrade-from` are gone | The two protocols refuse each other. `tests/cli` opens both releases' stored data, and `dfb6289`'s after a kill under load. |

### Upheld

| Change | Verdict |
|---|---|
| Unread objects outlast 2.7 memories of puts, not 10; `WaitingOutTheTtl` puts half as many | [By design](../../docs/architecture.md#memory). The limit is now checked from both sides. |
| `EvictionSparesBothCopiesOfKeptAndHotObjects` has nodes of 64 MiB | By design: a hint may wait 100 ms. The hot key is read 32 times less often. |
| A put may pass a waiter that nothing can make room for (two tests) | [By design](../../docs/architecture.md#waiting-for-room). Starvation is still tested. |
| Tests of sweeps, pockets, turns, guesses, stations, counts as writes, the tree of feeders and older nodes are gone | So is their code. `ReadCounts` and `FedMirror` cover what took its place. |
| `Restart` waits for a node to serve, with `--rejoin-wait=0s` | As strict: it keeps the faults inside the repair. |
| `remove_prefix` succeeds with no room for marks, or no holder up; a table of tombstones refuses a quarter of its puts | [By design](../../docs/failures.md#old-copies). The new tests require that nothing comes back. |
| Simulator: a mark above a layer counts as an unanswered remove of each key | It does remove keys that it cannot list. Each must still be missing when the call succeeds. |
| Simulator: the real client, its new faults, copies compared in their stores, and `--large-puts` | As strict or stricter. One required probe went with its code, and more came. Old seeds draw other schedules. |
| Simulator: a killed process refuses connections, and resets a ping on its way | As a kernel does. Two kills in five stay silent. |
| Simulator: a search that gives up tries again with fewer guesses | As strict. It still has to find a lawful order. |
| The control simulation leaves out old copies with no margin | As strict. It applies only to a counted loss, and such copies used to be erased. |
| Writes resume in 0.9 s and 1.9 s, not 4 s; a repair has few sources and many receivers | Stricter, and [by design](../../docs/architecture.md#placement). |
| Chaos: a failure needs an outage of its own partition or host; a failed `get` uses up no read | Stricter. Only the new faults of agents suspend the rules on counts. |
| Chaos: a mirror is at most 1 MiB, a refused drain is tried again, and a partial listing is a failed call | By design. |
| `SlowCopy` leaves out a peer's connection; a small batch has 4 values | As strict. Some of the client's must remain. |
| Weights: claims, late manifests, casts and listings | They follow the new design. A reader must still get one whole set. |
| The holders' rows, the library's exported classes, handshake, protocol, bad input, fuzzing, tensors, TransferQueue and the dead node's segment | As strict or stricter. |
| Mutants follow their lines | None is gone, and each matches once. They were not run. |

## Changed after that review

A second model read these four changes by their author, without running them, and found that none hides a fault (model-labelled). The first and fourth tests were wrong: the first is now stricter, and the fourth as strict. The second and third check less under ThreadSanitizer alone, and are unchanged in other builds. All are new in this release.

- `HostAgent.ReleasesGrantsThatComeAfterTheirClientHasGone` stalled a fixed node, which its 16 keys miss about one time in 18. It now stalls the node that the client asks most, and checks that a late grant came.
- `Tasks.ThatWaitAreWokenByOthersOnTheSameConnection` has 50 waits under ThreadSanitizer, which tracks each task as a thread. Other builds keep 1,000.
- `WorkQueue.AForkedChildHoldsNothingOfItsParents` is skipped under ThreadSanitizer, which allows no new thread after a fork.
- `ProtocolPage.IsEnoughToPutLeaseFetchAndRelease` now waits for the release of its `get` (4f10a7f). A client does not wait for a release, so a lookup on another connection could overtake it and find two reads left. It must still find exactly one.

## Restored

These changes are their author's own. Another model judges them [below](#since-2f4e674).

| Test | Now |
|---|---|
| A value of 3 MiB among leased objects | At most 4 pieces again, by [a change to the store](../store/allocator.md#large-values-without-sweeps). |
| `VastStore` | It has the release's setup: each small object lies in a hole that was freed for it. |
| `ABusyCopyKeepsItsLinksAndItsPlace` | Each head's one link is known before the copy is swamped, so nothing depends on when it is sampled. The connection for pings may still be dialled anew, but no other may appear in the 5 s. It at once caught a busy node that was taken out after 5 s, not 7.5 (fixed in 30de724). |
| `test_a_crashed_client_is_named_until_its_leases_end` | Its holder leases in two batches of 16, not one of 32. Since lookups gather on fewer nodes (540d6d8), 32 keys on 8 nodes no longer went by the agent. The assertions are the same. |
| Chaos: releases by token | Two roles release by token first, and again later. |
| Simulator: a client's word that a value is consumed | Clients now name single reads. Each counts from when a node first hears of it, and the n-th name must follow n whole reads. Before, only the k-th was checked. |
| `AReaderThatHasHadTheLastReadFreesThatVersionAndNoOther`, `ProtocolPage` | They follow the new fields, with the same assertions. |

## Weights in C++

These changes are their author's own. Another model judges them [below](#since-2f4e674).

| Test | Now |
|---|---|
| `Mirror.AFetchThatIsCutOffLeavesNoMirrorAndNoClaim` | It again requires no mirror at all, and each piece to be absent. The object is 8 whole pieces, on a link too slow to finish one. |
| Faults between a publisher's or a collector's calls | They moved with the code, to `tests/promises/weights_test.cc`, with the same assertions. A reader is now overtaken at every step. |
| A fetch whose leases run out, and one whose renewal fails | They are one test, which freezes the node, since leases are renewed in the background. It requires the second attempt. |
| `test_replacement.py` | `publish` no longer passes on a `PartialListing` warning, so the test does not expect one. It must still publish and fetch. |
| `FeedersTest`, `FedMirror.AHostThatNeverFinishesHoldsNoOneUp` | They follow two feeds for each holder. |

## Since 2f4e674

These verdicts are model-labelled, by a model that wrote none of the changes. It read every changed line of the tests,
simulators, chaos load and mutants, and ran only the two that it tightened. No change was found to hide a wrong answer.
No other model has checked the tightenings.

### Weaker, and tightened

| Change | What it let through | Now |
|---|---|---|
| `NobodyIsShunnedOnceEveryNodeHasReportedNoCopyMissing` cut one link, not every one | A node that is cut from all its peers is now shunned sooner, by a rule of its own. No test ended such a cut around that moment. | It sweeps both kinds of cut, and passes (18fea70). |
| The timed simulation draws one of four faults | Its 200 seeds timed about 50 kills, not 200. | It runs 800 seeds, which pass (18fea70). |

### Still weaker

| Change | What is left |
|---|---|
| The queue's 20 ms now assumes no fault, and puts that take under 20 ms | The promise was narrowed to fit the design. After one slower put, a node that has takers of its own may hold back an offer for as long again, up to 1 s. The timed simulation has a quick network, and no test checks that bound. |
| Simulator: a queue's order is judged by a batch's oldest item, not by every pair | The first rule asked more than "roughly oldest first", and the new one is what the docs promise. But only three of the five seeds that broke the first were traced, and no mutant shows that the new one can fail. |
| Tombstones are reported at 3/8 of the table, not 1/4, and the fixture waits 4 s for it | [By design](../replication/checkpoints.md): a checkpoint gets its turn first. The amount is checked as closely, but any report within 4 s passes, where it had to come in 20 ms. |
| A full table holds 32 fewer keys in each shard (two tests) | By design, and in the changelog. The counts are still exact, and an overwrite must now succeed. |

### Upheld

| Change | Verdict |
|---|---|
| `LongRepair` replaces two `Restart` tests | Stricter. It has 1,000 misses, not 400, and 10 prefixes, not 5. Values of every kind must survive, where only `keep` values had to. |
| `Restart.OfEveryNodeAndThenTheLossOfOneLosesNothing` repairs at 1 KiB a second, not 16 | As strict. Only its precondition needed it: the machine must be lost during the repair. |
| `MissesRunOutOfRoomBeforeTheyCostAnOldCopy` runs on the last copy | As strict. The count is the same, and the copy must also ask for a checkpoint. `MarksRunOutOfRoomBeforeTheyCostAnOldCopy` has half as many tombstones again. |
| `APutIfAbsentThatASilentHeadMayHaveSeenStillFindsItsKey` | Stricter. Four kinds of value must be answered for while the head is frozen. |
| `SlowCopy.ThatKeepsStallingIsLeftOutAndThenSentOnlyWhatItMissed` waits until the node has left its chains (ee119c7) | The test was wrong, since an earlier put could still reach the node. The count is still exact. |
| `ABusyCopyKeepsItsLinksAndItsPlace`, `VastStore`, the value of 3 MiB and `AFetchThatIsCutOffLeavesNoMirrorAndNoClaim` | Stricter. The last has a slower link, so that no piece can be whole. |
| `test_a_crashed_client_is_named_until_its_leases_end` leases in two batches | As strict. The load changed only so that it still goes by the agent. |
| Simulator: no partial loss is excused, and every `remove_prefix` is judged by partition | Stricter. One required probe went with its code, and more came. |
| Simulator: reads are named, and a recalled write is no longer in doubt | As strict or stricter. Each name must follow a whole read, and the history judges the recall. |
| Simulator: a link that is cut is out of reach after 400 ms | It models the real monitor, but knows the cut from the network itself. So the simulated 2 s after a cut says nothing of that monitor. |
| The control simulation notes a peer's answers at each tick, not at each report | As strict. Silence was counted from too early. Writes must resume in 2 s, not 5. |
| Both simulators have stalls, and the data simulator has checkpoints | Stricter. Old seeds draw other schedules. |
| Chaos: releases by token | Stricter. A lease is abandoned one time in 11, not one in 10. |
| Weights: the faults between calls moved to C++ | As strict. Each case has its counterpart, and a reader is overtaken at every step. `test_replacement.py` no longer expects a warning from `publish`. |
| `FeedersTest`, `FedMirror`, `Spinner`, `ReadCounts`, `MapChanges` and `ProtocolPage` | They follow the new designs and fields. |
| `Waiters.PutsThatWereHeldBackInVainGoOn` has another setup (7786bad) | As strict. The old setup no longer holds a put back, and is now a test that none is. A put must still be refused, and go on after 100 ms. |
| The tests of records and of merges have their own files | No assertion changed. |
| Mutants | Two went with their code, and 12 are new. Each of the 100 matches once. They were not run. |

## Three later changes

These verdicts are model-labelled, by a model that wrote none of the changes, and were reached by reading. None hides a wrong answer.

| Test and change | Was it wrong? | As strict? |
|---|---|---|
| `ABusyCopyKeepsItsLinksAndItsPlace` knows each head's link by the bytes that it carries (9c6c97d) | Yes. It took every connection that was open before the first write for a ping, and a late join can leave a link open. | Yes. Each link has carried a write, and it and the client's connections must be open at the end. It no longer requires that a head's first write opens only one connection. |
| The same test allows one more connection while the copy is swamped (9c6c97d) | Only in rare conditions, which the reported failure did not show. A second peer can call the copy, but swamping the copy does not make it do so. Each member pings the next, and looks further only past a suspect. So the copy's own pinger must also be 200 ms late, or etcd must be late enough for nodes to ask each other to vouch. A joining node pings everyone, but before the count is taken. | **Weaker by one connection** than at 05d21cc: one head could dial a second link and keep its first. A link that is closed or replaced still fails, as does a second extra connection. At 2f4e674 there was no bound, and only a connection that was open 250 ms into the fault had to last. Allowing each peer its link and one other connection would be tighter when both have already called. |
| `NobodyIsShunnedOnceEveryNodeHasReportedNoCopyMissing` sweeps both kinds of cut (18fea70) | It had lost the cut from every peer. | Stricter. The 20 cuts of one link keep every assertion, and each sweep must have both outcomes. Cuts from every peer last 0.5 to 2.4 s, not 3 to 4.9 s as at 2f4e674. So only 5 of those 20 must show in the status, but by 2 s, not 3. Any member that is down now satisfies that check, where it had to be the victim. |
| The timed simulation runs 800 seeds (18fea70) | It timed a quarter as many kills as before. | Stricter. The first 200 seeds and the limits are the same. |
| Chaos: `stall`, `stall-and-lose`, `lose-late` and the role `tombstones` (6b6ce0b) | No. These are additions. | Stricter. The checker and the default short runs are unchanged, and `lose-while-away` still waits 0.5 to 4 s after a kill. A long run's seed now draws another order of faults. |

The author adds that the bound did fail, in 1 of 40 runs on an overloaded machine, for 0.6 s and with both links intact. That fits a late ping or a call to vouch, but the connection was not identified.

## Since 997f600

These verdicts are model-labelled, by a model that wrote none of the changes. They cover every changed test, fixture and mutant up to 1ac9518,
and were reached by reading, but for the first row. None hides a wrong answer. The author's reasons are in [Tests that failed on a busy machine](../testing/flaky-tests.md).

| Test and change | Was it wrong? | As strict? |
|---|---|---|
| `AWideBatchKeepsToTheNodesThatItAsksAnyway` uses keys whose copies are known (0adb593) | Yes. With two copies a client's lot has two patterns, so its 32 clients were two trials. | Stricter. Half of the keys go to the last node when alone, and none may in the batch. One good try in 30 s is enough, but with gathering taken out it failed in 3 runs of 3. |
| The fixture holds the editor's seat until all have registered (4d58982) | Yes. Which nodes made the first map was chance, so a test could get a chain in another order than it meant. | Stricter for those tests. **But no test on a real cluster now makes a node miss the first map.** See below. |
| `Tasks.ShareAFewConnectionsForValuesOfEverySize` has a timeout of 30 s, not 10 (74679e4) | Only under ThreadSanitizer. It has no fault, and checks values and a count of connections. | **Weaker than it need be.** In every build, a call may now stall for 30 s. The longer timeout could be kept to `kSanitized`. |
| `AWaitForAKeyLeavesANodeAsSoonAsItsPartitionHas` watches up to three times (443da0b) | Yes. A watch ends after 10 s, and no time is promised for a drain. | Yes, for what it names: a watch that is not woken times out, and the next is refused. The drain has 30 s, not 10. |
| `Restart`'s `evict_from` asks again for a listing (443da0b) | Yes. A node whose membership has lapsed must refuse. | Yes. It is setup, and the key must still be gone. |
| `SparesARestartedNodeTheHandshakesOfClientsThatSeldomCallIt` takes any key that the node heads (5d7de3a) | Yes. After the restart the node may head no chain with that partner, and the puts then went elsewhere. | Yes. Both counts are unchanged. |
| `ACleanStopLeavesNoUnansweredPutInDoubt` holds up the control threads, and does not freeze the node (40243a7) | Yes. ThreadSanitizer could lose the signal. | Yes. The puts are still unanswered when the client is held. |
| A test node's stop signal goes to its main thread (1ac9518) | Yes, under ThreadSanitizer. | Yes. `tests/cli` still signals whole processes. |
| `FailsNoPutThatWasInDoubtThroughout` shares its hold | No. | Yes. No step or assertion changed. |
| `Spinner` loses under a hundredth of the time only with many peers (8ae6e1a) | No. [The rule changed](../speed/one-node.md#200-clients). | The same for many peers. For few, four new tests pin the pauses, and none bounds the time lost. |
| Sanitized builds use `-O1`, and the planner is under ThreadSanitizer again | No test changed. | Stricter for the planner. `-O1` may drop an access whose result is unused. |
| ThreadSanitizer runs last, with a test for each four cores, and the simulators at the lowest priority | Yes. A starved node is a fault that no test had planned. | The tests, limits and seeds are the same. But starvation found six faults of the product, and CI now has less of it. Ten failures under it were not traced, and in one some objects were never freed. |
| Mutants | One follows its line, one needed a longer match, and two are new. | Yes. Each of the 102 matches once. They were not run. |

**A late joiner.** `Planner.NodesThatMissTheFirstMapGetTheirSharesInFewEdits` runs no node. `leasehold up` and the chaos runs get one only by chance, and `test_replacement.py` adds nodes
only in place of dead ones. So nothing would show again that a cluster of two fails to grow to six under ThreadSanitizer. A test could give up the seat after two nodes, start four more, and require an even spread.

Two new tests need a node to beat a limit of the product on a real clock:

| Test | Fails if |
|---|---|
| `SlowCopy.HasItsLateGrantsReleasedByAClientThatCloses` | The client closes over 1 s after it passed over the copy, or the copy takes over 500 ms to answer then |
| `ACleanStopLeavesNoUnansweredPutInDoubt` | The writes that the node has begun take over 2 s, or its last frame is not sent in 250 ms |

## From f1ca836 to 065adcb

These verdicts are model-labelled, by a model that wrote none of the changes. They were reached by reading, but for the last row. No test that existed before f1ca836 is weaker.

| Test and change | Was it wrong? | As strict? |
|---|---|---|
| `Tasks.ShareAFewConnectionsForValuesOfEverySize` has 10 s again, but for sanitized builds (f1ca836) | It was too lax. | Stricter. AddressSanitizer keeps 30 s, though only ThreadSanitizer needed it. |
| The fixture can add nodes, and `FourNodesThatMissTheFirstMapGetTheirShares` is new (f1ca836) | No. | Stricter. `start` takes the same steps in the same order, and a late joiner is covered again. |
| `Tasks.WritesThatAreInterruptedCostNoOtherCallItsGrant` is new (4bad40c) | No. | Stricter. Test nodes' leases last 10 minutes, so expiry cannot satisfy it. |
| `ATakerThatWakesLateCannotHideAnothersDelivery` requires a reported redelivery, not a count of 2 (4f1d81c, e1dda70) | The count was more than is promised, and the rule that kept it broke live leases. | Yes, for the promise. **Weaker for the count:** a late taker can again reset it, which puts off setting an item aside. The test repeats the service's expression for `redelivered`, and does not call it. |
| `AHeadThatReturnsHonoursALeaseWithFewerDeliveriesThanItRemembers` is new (e1dda70) | No. | Stricter. It is the sequence of [bug 15](../testing/chaos.md#the-fixes-of-bugs-13-and-14). No test has it on a real cluster. |
| `HostAgent.LosesNoGrantToAWriteThatIsInterrupted` is new, and then gains large puts (4bad40c, 065adcb) | At first it never filled the agent's ring. | Stricter, **but it seldom catches bug 16.** With the source of c822732 it failed in 1 run of 8. With eight writers, not two, it failed in 6 of 6, and passed in 6 of 6 at 065adcb. |
