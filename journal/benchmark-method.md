# How the benchmark measures

The harness has to check every byte at hundreds of thousands of 27 KB objects a second, treat four
stores alike, and not be what limits any of them.

## Making and checking bytes

An object is a 16-byte tag, then a window into a random pool. The window starts at one of 262,144 byte
offsets, chosen by the object's id. A put copies nothing in the harness, since every driver but
Mooncake's sends the tag and the window as two pieces. A check is one `memcmp` against bytes that are
mostly in cache. In a profile of `relay` by shared memory, that was about a tenth of the clients' CPU.

Generating or hashing each object's bytes was not built: either adds a pass over them for the writer
too. The price of the pool is that a put's source is warmer than a real rollout may be. That helps every
store equally. A store could not gain by deduplicating, since none of the four does.

A torn read that keeps the right tag passes only if the other object's bytes happen to come from the
same place in the pool, about one time in 262,144. A test changes each byte in turn, and another runs
the whole benchmark against a server that flips one bit.

Sizes are 16,384 evenly spaced quantiles of the mixture, not random draws. The mean is therefore the
same for every seed, and puts/s can be compared between runs.

## What "sustained" means

The put wait alone is not enough. In a short run, writers can stay within 10 ms while readers fall
behind for good, and nothing is lost until the backlog outgrows the node. So the p99 read must also be
at most 100 ms late. The closed loop has the same hazard, and counts the lesser of objects put and
objects fully read.

Writers and readers are separate processes, so a slow read never shows up as put wait. Both reads of an
object go to one reader. That reader then knows which is the last, which peers need in order to delete.

### Too few writers

My first search used the closed loop's 8 writers, and sustained only 136,000 puts/s of a closed-loop
261,000. I had expected about 85%. A writer has one call in flight, and a batch of 64 took about 1.6 ms,
so with random arrivals each writer is its own queue. At half load that queue's p99 is already near
10 ms. The search now uses 32 writers for every store. The closed loop keeps 8, since more only made its
calls slower.

## Squeeze beside a relay

"Every object is leased" and "beside `relay`" contradict each other: a relaying node has room, so a
probing put would succeed whether or not the release had arrived. I considered a second, fully leased
node on the same cores, but that measures the scheduler and not the loaded node's queues. Instead the
held object has `reads=N`, and the probe repeats an `if_absent` put of the same key. It can succeed only
after the last release has freed the object. Its resolution is one round trip.

## Peer settings

Closed-loop `relay` in thousands of puts/s, 12 GiB, 3 s each, one run. Columns are writers + readers.
The VM's host was contended during the memcached runs and the same-host Valkey runs, so those are low
and uneven. They chose the settings and are not quoted as results.

| Setup | 6+10 | 10+16 | 16+24 | 10+16, deleting |
|---|--:|--:|--:|--:|
| memcached, Unix, 16 threads | 201 | 161 | 137 | 132 |
| the same, flat LRU | 121 | 145 | 181 | 163 |
| **24 threads, flat LRU** | **258** | 219 | 206 | 185 |
| 2 servers of 8, flat LRU | 107 | 150 | 177 | 166 |
| 4 servers of 4 | 222 | 186 | 171 | 150 |
| memcached, TCP, 16 threads | 149 | 136 | 162 | 134 |
| the same, flat LRU | 240 | 204 | 222 | 185 |
| **24 threads, flat LRU** | **253** | 243 | 250 | 226 |
| 2 servers of 8, flat LRU | 230 | 221 | 219 | 204 |
| 4 servers of 4 | 199 | 195 | 155 | 128 |
| Valkey, Unix, 12 I/O threads | 75 | 64 | 73 | 80 |
| **4 servers of 4** | 137 | 139 | 129 | 126 |
| 14 servers of 1 | 86 | 97 | 97 | 84 |
| Valkey, TCP, 12 I/O threads | 110 | 98 | 94 | 129 |
| **4 servers of 4** | 151 | 144 | 160 | **168** |
| 14 servers of 1 | 132 | 138 | 149 | 157 |
| Mooncake, shared memory, 100 ms lease | 51 | 55 | 57 | 76 |
| **1 s lease** | 65 | 70 | 73 | **79** |
| Mooncake, TCP, 6 stores, 100 ms | 48 | 35 | 31 | 37 |
| 6 stores, 1 s | 49 | 35 | 30 | 37 |
| 12 stores, 100 ms | 47 | 42 | 40 | 44 |
| **12 stores, 1 s** | 47 | 41 | 39 | 44 |

- I expected deleting after the last read to help memcached, by sparing it evictions. It nearly always
  made it slower. It does help Valkey, whose sampled LRU lost 24,000 unread objects in one 4 GiB run
  without it.
- A Unix socket gained memcached almost nothing over loopback TCP at these sizes.
- Mooncake's wheel exports no C interface. Rewriting the workload in Python would have charged Mooncake
  for Python's checking, so the C++ harness loads the interpreter and enters it once a batch.
- Mooncake connects to a store process at the first transfer, so its driver warms every connection
  before the start.
- A search for Mooncake on an overloaded machine once "held" at 14 puts/s, with no put in the window.
  A trial now needs 100 puts to count.
- Mooncake is filled without reading back. A read would lease the whole store for a TTL before the run.

## Noise

The first touch of a page in a fresh VM can be very slow: memcached's first 16 GiB run took a minute, of
which 5 s were the workload. Filling first keeps that out of the figures. Other work on the machine does
not stay out: the baseline's closed loop gave 118,000 puts/s at a load average of 40, and 261,000 to
285,000 alone.

## Open after the runs at `8f706aa` and `35e5b1c`

- By TCP, Leasehold's p99 put wait barely follows the rate: 10.7 ms at 120,000 a second and 10.5 ms at
  78,000. So the 10 ms limit cuts a flat curve, and three searches gave 73,090, 57,867 (5 s runs) and
  nothing within 220 s. The cause was not looked for. memcached's p99 is 8.6 ms at 187,000.
- An idle client cost 8.6 KB at the baseline and costs 45 KB now, and idle CPU rose from 1.7% to 5.8%.
  The guess is the request rings.
- `drift` did not end within the 30 s that it was given, so it has no figure.
- A run without a search once dropped its count of faults, so Valkey's and Mooncake's are blank.

## The runs at `cacef75`

Machine B, 48 GiB. "Taken" is the core-seconds that the host took away during the run. The first VM ran
these in this order, with the quick parts between the pairs.

| `relay` by TCP, 60 s | Puts/s | Put p99 µs | Closed loop | Taken | A full run that missed first |
|---|--:|--:|--:|--:|---|
| Leasehold | 436,600 | 8,782 | 583,800 | 42 | |
| memcached | 231,300 | 7,537 | 320,900 | 6 | 248,458: put p99 12.0 ms |
| Leasehold | 452,900 | 8,847 | 585,000 | 8 | |
| memcached | 234,800 | 7,340 | 316,400 | 9 | 252,951: 22.4 ms |
| Leasehold | 355,600 | 6,259 | 493,100 | 133 | 381,827: 16.5 ms |
| memcached | 226,200 | 7,963 | 292,200 | 6 | |
