# Serving a client on its own core

## The problem

At `7395163` the closed loop moved 800,000 objects a second on 24 cores, but the sustained rate was little
over half of that. At 560,000/s the put p99 was 12 to 20 ms. Every call needed two running threads, the
client and its node thread, and with 42 clients on 24 cores one of them was usually queued behind someone
else's poll. A put's bytes also crossed between cores, and a line took about 400 ns to do so on that VM.
[Tuning the polling](waiting.md) had stopped paying, so we looked for a design in which nothing polls.

Rates are puts a second in `relay`, on 24 cores of a Zen 5 VM unless another is named. Runs were of 2.5 s,
and the host's other tenants moved them by up to 2x, so only runs made in turn are compared.

## Options

| Option | Verdict |
|---|---|
| Let the client write to the arena itself, and call no thread at all | Dropped on paper. A stalled writer could damage reused memory |
| Split one writer's batch over several node threads | Dropped on paper. It needs more running threads, and those were what was short |
| A node thread pinned to each core, and a connection for each core that a client finds itself on (`94c0dbb`) | The right idea. But 3,000 wandering clients would each hold 32 rings |
| The client pins itself (`6e7eabf`) | Put p99 of 3 s. Two busy clients stayed on one core |
| The client sleeps for each reply, and never yields (`6e7eabf`) | Closed loop 386,000, about half |
| `SCHED_BATCH` or a short slice for the pinned threads (`6e7eabf`) | No change |
| **Pinned threads, and the one connection moves to the caller's core** (`b468ae7`) | Kept: stations |

| | Pollers | A thread on the client's core |
|---|--:|--:|
| Shared memory at 560,000/s: put p99 | 12.5 to 20 ms | 3.7 to 5.2 ms |
| TCP at 380,000/s: put p99 | 26 ms, with readers behind | 6 to 8 ms |
| TCP, closed loop | 350,000 | 467,000 to 510,000 |
| One get every so often: p50 | 85 to 104 µs | 45 to 55 µs |

The summons is a datagram to the station, not a request on the connection. The connection's present thread
may be asleep or queued on another core, and waiting for it is the cost that we were removing.

With both ends on one core, the ring should stay in that core's cache. Copying cost for each object:

| Ring | µs |
|---|--:|
| 1 MiB, streaming stores, as for a poller | 9.2 |
| 1 MiB, ordinary stores | 7.6 |
| 512 KiB | 7.3 |
| **256 KiB** | 6.4 |
| 128 KiB | 6.6 |

## What stations cost, and who is sent back

A station is worse than a poller in two cases. We found both only by timing workloads other than `relay`.

**Short calls, back to back.** Each takes two switches of thread. 200 clients of 4 KiB gets fell from 830,000 a
second to 430,000, since a poller serves many of them in one turn. A thread that uses under 40 µs of CPU for
each call, and does not sleep, now goes back to a poller (`5380fd9`). That gives 700,000 to 750,000, **still 10 to
16% under `7395163`**. By TCP they rose from 340,000 to between 400,000 and 470,000.

**Much to copy, and idle cores.** A poller copies while its client does, and a station only takes turns.

| One writer or four readers, GB/s | `7395163` | Stations always |
|---|--:|--:|
| 1 MiB puts, shared memory | 19.4; 15.2 | 10.6; 11.2 |
| Rollouts, shared memory | 9.0; 9.6 | 6.8; 7.0 |
| 64 MiB puts, TCP | 5.9; 5.8 | 4.1; 4.0 |
| 1 MiB gets, shared memory | 81; 79; 77 | 54; 57; 57 |

