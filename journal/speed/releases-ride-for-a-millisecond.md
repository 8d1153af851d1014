# Releases ride for a millisecond

**This was built and removed, so every release leaves at once.** A release waited in the kernel for up to 1 ms, to leave with the next request. On 16 nodes that saved 3% to 7% of the CPU time, but on 60 it saved none, and a reader that was stopped broke the promise of 5 ms.
It is in the commit "Let releases ride with the next request for up to 1 ms".

## The problem

A leased batch wakes each of its nodes twice. In a profile of readers on 16 hosts, waking a node was their largest cost, at 19%, and being switched out the next, at 12%. All of the client library's own code, apart from checksums, came to about 12%.
With `--leases false`, which sends no releases, an object took 0.4 to 0.7 fewer messages and 0.3 to 0.4 fewer wake-ups of nodes. That is the most that any design can save.

Holding releases was dropped twice, [in the client](the-read-path.md#why-releases-no-longer-ride) and [in the kernel](corked-releases.md). Both held them for 0.1 s or more, which broke the promise that memory serves a put within 5 ms.
A short hold was then only estimated, to "about pay for its timer". Readers have changed since: by reference they are over 90% occupied, so the next call usually follows at once.

## The design

A release is sent with `MSG_MORE`. The first such send starts a timer of 1 ms, and a thread that does nothing else then pushes all that no request has taken along.
A connection does this only if a request followed three of its last eight releases within 1 ms. So a reader that pauses between calls, a burst of releases, and shared memory are all as before, and such clients never start the thread.

| The reader, just after its release | The release leaves |
|---|---|
| Calls that node again | With that request |
| Computes, sleeps or holds Python's lock | After 1 ms. The thread needs a core, which the promise already assumes |
| Ends, even by `os._exit` or SIGKILL | As the kernel closes the socket |
| Forks | After 1 ms, from the parent. If the parent ends in that time and the child keeps its sockets, after the kernel's 0.2 s |
| Is stopped by a signal or a debugger within that millisecond | After the kernel's 0.2 s. This is what it costs: such a pause now delays a release that had returned |

Eight Python readers were tried in each of five such ways, on a machine loaded to four times its cores. Polls of `stats` found the memory free after 2 to 12 ms when they slept, computed, exited or were killed. Six of the eight that stopped themselves took 205 to 212 ms.

The janitor's thread was the first choice for the timer. But a look at a million leases takes it far longer than 5 ms.

## Options

None of the others was built.

| Option | Why not |
|---|---|
| The next call pushes what it does not take along, and cancels the timer | It costs two more system calls for each call, and quick calls cannot share a timer |
| Releases by UDP, which a node reads only when it needs room | It would also serve thin reads, and save about 70% of the bound. But it is a second transport, with a port, probes for firewalls, and tokens in the clear |
| A node that needs room draws corked bytes out with urgent data | It rests on how one kernel treats a segment, and a put that does not wait would have to |
| A call that releases one batch and gets the next | The caller must know that there is a next, and the benchmark's workload would change |

## Figures

`relay` by reference on 16 hosts, at 12,000 a second with two readers, on four cores of a busy machine. A model ran the builds in turn. The second also has [the sleeping janitor](the-janitor-sleeps.md), which two readers cannot show. Nothing was wrong, failed or lost.

| For each object | Before | After |
|---|---|---|
| Messages | 3.8, 3.8, 3.8 | 3.5, 3.4, 3.5 |
| Context switches of nodes | 2.5, 2.3, 2.5 | 2.2, 2.0, 2.2 |
| Readers' CPU µs | 52, 53, 51 | 52, 49, 49 |
| Nodes' | 128, 128, 125 | 123, 119, 117 |
| All | 191, 192, 188 | 186, 178, 176 |
| Read p50, µs | 582, 684, 569 | 533, 557, 498 |

## On 60 nodes

The guess was that the gain would carry over. It did not. These runs had 60 nodes on 32 quiet Zen 3 cores, at 100,000 objects a second by reference, and one build with switches. A model made two of each.

| | CPU µs for an object | Read p50, ms | Messages | The closed loop, thousands a second |
|---|---|---|---|---|
| No riding | 235, 240 | 3.8, 3.3 | 3.65, 3.69 | 145 |
| **A hold of 1 ms** | 236, 238 | 2.2, 2.7 | 3.68, 3.49 | 147 |
| 2 ms | 229, 237 | | | |
| 4 ms | 223, 233 | 1.8, 1.9 | | |
| Gets, which send no release | 207 | | | |

Few releases ride there, probably because a call takes over 2 ms and asks only some of the 30 pairs. The rest are sent by the timer's thread, which took 2.5% of all CPU time. That takes 1 ms off the reader's call, which is not worth a thread and a new condition on a promise.
A hold of 4 ms would leave too little of the promised 5, and 2 ms is within the noise. The last row is 13% cheaper, so releases that wake no node, as by UDP, are still worth a trial.
