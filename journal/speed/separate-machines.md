# `relay` on 60 and 252 machines, at `3f245ef8`

## The question

On one machine, named keys relayed 0.8 of memcached's rate, and large rollouts 1.45. One machine has no slow link and no slow host, so those ratios could hide a design that waits for its slowest pair.
Does it, and would it help to put a whole call on the writer's own pair? **Yes to both. Named keys ran at 0.44 of memcached on 60 machines, and a prototype that placed its puts at 1.4.**

Each machine was a VM of 2 cores with a node of 768 MiB. Packets went through a tunnel in user space, which took most of the CPU. Some VMs were half as fast as others, and a few stalled for seconds.
No store held a put p99 of 10 ms at any rate. In the prototype every node headed half of its pair's partitions. Every call's keys went to a machine drawn at random, by a datagram that was not repeated, and up to 2% were dropped in these runs.
Readers fell up to 6 s behind. [The benchmark has since been mended](reading-on-other-hosts.md) for both. Models made these runs.

## 60 machines

Closed loops of 6 s, in turn, with 8 writers and 12 readers on each machine. Leasehold had nothing wrong or lost.

| | Relayed a second for each machine | Over memcached | CPU µs | TCP segments | Put p99, s |
|---|---|--:|--:|--:|---|
| Named keys | 240, 533, 686 | 0.44 | 544 | 100 | 2.0 to 5.4 |
| The same with `reads=` | 496, 567, 346 | | 596 | 102 | 1.3 to 3.9 |
| Each call to one pair at random | 840, 869, 1,075 | 0.71 | 367 | 90 | 2.9 to 8.3 |
| Each call to the writer's pair | 1,705, 1,715, 1,670 | 1.40 | 223 | 58 | 0.49 |
| The same with `reads=` | 1,414, 1,445, 1,335 | | 274 | 60 | 0.37 |
| memcached, hashed | 1,064, 1,218, 1,218 | 1 | 170 | 90 | 0.7 to 1.6 |
| memcached, to the writer's pair | 2,172, 2,235, 2,201 | 1.81 | 123 | 58 | 0.52 |

So keeping a call whole gives 1.6 times the rate, and keeping it at home doubles that. memcached gains as well, and stays ahead.

| 50 clients on each machine; put p50 and p99 in ms, twice | Named keys | The writer's pair | memcached, hashed |
|---|---|---|---|
| 300 puts a second | 162, 1,149; 178, 734 | 15, 83; 15, 195 | 44, 281; 68, 579 |
| 1,000 | | 37, 2,072; 35, 367 | 768, 5,302; 225, 1,200 |

At the lower rate an object cost Leasehold 880 to 1,010 µs either way, and memcached 370 to 440. Idle work is the suspect, but no profile was taken.

| Rollouts of about 2.4 MB, in batches of 4 | MB/s for each machine | CPU ms | Put p99, s |
|---|---|--:|---|
| Named keys | 21, 25, 23 | 20 | 5.3 to 7.3 |
| The writer's pair | 57, 56, 60 | 13 | 0.5 to 0.7 |
| memcached, hashed, which lost 2% to 6% of them | 47, 47, 51 | 7.6 | 1.0 to 2.5 |

The third run of named keys had reports from only 39 machines.

## 252 machines

With 4 writers and 6 readers on each, named keys relayed 169 a second for each machine, memcached 479, and the prototype 1,031 and 1,027. That is 0.35 and 2.2 of memcached.
Named keys failed 364 calls, and the prototype 4,197 and 0. When one of 16 racks was cut off at a light load, nothing outside it was wrong or lost, but reads fell from 36,000 a second to 1,000, and the slowest calls took 10 s.

## What was seen, and not traced

- With hashed keys the machines were 37% to 63% busy at the peak. Each batch waits for its slowest pair.
- One stalled node stayed in the map, and calls on every other machine spent their 10 s on it. That happened in three runs.
- Named keys sent a tenth more segments than memcached among 60, and a third more among 252. A lookup that is repeated at the other copy brings its value twice, which is one suspect.
- Only tails serve reads, so one slow tail holds its pair's whole load.
- A first try on 252 machines says nothing. Its 5,080 clients each opened with 256 misses, one VM was sick, and two etcds shared a machine, so nodes lost their leases.
- etcd took 60% to 77% of a core for 252 nodes, and the map changed 171 times in two minutes with no fault injected.
