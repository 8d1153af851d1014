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

A second VM ran these, with a scale-out run after each. Time ran out before memcached by TCP could run on it.

| `relay`, 60 s | Puts/s | Taken | Full runs that missed first |
|---|--:|--:|---|
| Leasehold, same host | 560,400 | 42 | None. Its closed loop was only 770,700 |
| memcached, same host | 269,700 | 3 | |
| Leasehold, apart | 556,300 | 3 | 642,739 and 597,748: reads late |
| memcached, apart | 281,700 | 9 | |
| Leasehold, `reads=` | 647,300 | 2 | 748,729 and 696,318: reads late, and the first's puts too |
| Leasehold, TCP without stations | 352,600 | 2 | 378,382: both limits |

The host took at most 2 core-seconds from any quick part.

The same-host line had been disturbed, so two more pairs ran at `aaf0e59`. That VM's host was far busier. Leasehold held 68,020 and 265,400,
and memcached 115,900 and 183,500, with 703, 1,426, 852 and 1,075 core-seconds taken in the order run. Leasehold's closed loops were 151,500 and 528,700,
and memcached's 279,000 and 292,400. So Leasehold may suffer more from a starved host. A shard's lock, or a station, on a core that the host has taken away
would do that. It was not traced.

### The figures that they replaced

Machine B, at `d6a3a67` unless another commit is named. At `d6a3a67`, `cluster` held back what passes between
nodes, which gave two copies up to 8% more.

`relay`: Machine B, 48 GiB, with each rate held for 60 s, or 20 s for `reads=`. The lines come from several VMs, but each `memcached` line shares one with its `leasehold` line. The plain same-host pair is at `1f6d67f`. `apart`, `no stations`, Valkey and Mooncake are at `591502c`. Mooncake had held no rate when its search was cut short: its put p99 was still 12 ms at 1,253 puts a second.

|  | Puts/s | Put p99 µs | GB/s | Closed loop puts/s | Server CPU µs/op | Client CPU µs/op | Wrong, failed or lost |
| --- | --: | --: | --: | --: | --: | --: | --: |
| leasehold same host | 673,200 | 8,651 | 18.31 | 1,170,000 | 5.43 | 9.278 | 0 |
| leasehold reads= same host | 654,600 | 9,503 | 17.81 | 817,700 | 6.263 | 9.568 | 0 |
| leasehold apart same host | 410,900 | 9,765 | 11.17 | 686,000 | 6.038 | 10.6 | 0 |
| memcached same host | 258,400 | 7,766 | 7.004 | 383,800 | 19.34 | 16.79 | 0 |
| memcached apart same host | 251,000 | 8,651 | 6.823 | 346,200 | 18.74 | 15.52 | 0 |
| leasehold TCP | 400,900 | 6,390 | 10.89 | 522,600 | 11.23 | 11.94 | 0 |
| leasehold no stations TCP | 381,800 | 9,961 | 10.38 | 475,900 | 13.3 | 15.94 | 0 |
| memcached TCP | 238,400 | 9,372 | 6.474 | 329,000 | 18.71 | 22.15 | 0 |

`cluster`: Machine B, 48 GiB in all.

|  | Closed loop puts/s | Server CPU µs/op | Client CPU µs/op | Wrong, failed or lost |
| --- | --: | --: | --: | --: |
| shm, copies 1 | 794,600 | 5.479 | 7.764 | 0 |
| shm, copies 2 | 260,000 | 22.96 | 13.38 | 0 |
| tcp, copies 1 | 431,400 | 11.47 | 11.82 | 0 |
| tcp, copies 2 | 229,800 | 29.94 | 17.61 | 0 |

