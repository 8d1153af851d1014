# Recorded runs with one copy and two

A model that wrote none of these features listed the manual's promises about them, and compared those with the recorder. It then fixed two bugs, so the runs are no independent check of those fixes.

| Promise | The recorder before | Now |
|---|---|---|
| A value with one copy follows every rule for keys and `reads` | One owner read its own kept values, with no other role beside it | Writers hand them to readers that race, beside all roles, and the whole checker judges them |
| It is lost only with its node's data, or after `--rejoin-wait`. A read fails only with its own node | Not judged | N7 and C14 |
| A queue with one copy, with or without readers | No load | N9 |
| Saves of other prefixes go on while such a node is down | Left out | Judged as ever |
| A queue's readers, and exact counts through stops, moves and merges | Q17, Q18 and K15 | The same |
| A node that keeps its sponsors and loses etcd falls silent before it is replaced | Two nodes at most were cut off together | `split-three` |
| An election stops no call | No call might fail | Nor take 0.5 s |
| A writer sends both copies | Only writers that lived | The one that is killed and frozen is now beside a node every other time |

## The runs

All had `--one-copy`, builds at -O1, and four cores of a machine with a load of 50 to 170, where the recorder asks for eight idle ones. So they ran at 0.4 to 0.7 of its pace, and their late calls prove little.
**None showed wrong bytes, a reader too many or an uncounted loss. None passed, and no single run had every fault.**

| Seed | Nodes | `--rejoin-wait` | Faults | Operations | Result |
|---|---|--:|--:|--:|---|
| 9101, before the additions and fixes | 5 | 2 s | 17 | 450,235 | It shared its cores with the next, and did not become whole after `cut-peers`. 313 calls were late or failed |
| 9102, with few roles | 5 | 2 s | 8 | 110,643 | 8 late or failed |
| 9103 | 5 | 2 s | 35, from `cut-peers` on | 997,287 | 280 late or failed. Those that were looked at had mostly had no answer in 1.5 s |
| 9104 | 6 in 3 racks | 75 s | 17 | 615,873 | It did not become whole after `wipe-rack`, and its last reads were not made. 39 late or failed |
| 9105, on later code | 5 | 75 s | 14 | 428,963 | 5 late. Four ended together on one event loop, which fits [a count that holds it](../replication/a-get-waits-for-its-count.md) |
| 9106, on the same | 6 in 3 racks | 2 s | 8, with all of the racks' | 252,715 | 289 late or failed, most while a node was out as slow. All 115 planted lies were caught |

## What was found

| Seen | Cause | Done |
|---|---|---|
| A refused load, in an earlier run | [A late end of a lock](../bugs/bug-late-end-of-a-lock-refuses-a-load.md) | Fixed |
| A job's evictions, in earlier runs | [A victim that was being sent](../bugs/bug-job-evicted-while-a-victim-is-sent.md) | Fixed |
| In 9104, `remove_prefix` failed for over 70 s | A node with single partitions came back, and went out again during their merge. A partition in that state answers no survey | Open: `removal_waits_for_a_node_that_fails_twice` |
| In 9104, one node was left out as slow three times, for longer each time | Starved cores, after `slow-link`. The planner gave up such a node's single partitions as a dead one's, though the run ended just before that | [Fixed](#a-node-that-is-left-out-keeps-its-values) |
| A `remove` of a lost value gave false | The manual did not say | It does now, and the checker allows it |
| In 9101, nine misses with one logged eviction and a false release. In 9104, a false `redelivered` | Nodes that no fault was aimed at were left out, or did not answer, for lack of cores. Three of the misses were traced | Nothing |
| In 9106, seven such misses and four false releases | The three misses that were traced had a copy on a node that was left out. Of three releases, two met their timeout, and one outlasted its lease in `isolate-rack` | Nothing |
| In 9106, a `reads=2` value missed after one counted read | [No loss](#the-miss-with-one-logged-eviction): the checker asked too much | The checker is fixed |
| In 9103, six puts past a job's share | The recorder had a cut-off node's old map | It dates no change by that |
| A share's `done` raised in `restart-all`, and items did not come from a node that was down | The manual allows both | The roles do too |
| In 9103, one planted lie was missed | N4 looked at the wrong chains for a put of one copy | Fixed |

Not judged: which nodes sponsor which, the 0.83 s in which a paused node is replaced, whether a put really sent both copies, and saves that hold values with one copy.

## The miss with one logged eviction

Another model traced this one, in 9106. The value had `reads=2`, the lease TTL was 3 s, and times count from the start of its put.

| Time | Event |
|--:|---|
| 8.2 s | A get returns it. That is its first caller |
| 8.4 s | A lease is read whole and given back, and counts nothing |
| 8.5 s | Another lease is asked for, and comes at 9.9 s. Its reader is held up, and the lease expires. That is its second caller, so the value is evictable |
| 12.6 s | The head logs its eviction |
| 12.7 s | The read fails as expired. A `contains` begins, and misses |

Neither node of its chain was left out or changed its place. The second copy logged no eviction, and needs none: a copy drops a `reads` object once a client says that the head lacks it
(`gone_up_to` in the [protocol](../../docs/reference/protocol.md)), since only the head could grant it. That drop is logged nowhere, so it is inferred from the code, and from the miss.

The checker wanted an eviction from each copy, as for a plain value. It now takes the head's for a `reads` object, and still demands k callers first. Two new lies show that a head's early eviction,
and a miss after only the second copy's, are caught. Checked again, the record loses this one violation, and those of 9103 and 9105 lose none.

## A node that is left out keeps its values

A planner test confirmed the loss: a slow member of four, still registered, had all of its 1,024 single partitions given up. The wait counted from the edit that marked it down, whatever the cause.
For a shunned member it now counts only while its process is gone, or it is cut from every member that is up.

| Option | Why not |
|---|---|
| Never shun a member that has single partitions | Every member has some, and a slow one holds up the writes of all its chains |
| Spare it only while it is registered, with the old timer | A restart, which is the advice for a node that is out, would lose the values at once |
| Spare any member that is registered | One that reaches only etcd would hold up saves until an operator came |
| Spare only the stage `kOut` | A member that stalls, or has one bad link, is just as alive |

The price is that a node which stalls for ever keeps those values unavailable for ever. Three tests in `singles_test.cc` failed before the change. No run on real processes has tried it.
