# What reads can still save

**None of the changes tried on the read path brings `relay` up to memcached.** Ending every release message would save about 5% of the CPU, and the gap is 27%.
Three smaller changes were kept. With independent keys, the closed loop stays at 0.78 of memcached's rate.

Unless a table says otherwise, runs had 60 nodes on an otherwise idle VM of 32 Zen 3 cores, and lasted 2 s each, in turn. Every run is given, in order, and the first turn of each table was noisy.
Rates are thousands of objects a second, and CPU time is for one object. Nothing was wrong, failed or lost. The script is in the commit "Try eight switches on the read path".

## Where the gap is

One profile of each closed loop, scaled to 260 µs and 190.

| µs | Leasehold | memcached |
|---|--:|--:|
| Request threads, outside the kernel | 52 | 22 |
| Request threads, in the kernel | 84 | 76 |
| Readers, outside the kernel | 24 | 9 |
| Readers, in the kernel | 48 | 39 |
| Writers | 33 | 44 |
| Fetch threads | 5 | |
| etcd, membership and timers | 14 | |

Copies with checksums take 15 µs, which memcached does not spend. The store's `find` takes 3.5, and no other function of ours more than 1.5.
The guess was that messages made the gap. Both stores send 5.2 for each object. The rest is much code that runs once for each wake-up, on cold caches.

## Bounds, each alone

These switches break promises. They only show the most that a sound design could gain.

| | Closed loop | Its CPU µs | CPU µs at 95,000/s | Put p99 there, ms |
|---|---|---|---|---|
| None, early in the turn | 84.6, 110.9, 111.8 | 321, 260, 269 | 286, 273, 281 | 23.1, 11.7, 10.9 |
| None, late in the turn | 94.0, 110.2, 108.6 | 294, 266, 281 | 284, 289, 282 | 13.4, 13.1, 11.1 |
| Every release corked | 89.6, 118.5, 115.4 | 297, 243, 258 | 269, 264, 266 | 15.9, 10.9, 10.6 |
| Releases ride for up to 0.1 s | 99.1, 115.7, 117.2 | 281, 251, 257 | 270, 271, 275 | 12.6, 12.0, 11.1 |
| No polling | 87.2, 105.5, 111.4 | 317, 269, 272 | 280, 278, 289 | 16.7, 14.3, 12.4 |
| No hints to the other copy | 93.5, 112.2, 110.0 | 297, 258, 273 | 274, 283, 288 | 14.6, 13.0, 10.9 |
| Every read at the tail | 90.5, 107.3, 111.4 | 312, 272, 274 | 279, 284, 281 | 13.8, 12.9, 10.7 |
| No probe of idle connections | | | 284, 285, 284 | 14.9, 13.2, 19.3 |
| Those last five | 100.3, 112.1, 114.8 | 274, 258, 260 | 271, 270, 269 | 13.4, 13.6, 10.1 |
| `SCHED_BATCH` for nodes | 97.5, 114.7, 115.7 | 283, 253, 262 | 280, 281, 273 | 19.9, 16.3, 9.1 |
| A time slice of 200 µs | | | 291, 293, 279 | 17.2, 14.1, 13.8 |
| memcached | 122.9, 139.9, 150.9 | 202, 193, 192 | 196, 193, 186 | 11.2, 10.9, 8.8 |
| memcached again | 114.6, 144.5, 153.2 | 212, 188, 190 | 196, 192, 186 | 11.1, 9.9, 8.8 |

With thin reads, none gave 69.1, 86.5 and 93.5, riding 63.7, 89.7 and 93.3, and memcached 107.1, 121.1 and 133.8. Polling, probes and the tail made as little difference.

**Releases still leave at once.** The 5% needs a hold of 0.1 s or more, which breaks the 5 ms. Only C++ callers of `get_leased` would gain, and the benchmark is one: a plain get sends no release.
By estimate, a hold of 2 ms lets a third of them ride at the sustained rate, which about pays for its timer.

`SCHED_BATCH` may gain 4% in the closed loop. It was left out because a node would then wait out the slice of any program that computes beside it.

## The layout of the program

Four clusters of 12 nodes ran at once on the same eight Zen 5 cores, each at 5,000 puts a second. Each row adds to the one before. None was kept.

| | CPU µs, sorted |
|---|---|
| As built | 298, 303, 303, 306 |
| `-O2 -flto -fno-plt`, and a static C++ library | 294, 299, 305, 314 |
| The heap on huge pages | 290, 292, 304, 306 |
| The code on huge pages | 287, 294, 301, 307 |

## What was kept

**The node releases every get whose value goes with its grant.** It did so only up to 64 KiB, which it copies. It now sends a larger value from the arena, and holds the lease until that has left or the connection has closed.
To release first and trust the stamp would need no such list. But a put that waits could then evict a rollout between its grant and its send.