`get`: Machine B, at `f62cd13`. Leasehold polls briefly; the peers sleep, and waking an idle virtual core is slow here. With no free core, [the lead can vanish](../python/python-binding.md#single-calls).

|  | p50 µs | p99 µs | Gets/s | Wrong, failed or lost |
| --- | --: | --: | --: | --: |
| leasehold same host, 4KiB | 4.351 | 8.575 | 1,625,000 | 0 |
| leasehold same host, 32KiB | 7.007 | 11.58 | 956,500 | 0 |
| memcached same host, 4KiB | 48.38 | 219.1 | 118,100 | 0 |
| memcached same host, 32KiB | 74.75 | 218.1 | 100,200 | 0 |
| leasehold TCP, 4KiB | 24.96 | 53.76 | 299,100 | 0 |
| leasehold TCP, 32KiB | 35.33 | 81.41 | 212,500 | 0 |
| memcached TCP, 4KiB | 78.33 | 229.4 | 95,280 | 0 |
| memcached TCP, 32KiB | 103.4 | 254 | 79,020 | 0 |

`large`: Machine B, at `f62cd13`. The plain streams are a weak yardstick: on other runs memcached has beaten them too.

|  | MB/s | Share of memcpy or plain TCP | Wrong, failed or lost |
| --- | --: | --: | --: |
| leasehold same host, 1MiB | 55,840 | 0.89 | 0 |
| leasehold same host, 16MiB | 36,180 | 1.183 | 0 |
| memcached same host, 1MiB | 10,560 | 0.1649 | 0 |
| memcached same host, 16MiB | 11,680 | 0.2837 | 0 |
| leasehold TCP, 1MiB | 9,387 | 1.474 | 0 |
| leasehold TCP, 16MiB | 15,140 | 1.169 | 0 |
| memcached TCP, 1MiB | 5,735 | 0.768 | 0 |
| memcached TCP, 16MiB | 9,308 | 0.7641 | 0 |

`squeeze`: Machine B.

|  | p50 µs | p99 µs | p99.9 µs | Max µs | Share over 5 ms | Wrong, failed or lost |
| --- | --: | --: | --: | --: | --: | --: |
| shm, 1 holders | 100.4 | 203.8 | 409.6 | 1,114 | 0 | 0 |
| shm, 100 holders | 110.6 | 234.5 | 376.8 | 466.9 | 0 | 0 |
| shm, 1000 holders | 144.4 | 342 | 454.7 | 741.4 | 0 | 0 |
| tcp, 1 holders | 157.7 | 352.3 | 1,483 | 4,522 | 0 | 0 |
| tcp, 100 holders | 147.5 | 315.4 | 479.2 | 3,424 | 0 | 0 |
| tcp, 1000 holders | 178.2 | 536.6 | 839.7 | 1,696 | 0 | 0 |

`loaded`: Machine B. The peaks came from 5 s runs.

|  | p50 µs | p99 µs | p99.9 µs | Max µs | Share over 5 ms | Puts/s | Put p99 µs | Wrong, failed or lost |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| shm | 23.68 | 201.7 | 651.3 | 962.6 | 0 | 427,900 | 4,391 | 0 |
| tcp | 60.93 | 1,012 | 4,915 | 4,915 | 0 | 307,600 | 5,997 | 0 |

`holders`: Machine B, with `--no-stations`, so that the node has only its 8 threads.

|  | Pairs/s | Grant p50 µs | p99 µs | Wrong, failed or lost |
| --- | --: | --: | --: | --: |
| shm, one hot key | 23,790,000 | 7.615 | 30.85 | 0 |
| shm, cold keys | 10,530,000 | 9.279 | 40.19 | 0 |
| tcp, one hot key | 14,830,000 | 30.34 | 82.94 | 0 |
| tcp, cold keys | 8,221,000 | 129.5 | 226.3 | 0 |

`sweep`: Machine B, at `591502c`.

|  | Puts/s | Put p99 µs | Refusals | Candidates per eviction | Wrong, failed or lost |
| --- | --: | --: | --: | --: | --: |
| shm, release | 49,870 | 1,597 | 0 | 1.049 | 0 |
| shm, expiry only | 0 | 14,160,000 | 141,500 | 1.432 | 0 |
| tcp, release | 49,650 | 4,817 | 0 | 1.077 | 0 |
| tcp, expiry only | 0 | 13,490,000 | 55,560 | 1.325 | 0 |

`hot`: Machine B, at `f62cd13`.

|  | Reads/s | p99 µs | Hit ratio | LRU's | Wrong, failed or lost |
| --- | --: | --: | --: | --: | --: |
| leasehold same host | 871,500 | 387.1 | 0.8761 | 0.8728 | 0 |
| memcached same host | 362,900 | 1,106 | 0.8617 | 0.8727 | 0 |
| leasehold TCP | 483,800 | 720.9 | 0.8773 | 0.8744 | 0 |
| memcached TCP | 355,300 | 1,028 | 0.8614 | 0.8738 | 0 |

`drift`: Machine B, at `591502c`.

|  | Memory used at refusal | Lowest while evicting | Bytes evicted per byte put | Wrong, failed or lost |
| --- | --: | --: | --: | --: |
| drift | 0.9992 | 0.981 | 1.001 | 0 |

`weights`: Machine B, at `591502c`.

|  | Publish s | Slowest reader s | Puts/s | Put p99 µs | Wrong, failed or lost |
| --- | --: | --: | --: | --: | --: |
| shm | 1.017 | 2.324 | 50,960 | 25,430 | 0 |
| tcp | 0.7603 | 4.419 | 50,420 | 23,860 | 0 |

`census`: Machine B, at `591502c`.

|  | Bytes per client | Idle share of a core | Metadata B | p50 µs | p99 µs | Slowest put batch µs | Restart s | Wrong, failed or lost |
| --- | --: | --: | --: | --: | --: | --: | --: | --: |
| 3000 clients | 5,539 | 0.03242 | - | - | - | - | - | 0 |
| 10000 clients | 3,362 | 0.04193 | - | - | - | - | - | 0 |
| 150000 objects | - | - | 113.7 | 4.047 | 7.391 | 1,384 | - | 0 |
| 15000000 objects | - | - | 87.32 | 5.119 | 9.919 | 1,966 | - | 0 |
| restarted | - | - | - | 4.927 | 9.727 | - | 1.306 | 0 |

Other runs of the `relay` search:

| Sustained puts/s | Leasehold | memcached | Ratio |
|---|--:|--:|--:|
| B, TCP, at `1f6d67f`, with the host busy during Leasehold's turn | 355,600 | 217,100 | 1.6 |
| The next pair on that VM, which was faster during Leasehold's turn | 484,200 | 233,800 | 2.1 |
| B, TCP, at `dab97e9`, held for 10 s | 437,500 | 240,100 | 1.8 |