The first fix looked only at the thread: poll if the node has little to do for each call. That restored the
gets (79; 85; 79), and could do nothing for puts. It was not committed. What decides both is whether a second
core is free, so the client now asks the kernel how many threads can run (`251e964`). On a 32-core Zen 3 VM, in
three runs each, with the [256-bit copier](relay-speed.md#the-third-pass) too:

| GB/s | `7395163` | Now | Now, `--no-stations` |
|---|--:|--:|--:|
| 1 MiB puts, shared memory | 6.0; 4.0; 6.9 | 10.2; 11.7; 9.8 | 9.0; 10.3; 10.1 |
| 64 MiB puts, shared memory | 3.6; 3.8; 4.5 | 6.0; 8.7; 6.4 | 7.4; 7.1; 7.5 |
| Rollouts, 3 writers and 6 readers, shared memory | 6.8; 6.7; 7.6 | 10.3; 12.1; 13.1 | 12.0; 12.1; 12.0 |
| 64 MiB puts, TCP | 2.8; 2.6; 2.6 | 2.7; 3.2; 3.6 | 3.0; 2.9; 2.9 |
| Rollouts, 3 writers and 6 readers, TCP | 5.2; 5.1; 5.9 | **4.3; 4.7; 4.5** | 5.1; 6.0; 6.3 |

The last row is a loss that remains: a few clients that pause between batches, by TCP, on an idle host. Such
clients would normally use shared memory.

Stations also cost two threads and six files for each core, and each has its own links to other nodes.
[The review](../testing/review.md#stations-and-pockets) found that a real-time program could hold one up.

## Clusters

On 60 machines stations gained nothing, and nearly doubled the clients' CPU: 121 µs for each operation
against 64. A batch has one lane at a station and 59 elsewhere, and the client gave way 200 times for each
wait, polling every socket. A thread that finds a node with no station for it now keeps to the pollers
(`6718c3d`), which gave 94 µs against 96 on slower machines. **So stations help only where all of a client's
nodes are on its host.** We had measured on one machine alone, where that is always so.

## Scheduling groups

A yield gives the core only to a thread of the same scheduling group. The benchmark had always started its
node in its own session, so the two shared one. A node under systemd or in a container does not.

| Put p99, ms | One group | Apart |
|---|--:|--:|
| Pollers, shared memory, 450,000/s | 7.5 | 20 |
| Stations, the same | 3.3 | 7.6 |
| Pollers, TCP, 280,000/s | 5.7 | 7.2 |
| Stations, the same | | 4.5 |
| memcached, TCP, 280,000/s | 7.9 | 10.2 |

So every earlier figure was the kinder case. The comparison now runs both. When apart, a client gives up
yielding after 200 tries and sleeps, which does reach the station; 16 tries were too few in one group. A wide
ring when apart, and summoning again after each sleep, gained nothing.

## Two clients on one core

Near the highest rate, a reader could fall half a second behind while an eighth of the machine was idle. Our reading is that a
thread which only yields always looks cache-hot, so the kernel is slow to move it, and two busy clients go on sharing a core. A
wake-up does look for an idle core. So a client whose offer lasted over 400 µs now sleeps for its next reply.

| 24 cores, three runs, p99 in ms | Shared memory at 820,000/s: put | Read | TCP at 440,000/s: put | Read |
|---|---|---|---|---|
| Only yield | 8.4; 11.3; 4.3 | 194; 510; 145 | 25; 8.3; 8.0 | 323; 142; 29 |
| Sleep after an offer of 200 µs | 8.3; 4.8; 4.5 | 21; 19; 13 | 17; 6.0; 6.3 | 32; 6.4; 6.9 |
| The same at 500 µs | 9.3; 4.2; 5.6 | 19; 11; 20 | 8.5; 6.7; 8.6 | 13; 8.2; 15 |

A wide ring on a shared core, so that a batch needs fewer turns, was clearly worse. The same sleep did nothing for pollers.

## Cheaper turns, and clients that stay together

A turn costs about 12 µs, and there is one for every five objects, so turns are a tenth of `relay`'s CPU. `8249526` and `a13d784` have these
switches. **None was kept.** The first two were [compared within one run](sending.md#comparing-within-one-run), on 20 cores of a Zen 5.

| Variant | Closed loop | At a fixed rate |
|---|---|---|
| A station yields before it sleeps, which spares a wake-up | +4% to +6% by shared memory; -1% to +1% by TCP | Puts over 5 ms rose from 8.7% to 14%, and from 1.3% to 5.2% |
| The same, only in the middle of a batch | +2% to +4% | From 8.7% to 12% |
| A slice of 0.1 to 2 ms for stations, so that they preempt their client | -1% | Better in one run of five, and worse by TCP |

A yield forfeits the rest of a slice. With both ends of a put yielding, a reader on that core gets most of it.

**A node in its own scheduling group** sustains less, and we now know what happens. Two readers shared one core for up to 700 ms, against 90 to 140 ms in one
group, while a fifth of the cores were idle. Naps did not part them: they slept 10 to 30 times in such a spell, and woke where they were. Our reading is that the
kernel leaves a thread that has had more than its share on its queue while it sleeps, and so looks for no other core at the wake-up. We did not trace that.

What does part them is for the client to take its core out of its affinity, and put it back. On 32 cores of a Zen 3, with p99 in ms:

| | Unchanged: put | Read | Moving after three slow calls: put | Read |
|---|---|---|---|---|
| Apart, 680,000/s | 36; 7.5; 7.3 | 518; 186; 154 | 9.9; 9.3; 9.8 | 45; 82; 45 |
| One group, 750,000/s | 13; 11; 12 | 25; 21; 24 | 13; 12; 11 | 26; 20; 16 |
| TCP, one group, 450,000/s | 7.7; 6.1; 6.7 | 9.0; 6.3; 6.9 | 7.1; 5.8; 6.7 | 7.8; 5.6; 6.9 |

Apart at 620,000/s, the read p99 was 67 to 99 ms unchanged, and 120 to 185 with a nap every 3 ms. So moving is worth about a tenth of the sustained rate there, and nothing
elsewhere. **We left it out.** A library would be rewriting the affinity of its caller's thread. That can undo a `taskset` made at the same moment, leaves a mask that
the kernel remembers when the container gains cores, and may cross to another socket. It helps only a few saturated clients beside idle cores.

## Wrong guesses

- "TCP over loopback stands for TCP." With stations it no longer does, since a client on another host has none.
  The comparison has a line without them for that reason.
- "`getrusage` gives a thread's CPU time." It moves at the kernel's tick, so over 32 short calls it was either
  nothing or 4 ms. The thread's CPU clock is exact.
- "If `relay` gains, so does the rest." See above.

## Removed

Stations left the tree at `b822b2e`. They were switched off by design for a thread that also called other hosts, so they never
served the shape that matters: 60 nodes, and clients that call all of them. They cost 526 lines in 22 files, and two threads for each
core. To see whether they gained on any cluster line, `dfb6289` was run with and without them, in turn, on 8-core EPYC VMs. Figures are
thousands of objects relayed a second in the closed loop, three runs each.

| Shape | With stations | Without |
|---|---|---|
| 60 nodes on one machine, two copies, TCP | 11.3, 11.1, 13.1 | 16.5, 18.2, 23.0 |
| 6 nodes, TCP | 41.8, 40.2, 45.5 | 43.3, 45.1, 40.9 |
| 6 nodes, all on the clients' host, shared memory | 84, 95, 99 | 70, 76, 73 |
| One node, shared memory | 304, 299, 280 | 450, 411, 432 |
| One node, TCP | 151, 159, 161 | 149, 160, 155 |

The third row is their one gain in `relay`, and it is a cluster that fits on one host. I had expected one node by shared memory to
be their best case. With so few cores it was not, though their read p99 was 3 ms there, against 9 to 41 ms.

What their removal costs is single calls from more clients than cores. For 4 KiB gets on one node, in thousands a second:

| Clients on 8 cores | `dfb6289` | `bc834b1` |
|---|---|---|
| 2, shared memory | 422, 417, 380 | 386, 415, 359 |
| 16, shared memory | 526, 493, 571 | 306, 255, 292 |
| 2, TCP | 110, 114, 112 | 107, 139, 111 |
| 16, TCP | 283, 228, 232 | 203, 185, 218 |
