# A slow node

## The problem

A node that ran 50 ms in each 500 answered within every limit of the failure detector, so it kept its place. Reads went round it. Puts cannot: among 60 nodes, 88% of batches of 64 have a key
with a copy on it. On 60 machines at 80% of the peak, the put p99 rose to 15 s in 15 s. Leaving and returning was already cheap, so the question was only who should leave.

## What to measure

Under overload a closed loop piles its whole queue on the slowest machine, however slight the difference. So a healthy node can look far slower than its peers, and taking it out only moves the queue.
I logged the first two signals below on 60 machines at the peak and at twice the peak, where nobody should leave. The third was built (`ded1851`), and ran beside them.

| Signal | On healthy machines under overload | Verdict |
|---|---|---|
| How long a node takes over pings, or writes | Means of 3 s: the worst node had 148 ms when the median had 11, and 112 when it had 4 | Even a ratio of ten would take healthy nodes out. The stalling node's would be a few hundred ms |
| The share of time that its control threads wait for a core | 27% to 78%, with a median near 50% | No room for a threshold |
| **How late its own timer wakes** | No node was ever stalling | Chosen. The kernel runs a sleeper promptly however long the queues are |
| Its time for each operation, against its peers' | Not built | It would also find a slow processor. But it varies with sizes and batching, and stops when the node has left |

The timer has a second merit: it goes on when the node has no work, so the node knows when to come back. Under a CPU quota an idle node stops stalling, and the doubling wait then bounds the flapping.
The price is that a node with a slow link, or a steady tenth of a core, stays.

## The rule

Lost time is a debt, and each tick pays some off. It trips at 1 s and resets at 0, which is the hysteresis. One pause counts for at most 0.5 s, so it takes three.

One threshold was not enough on paper. When all nodes slow together, one crosses it first, and is for a moment the only slow one. So there is a lower level, and most others must be below that.
The same test decides both leaving and staying out, so a node that is needed comes back by itself. It reuses the shunning of a node that is cut off, and so adds no state to the map and nothing to the argument for P6.

On 60 machines the node was out 1.6 and 1.8 s after its stalls began. Its return then cost more than its stalls in one run of two: see [rolling-restarts.md](rolling-restarts.md#what-is-left). [The manual](../speed/earlier-figures.md#faults-under-load) has the waits.

## A node that is cut from its peers

It took 4.4 s, of which 2.5 s were a wait to see whether the nodes in the complaints were dying.

| Attempt | What happened |
|---|---|
| Act at once if one node is in every complaint, and two peers' kernels find it silent | The timed simulator failed it. With few writes there is often one complaint, by the cut node, and the editor then took out the healthy peer. The old code did that too |
| Count unanswered pings as evidence, and act at once if a kernel is silent (`ded1851`) | A node that was only busy was taken out in one run of three of its test. A link to it looks cut now and then, perhaps while its window is closed, and the long wait had hidden that |
| **Act at once only if the node's own pings to two peers fail** (`30de724`) | A busy node's pings are answered. Complaints also begin after 1.2 s, not 1.5 |

## What the load found

With one node paused under `relay`, the worst read p99 was 3.15 s, where single gets of small values had shown 65 ms. A fetch waited out its 3 s, whatever the map said. With `fd7f170` it was 1.1 s.

## The exact rules in 0.4.0

A node also times its own sleeps, which a queue of work does not lengthen. One that gets to run less than half of the time, as under a
CPU quota or on a starved VM, logs a warning and sets `stalling`. At a tenth of the time that takes 1.5 s. The editor then takes it out, as for a restart, if all of these hold:

- Few others are short of time. At most two, or one in 20, and no more than a third, lose over a quarter of it. With this one, at most two, or one in 100, stall.
- Each of its partitions has another copy in sync, and enough nodes remain to take puts.
- Fewer than one node in 20 is out for this or for a cut. One always may be.

It returns 2 s after its stalls end, or when the cluster needs it, and each time waits as a node that was cut off does. Past its `--rejoin-wait`, its copies are made elsewhere.