**The claim of a whole read waits in the kernel for its count**, as [tried before](corked-releases.md). It leaves within 0.2 s, or when its process exits. Held in the client, it would cost no system call, but an exit would lose it.

The two were timed together. The first acts on gets, and the second only on the row with `reads=` by lease.

| Rate (CPU µs) | Before | After | memcached |
|---|---|---|---|
| By lease | 91.9, 112.5, 112.1 (284, 257, 260) | 105.4, 110.5, 114.5 (267, 262, 255) | 138.5, 142.5, 143.9 (193, 192, 191) |
| By get, with `--leases false` | 97.7, 117.6, 116.9 (267, 246, 248) | 109.9, 112.2, 119.4 (253, 255, 244) | |
| `reads=` by lease | 70.2, 85.7, 85.6 (333, 305, 304) | 89.6, 91.3, 94.0 (286, 292, 289) | |
| `reads=` by get | 79.7, 91.9, 93.5 (307, 287, 288) | 89.5, 91.8, 92.3 (278, 284, 283) | |
| Thin, by lease | 78.9, 87.1, 88.7 (348, 326, 325) | 89.4, 88.7, 92.3 (314, 329, 317) | 114.1, 118.7, 120.5 (239, 235, 232) |
| Thin, by get | 84.6, 96.1, 93.6 (325, 307, 312) | 95.3, 94.2, 95.5 (296, 310, 304) | |

Corked claims gain 7%, and take the messages from 6.4 to 5.8. `reads=` is then 17% under plain puts, against a goal of 15%.
The node's release shows no gain here, where one value in 17 has such a size. A get of one such value sends one message in place of two.

## Sustained rates

At the commit that reverts the eight switches, with each rate held for 5 s. The host kept back CPU time in most runs, and every row scatters by a third or more, so these rank nothing finely.

```sh
bench/peers/compare.sh sustained --gib 30 --only leasehold --set leases=false --groups 1 --duration 5s
bench/peers/compare.sh sustained --gib 30 --only leasehold,memcached --groups 1 --duration 5s
```

| | Rate | CPU µs |
|---|---|---|
| By get | 70.1, 56.7, 97.2 | 291, 318, 250 |
| By lease, which is the benchmark's default | 47.8, 45.7, 80.1 | 391, 381, 294 |
| memcached | 69.4, 72.3, 92.3 | 199, 204, 185 |

By lease, the turns give 0.69, 0.63 and 0.87 of memcached's rate. By get they give 1.01, 0.78 and 1.05, so releases may cost the sustained rate more than their 5% of the CPU.

## One awaited call

A lone `await get` woke the executor and then the event loop, and both twice if the value was over 8 KiB. Each now polls for the other for up to 80 µs, and ever more rarely while that fails.
The loop does so only if it awaits no other call, so calls that overlap still share packets. To run the call on the loop's own thread would save a core, but its task could not then move to the executor to wait.

One run each, with one node, on eight Zen 5 cores of a busy machine. Each cell is µs for a call, and the client's CPU time.

| | Shared memory, before | After | TCP, before | After |
|---|---|---|---|---|
| A get of 4 KiB | 75 (60) | 15 (29) | 106 (85) | 37 (73) |
| A get of 32 KiB | 144 (118) | 20 (40) | 204 (159) | 35 (69) |
| A put of 4 KiB | 91 | 16 | 100 | 30 |
| 4 KiB from 256 tasks | 10 (17) | 9 (16) | 32 (47) | 38 (55) |
| 32 KiB from 256 tasks | 56 (85) | 41 (66) | 20 (35) | 34 (55) |
| A get each millisecond | (273) | (240) | (323) | (304) |

The loss with 256 tasks by TCP was then checked with three runs of each build in turn, while other work had the machine at twice its cores. The first run after the change was the most disturbed.

| µs for a get | Shared memory, before | After | TCP, before | After |
|---|---|---|---|---|
| 4 KiB | 114, 112, 85 | 123, 14, 17 | 122, 131, 101 | 40, 22, 34 |
| 32 KiB | 195, 204, 155 | 141, 18, 17 | 187, 205, 180 | 35, 31, 30 |
| 4 KiB from 256 tasks | 29, 33, 20 | 52, 32, 37 | 36, 32, 32 | 39, 28, 36 |
| 32 KiB from 256 tasks | 76, 55, 44 | 95, 45, 52 | 35, 29, 21 | 51, 24, 29 |

With many tasks the ranges overlap. The gain for a lone call needs a core to spare: three more runs under that load gave 65, 24 and 24 µs by shared memory, and 36, 41 and 43 by TCP.
