# How clients and nodes wait

## The problem

With more clients, `relay` got slower: 545,000 puts/s from 6 writers and 6 readers, and 458,000 from 16 and
14, on 24 cores. A fifth of the machine was idle while threads waited 6 cores' worth to run. Readers copied
at 4 GB/s, where the same loop did 9 in a test of its own.

Prefetching the destination, `rep movsb` and streaming stores changed nothing. Pinning each reader to a
core cut its copy time by 61%. A reader was moved to another core at every second sleep, and its buffer
then had to be pulled, line by line, out of the old core's cache. So a sleep costs far more than the
wake-up. Polling did not help either, since the kernel often queues a woken thread behind its waker, which
then polls for the very thread that it is keeping off the core.

## Options

These are in `5bdbd22`, chosen by environment variables. `relay` is closed-loop puts/s on 24 cores, two
runs. Gets are 4 KiB, on 12 cores, as thousands a second and p99. "Hogs" are 12 busy loops.

| | `relay`, shm | `relay`, TCP | 200 clients | 4 clients beside hogs |
|---|--:|--:|--:|--:|
| Poll 300 µs, and back off once preempted (0.1.0) | 580k; 555k | 354k; 376k | 376, 4.0 ms | 180, 0.3 ms |
| Poll 30 µs | 622k; 568k | 339k; 317k | | |
| Yield every 5 µs, and still back off | 640k; 717k | 363k; 501k | | |
| Yield every 5 µs, always | 749k; 781k | 485k; 455k | 930, 1.2 ms | **1, 4.0 ms** |
| **Yield, unless it costs a time slice** (`3d1baa6`) | 860k | 472k | 820, 4.0 ms | 213, 0.05 ms |

Yielding always is the fastest until a program that computes shares the core, as a trainer will. Then each
yield gives away a whole time slice, and a get takes 4 ms. So a poller keeps a moving mean of how long its
yields last. Near a slice, it stops yielding and polls for only 25 µs, and tries again after 20 ms to 5 s.

The threshold matters. At 2 ms, 200 clients fell back to 440,000/s: a busy node thread looks like a hog to
a client that shares its core. At 2.8 ms they did not. The last row's `relay` figures are one run at 2 ms.

## What did not help

`6706b65` tried each of these near the highest sustained rate, three times on each of two machines. None
stood out from the noise, and all were taken out: writers that sleep at once during a large put, a node that
never yields, a node that polls for 50 µs or 3 ms, clients that poll for 1 or 2 ms. Two were clearly worse:
a 300 µs time slice for node threads by `sched_setattr` (put p99 190 ms against 34), and clients that poll
for only 100 µs (485k against 772k).

A second trial, at a rate that the machine could just hold (400,000/s, 32 writers, 32 cores, three runs), did
show differences. It used the same switches, and one for a longer pause between polls, which changed nothing.

| | Put p99, ms | Read p99, ms | The same by TCP at 270,000/s: put p99 |
|---|--:|--:|--:|
| Poll 300 µs | 36; 19; 55 | 58; 25; 43 | 7; 9; 6 |
| Never poll | 103; 82; 43 | 289; 175; 126 | 11; 8; 8 |
| Node polls 30 µs, and writers sleep | 137; 55; 57 | 289; 114; 79 | 10; 7; 7 |
| Clients poll 1 ms, with 56 control threads | 10; 12; 10 | 5; 7; 5 | 17; 12; 13 |

So clients on rings poll for 1 ms, and those on sockets for 300 µs (`e90167d`). The last row changed two
things, and the sustained rate did not rise as much as it promised: 314,000 with the default threads, on a
contended host, and 342,000 with 56. A worker takes over 1 ms for a batch on that machine, so a writer's own
queue is what reaches 10 ms. Splitting one writer's batch over several threads is the next thing to try.

One loss remains. Beside 80 busy loops on 32 cores, small gets from Python run at half of memcached's rate
(10,000/s against 20,000). It was not profiled. The 25 µs of polling may cost a thread its turn at waking.

That loss was later traced. When a poller and its client share a core with busy loops, most offers come back in microseconds and
one in some dozens costs a whole slice. Their plain mean stayed under a slice, so the yielding never stopped. Each absence is now
weighted by its length (`5a473bb`). One client of 4 KiB gets, beside 60 busy loops on 24 cores, three runs:

| | Thousands a second | p99 |
|---|---|---|
| Plain mean | 9.3; 9.8; 12.8 | 3.3 to 4.0 ms |
| Weighted, moving 1/4 for a slice | 21.1; 20.5; 22.6 | 71 to 104 µs |
| The same, 1/8 | 27.8; 22.2; 20.4; 12.5; 21.1; 18.4 | 64 to 108 µs, and once 2.9 ms |
| Never yield | 27.8; 25.5; 31.1 | 62 to 86 µs |
| memcached | 15.9; 10.2; 4.0 | 78 µs to 6.9 ms |

We took 1/6, the most that one long absence cannot trip. With 200 clients the weighted mean was a tenth slower in one set of
runs and level in the next. From Python beside 80 loops, twelve ratios to the best peer ran from 0.3x to 5.3x before, with a
median of 0.65, and from 0.5x to 3.0x after, with a median of 1.0.

## Threads

A connection stays with one control thread, so each thread is a queue of its own, and a reader's lookup
waits behind a writer's megabyte. On 24 cores, two runs each:

| Control threads | Closed loop, shm | Put p99 at 580,000/s | Closed loop, TCP | Put p99 at 380,000/s |
|--:|--:|--:|--:|--:|
| 12 | 682k; 662k | 31; 58 ms | 410k; 401k | 29; 37 ms |
| 24 | 820k; 773k | 14; 16 ms | 460k; 450k | 12; 11 ms |
| 40 | 719k; 713k | 10; 15 ms | 481k; 477k | 9; 14 ms |

The default is now one for each core but one. memcached pins connections too, and gained as much from more
threads (p99 at 230,000/s: 505 and 20 ms with 18 threads, 14 and 7 with 40), so the comparison gives it 56
on 32 cores. A shared pool of threads should do better than either, and was not built.

## TCP pacing

This kernel's default congestion control is BBR, which sets a timer for each segment, and in a VM each timer
is an exit to the host. That was about 18% of all CPU in `relay` over loopback. Reno gave Leasehold 305,000/s
against 256,000, and memcached 301,000 against 261,000. Loopback connections now use Reno, and the comparison
gives it to the peers too. Other connections keep the machine's choice. Cubic could not be tried: the kernel
does not allow it in a network namespace here.

## The exact rules in 0.4.0

Each control thread serves its own connections and its own links to other nodes, and locks one shard at a time. Fetch threads share no lock with them, except to ask whether an object is a [job's](../../docs/guides/jobs.md#the-secret), and cannot link to the index or the lease code. Other threads do handshakes, timers and repair, membership, and requests that may block. A waiting thread polls before it sleeps: for up to 1 ms if it has at most eight peers, and otherwise for 50 µs. If other programs keep its core, then for a while it polls for only 25 µs, or with more than eight peers not at all.

A client works on its caller's thread, with connections from a pool, so no reply passes between threads. It dials a node when it first needs it, 16 at a time. A batch sends its largest part first, and sleeps until its last part is answered, not for each reply. asyncio and the client's background work, such as renewals, run as fibers that share one thread's connections.
