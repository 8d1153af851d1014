# A client that waits sends less than one that works

## The problem

On 60 machines with 3,000 clients and a third of the processors idle, one pause and one restart cut the rate of calls by over 90%, for good.
A model tester then showed it on four cores, and traced it to loops in which a late node was given more work. The worst: any request that a client gave up reset its connection,
so one late node had to greet every client again, and so stayed late. [An earlier round](overload.md) had lengthened some of those waits one by one.

## What was built

[The manual](../../docs/overload.md) has the rules. There are four parts.

| Part | Replaces |
|---|---|
| No request closes its connection for lateness. What it holds is withdrawn by message, and every write in doubt is fenced off before the client's next write of its key | The reset, and three special cases of fencing |
| An allowance for lateness, which the driver adds to every flow's timeouts | The queue's own estimate, and fixed limits for dials, sweeps, renewals and maps |
| A budget for each node, which the driver consults for every flow that is no first attempt | Nothing: each loop had only its own pause |
| A node serves peers every 5 ms, drops what a reset connection has left, and welcomes clients as its loops take them up | One queue for all, and five threads that admitted without limit |

`Hedging` and `Patience` remain. The first is a quantile of prompt reads, and must stay near 10 ms through a failure. The second is a time for each MiB.

## Figures

Each is one run, on four cores of a machine that others shared. The last column has the client's parts only.

| Load | Before | After |
|---|--:|--:|
| 880 clients and six nodes: calls a second, 20 to 30 s after a pause of 10 s. Calm is about 550 | 0 | 546 |
| Dials a second then, and the most files on a node | 2,909 and 13,467 | 31 and 1,308 |
| Running nodes marked down | 3 | 0 |
| An empty take, with 3 nodes of 12 late by 0.4 s and six edits a second: dials, maps and other requests | 120, 40 and 521 | 0, 0.3 and 13 |
| Queue puts that fail, of three, with all nodes 0.4 s late | 3 | 0 |

With the node's parts too, the same clients called 4.4 times as often for a minute. No call failed, no node was marked down, and the rate was back at 100% of calm within 10 s.
That was meant as three times the peak, but the nodes grew more efficient, and served 1,600 to 2,100 calls a second of the 2,200 offered.

The tester had measured smaller patches on the first load. Keeping the connection for one kind of request recovered in 1 run of 3, and for three kinds in 1 of 2. Caching the changes of the map, or learning from timeouts,
recovered in none alone. All together, in 24 lines, recovered in 5 of 5. The node's parts were not measured alone, and nothing has run on 60 machines.

`simulate --lateness` counts 21 kinds of call at five latenesses, with all nodes late and with some. These are requests and dials a second, once the client has learnt:

| Call | Calm | Late | The change that it took |
|---|--:|--:|---|
| Placed put, some nodes 0.3 s late | 0.64 | 5.4, then about 1 | A chain that is late again is avoided for twice as long |
| Get, some nodes 0.3 s late | 0.62 | 1.10, then 0.73 | So is a copy that is overtaken again |
| Put, take and done, all nodes 5 s late | 7.3 | 0.87 | The allowance alone |

So with some nodes late, a light client still sends up to 0.5 a second more than in calm, to try them again. In the first minute it may send six a second more, since it cannot tell lateness from a failure and must look at the map. Pushed maps would end that.

## Options that failed or were left

- **Growing on every timeout, as TCP does.** A dead node would then stretch every sweep, and a dead rack every queue put. A timeout now counts against its node only once the late answer has come, which a kept connection allows.
- **One estimate for the client.** Prompt reads erase what writes have learnt, and 57 prompt nodes erase what three late ones have shown. Each node has one for reads and one for writes, and the cluster has a pair for nodes that have not been asked.
- **A token for every retry.** A failover makes thousands of retries to a healthy node at once, and those must not queue. So only waste spends tokens.
- **Holding a flow until it has a token.** That needs timers and wake-ups in the driver. Failing it at once, with the last real error, lets each loop's own pause do the waiting.
- **30 s for every step of a dial.** A proxy that accepts and never greets then kept a client out for 30 s, and a case caught it. The long wait now begins once the node has spoken.
- **Asking the seeds one at a time.** With every known member silent, the allowance made that take over 20 s. They are now raced.
- **Pinging a late node to see whether it is reachable.** In a simulated crowd, those pings took the only connection from the calls, which had to dial: 940 dials in 15 s. The watcher now listens first.

## What it costs

A node that fails during an overload, or within 8 s of its end, is noticed later by the allowance, up to 6.7 s with the default `timeout`. In a calm cluster the allowance is zero, and the simulator's time limits hold unchanged.
A connection that a proxy keeps acknowledging is given up after 30 s, and not 8 s.
