# Tests that failed on a busy machine

## The problem

`make test` failed three times running, each time in other tests, and each of those passed alone. One run lost seven of its suites.
Running it again would have told us nothing, so each test of the cluster and of the promises was run as its own process, 28 to 48 at a time on 32 cores
that were also compiling, and every failure's log was kept. Single tests were repeated 100 times or more in the same way.

## Faults of the product

| Seen as | Cause | Change | After it |
|---|---|---|---|
| "The cluster did not form": 5 of 350 tests under ThreadSanitizer | A node started late. The plan that gave it its share outlasted the editor's lease, and each new editor began it again | [A cheap plan](ci-time.md) (2e76d10) | None in 706 |
| A grant was never released, in 3% to 6% of runs | The agent woke to a client's hang-up and a node's grants together, and could take the grants first. It put them in a ring that nobody would read | The loop handles hang-ups first | None in 130 |
| The same, with no agent | A client that closed did not read the grants of a copy that it had passed over | It pings those nodes as it closes, which takes 500 ms if one is still silent | A new test |
| That new test failed in 64 of 130 runs | After passing over a slow copy, a read checked the map with a node chosen at random. If that was the slow one, it waited 400 ms, and then counted the node as failed | Slow nodes are asked for the map only if all are slow | None in 80 |
| 1,024 objects were left after every item of a queue was done | A writer gives up after 200 ms, to store a standby elsewhere. A lone node has no elsewhere, so it was sent the batch again, and kept a receipt for each item | A writer waits for a lone node | A new test |
| `Bounds.Waiters` got no answer for 10 s | Each of 64 claims summed the newcomers of all older claims, for each request, though only claims on kept room use the sum | Only those take it | None in 3 runs of the suite |

## Faults of the tests

| Seen as | Cause | Change |
|---|---|---|
| A write took another link than the test meant | A node that joins late may head no partition with a given partner, and the fixture then gave a key in the other order | The fixture holds the editor's seat in etcd until every node has registered, so all are in the first map. `src/control` covers a node that misses it, on the planner alone |
| 200 calls on one thread timed out | They move 120 MB, and under ThreadSanitizer a third of the time goes in faulting in its shadow memory | The client has the tests' usual 30 s, not 10 |
| A watch ended with its timeout | The drain that it waited for took longer than the 10 s that a watch may last | It watches again. A watch that outlives its partition still fails |
| A listing could not be decoded | The node refused it, since its map was in doubt | It asks again |

## The machine's share

A node that is silent for 200 ms is a suspect, and one that has not confirmed its map for 600 ms stops serving. So on a machine with three times more work than cores,
any cluster test meets faults that it did not plan. With 28 tests at once under ThreadSanitizer, at a load of 85, ten of 353 still failed. Eight ran into a time limit, or
met a state that a failover explains. A queue took one item over its limit, which a fault permits. In `AReadCountsEvenIfItsCopyHasMovedAwayUnderTheLease` some objects were not freed.
A count that goes to the head has no reply, so a link that fails then would explain it, but 32 runs on two cores did not repeat it. None of the ten was traced further.

| Change | Gain |
|---|---|
| `-O1` in the sanitized builds, not `-Og` | A repair of 54,000 objects takes 23 s and 114 s of CPU, not 45 and 293 |
| ThreadSanitizer runs one suite for each four cores, after the others | It no longer meets Python's tests |
| The simulators run at the lowest priority | They had up to 48 threads beside the cluster tests |

## Wrong guesses

- I blamed the lost grants on copies that were passed over, and fixed that first. The rate stayed at 4 in 160. A trace in the agent then showed the order of events.
- I blamed the fixture's polling when no node had registered in 30 s. With 240 nodes starting at once, 126 threads were waiting in `lru_add_drain_all`. The kernel runs it
  for each huge page that `MADV_COLLAPSE` makes, one caller at a time. That is also why nodes started so unevenly.
