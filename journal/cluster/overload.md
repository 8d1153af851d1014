# Overload that passes for a fault

The changes came first, and this record was made afterwards from their commits, their tests and new runs.
What else was tried for them, and how their constants were chosen, was not recorded.

## The problem

On [60 two-core machines](../speed/scale.md#sixty-machines) at peak load, a SIGKILL gave a put p99 of 10.7 s, and
two operations timed out. Ten seconds after it a healthy node was shunned, for 16 s. `weights` without
mirrors got two live nodes marked down. Each answer to slowness made more work for the node that had least
to spare.

## What was changed

The causes are as the commits give them. None was measured alone.

| Cause | Change | Test |
|---|---|---|
| A link broke, and a complaint began, after fixed waits that a busy node also exceeds. A break has every unanswered write sent again, and a complaint ends in a second repair | Links go by what the peer's kernel acknowledges. A peer that hears gets 5 s before complaints, not 1.5 s. `8f0247f`, after `ffe833d` moved the code | `ABusyCopyKeepsItsLinksAndItsPlace`, `ACopyThatNeverAnswersIsTakenOut`, `ALinkToABusyCopyIsGivenUpOnceItIsCut` |
| A node whose own uplink was swamped got idle peers shunned | No answer is due while the bytes are still moving. `43b6ed9` | `ACopyIsNotBlamedForAValueThatIsLongOnItsWay` |
| A failover makes dozens of maps, and each went whole, 126 KiB, to every client. One that took 400 ms was given up with its connection | A node sends the changes. A client asks less often, and waits up to 2 s, as answers slow. `a0aa794` | `MapChanges`, `AClientLearnsOfAFailoverFromSlowNodes` |
| Thousands of clients each dropped a lane after 500 ms and dialled again | A chore waits up to 8 s while nothing better is due. A read waits 4 s once every copy has failed. `ffca24c` | `AClientWaitsForABusyNodeToConfirmItsReleases`, `AReadIsAnsweredThoughEveryCopyIsSlow`, `ALeaseIsRenewedByASlowNode` |
| A node behind long queues lost its etcd lease to its own timeouts | Keep-alives overlap. A node that cannot serve for 4 s lets the lease end. `b300e80` | `ANodeBehindLongQueuesIsNotTakenForDead`, `ANodeThatStaysTooSlowToServeIsMarkedDown` |

The price is that a node which hangs, but keeps its etcd lease, is taken out after 7.5 s, not 4 s. The 5 s
was chosen so that this ends before a client's 10 s. A lost release may be sent again up to 8 s later.

## What failed

| Tried | Outcome |
|---|---|
| `--repair-rate 8MiB`, on the guess that repair was the load | No second node was shunned, but waits were as long, and five operations timed out |
| A longer renewal on every node, in `ffca24c` | Several silent nodes would each hold up the renewals on the sound ones. `3b8a14c` gives the time only to one that has just failed |
| Allowing for a value by its size alone, in `8f0247f` | It blamed peers for the sender's own uplink, until `43b6ed9` |

## On 60 machines

`docs/scale.md` at `dfb6289` has the commands, and [scale.md](../speed/scale.md#sixty-machines-again) the method and the runs.
These are the four pairs with a SIGKILL at peak. The later builds have stations and other changes too.

| | `7395163` | `d51e3f7` three times, then `d6d693b` |
|---|---|---|
| Wrong or lost | 0 | 0 |
| Timeouts in `relay` | 1,183, 6, 42, 183 | 0, 0, 0, 0 |
| Failures in `hot` | 84, 72, 0, 48 | 0, 0, 18, 0 |
| Put p99, s | 26, 13, 13, 17 | 8.5, 4.6, 7.3, 7.9 |
| Puts done, of those offered | 65%, 88%, 88%, 86% | 97%, 101%, 97%, 96% |
| Seconds until every partition had two copies | 27, 25, 17, 26 | 8, 12, 12, 23 |
| Runs in which a live node was shunned | 1 | 0 |

Arrivals are random, so a share can pass 100%. With no fault at all, `7395163` collapsed in one run of
five at peak, with 611 timeouts. In its two worst runs the slowest machine was 99% busy while it sent
about half to three quarters of its usual bytes, and the median machine was 50% to 58% busy. That fits work
that feeds on itself, but the slow machine was not profiled.

`weights` without mirrors ran three times at `d6d693b`, and no node was marked down. `7395163` was not run
beside it. When a machine was destroyed, 71 links were given up within 2.5 s, all of them to it.

### After the fix to stations

With no fault, those builds' waits at peak were longer than `7395163`'s in four pairs of five. We blamed
stations' cost in CPU. `6718c3d` [removed that cost](../speed/scale.md#away-from-stations), and on 60 other machines
its put waits were shorter in three pairs of three.

| | `7395163` | `6718c3d` |
|---|---|---|
| No fault, at peak: put p99, s | 1.1, 1.7, 9.2 | 0.78, 0.68, 1.7 |
| Its failures in `relay` and `hot` | 0, 0, 46 | 0, 0, 0 |
| No fault, a fifth over peak: puts done, of those offered | 77% | 93% |
| Its failures | 350 | 0 |
| SIGKILL at peak: put p99, s | 18 | 6.6, 5.9 |
| Its puts done | 77% | 97%, 99% |
| Its failures in `relay` | 36 | 0, 0 |
| Its failures in `hot` | 60, and two runs gave up | 0, 21 |
| Live nodes shunned | 3 | 0, 0 |

Nothing was wrong or lost. The 21 were reads under leases already held, probably from the killed node.
Over peak, `relay`'s read wait p99 was longer, 3.4 s against 2.6 s, with a fifth more puts done.

## Deadlines

A node that had fallen behind still served every request in its sockets, though their callers had timed out and sent them again. Lookups and
writes now carry a deadline, and a late one is answered `Busy`. A head also refuses a small write at once if its next copy has just taken longer
over one than this write has left.

The deadline is in the node's own ticks, which clients already estimate for their floors. A timeout that counted from the node's reading of
the request was the simpler choice, but the queue is in the socket's buffer, before that. A wrong estimate costs one retry, since the refusal
carries the ticks. The tests show that such work is dropped. What that does for a saturated cluster was not measured.

## Open

- **Calls can still time out when one machine is saturated.** Of 14 runs of `d51e3f7` and `d6d693b` at peak,
  five had timeouts. Six runs of `6718c3d` showed none, which is too few to call it cured. Two of the five
  are in [scale.md](../speed/scale.md#sixty-machines-again), and three had `--no-stations`:

  | `--no-stations`, 39,000 puts a second | Put p99, s | Timeouts in `relay`, in `hot` | Two copies again after, s |
  |---|--:|---|--:|
  | No fault, 59 nodes | 8.0 | 0, 29 | |
  | SIGKILL, 59 nodes | 11 | 1, 35 | 27 |
  | No fault | 2.7 | 0, 0 | |
  | SIGKILL | 6.8 | 0, 3 | 20 |

  Nothing sheds load, or moves it off a slow machine.
- **Reads of one key can time out on "a write to the key is in flight".** That was the error of all 18
  failures above, from one node, and `7395163` gives it too. Sixty clients write one key at once in this
  load, so a queue of writes behind a slow copy is the likely cause. It was not traced then;
  [busy-keys.md](../replication/busy-keys.md) has a cause that fits.
- Links to live nodes were given up as unheard now and then, and made anew. None led to a shunning. Six
  within 1.5 s were all to or from one machine, which suggests that it had stalled.
