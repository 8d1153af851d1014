# One copy, tried by another model

A model that had not built [`copies=1`](../cluster/one-copy.md) tried it on real processes, on a heavily loaded machine. It found no loss and no wrong answer.

## A down node stopped every job's saves

Once anyone had used one copy, a node that was down made every listing partial, and refused every save and load. Nothing said which prefixes its single partitions held.

| Option | Why not |
|---|---|
| A flag in the job's record | Most prefixes belong to no job |
| A marker key with two copies | A `remove_prefix` would race with it, and a head could not enforce it |
| Each node reports its prefixes after the put | One that dies at once has reported nothing |
| The prefixes themselves in the map | A job's clients would learn other jobs' names |
| **16 bits of a hash of the key up to its first `/`, in the map** | Chosen, and the only one built |

A head refuses a put until its map has the hash, so a plain `put` of another cluster's key is covered too.
A listing still asks every single partition that has a copy up. The list only decides whether a missing one matters, so a list that is too short hides no reachable key.
A save leaves such partitions out, and begins again if any reply had a map that lists its prefix.

A new start costs an edit, and needs etcd. On three nodes, 257 of them took 109 ms each on average. After that the map admits every key, as it did before.
So a program with a new start for each put pays 28 s in all, and takes this gain from the others. Jobs such as `team/a/` and `team/b/` share a start.

`one_copy/down_node_stops_the_saves_of_other_jobs` failed before the change. The simulator's run now begins new jobs under faults.

## A queue with readers chose nodes that were down

It names its items itself, and 5 of 12 puts failed with one node of three down. It now draws a name until its node is up.
A put that begins before the client knows of the failure still waits for that node. The new case failed so once in 11 runs, probably on a map from a node that lagged, and now waits for the writer's own map.
A name that the caller gives cannot move, since its repeats must meet.

## Why two cases had failed on loaded cores

Their builder guessed that puts had gone round a busy node, and that is enough to explain it. A pause of 50 ms moved none of a call's 200 values, and one of 200 ms moved all of them, with no duplicates.
The loosened cases needed over half of one call to stay, so they could still fail. They now repeat a small call that has gone round, and check exact counts again.
Sixteen busy loops on the same four cores moved nothing in 12 calls, so the original failures were not reproduced.

## What else was tried

| Trial | Result |
|---|---|
| `put-under` and `queue put` with `--copies`, and bad values | Right answers and clear errors |
| etcd down, emptied, and restored from before the first use, also with every node killed | All 925 values stayed, and so did the list of prefixes |
| A damaged key, found at a start or while running | 14 and 12 of 500 values said `lost`, and were counted. No operator was needed |
| Damaged bytes of a value | `Unavailable` after the whole `timeout`. The manual now says so |
| A first use on six fixtures of earlier releases, three of them of `3f245ef8`, then a crash and a stop | Every old key kept its version and size |
| A first use with a job's secret, and from asyncio | Worked |
| Four threads that list, save and load new prefixes while nodes are killed in turn, for 50 s | With two copies, none of 255 listings was partial, and all 85 saves and loads worked. No listing or save that passed for whole lacked a key |
| Those threads, full nodes and three cases, on nodes with ASan and UBSan | No report. TSan was not run |
| The fuzzer of requests for 45 s, which made only 425 runs | No failure. It has no generator of keys with one copy, so this says little |
| The recorder with `--one-copy --light`, through five faults | No violation in 25,726 operations |

## What is left

- A queue's takers are not told of lost items. A queue keeps no record outside its items' partitions, so nothing knows whether it had any there.
- A save after such a loss replaces the last one. To refuse it would call for an operator.
