# Letting the system name and place a value

## The problem

A key places its value, so a batch of 64 meets 27 of 60 nodes, and waits for the slowest. On one machine `relay` sustained 0.7 of memcached's rate. On 60 separate machines it
reached 0.44, and on 252 it reached 0.35, with the machines only 37% to 63% busy. Three rounds of tuning had not changed that. But the RL frameworks that we read hand a rollout's key
to its reader, so no one needs to choose it.

## Trials with a prototype

A model changed the benchmark to choose tags itself, against unchanged nodes. Three idle VMs of 32 Zen 3 cores ran 60 nodes of 512 MiB. Rates are thousands of objects a second, held to a put p99 of 10 ms.

| Placement | Runs | Over memcached | CPU µs an object |
|---|---|--:|--:|
| memcached, hashed | 91, 78, 81, 99 | 1 | 189 |
| memcached, a call to one pair | 126, 104, 123, 118 | 1.4 | 149 |
| Hashed keys | 71, 34, 65, 60 | 0.7 | 337 |
| A call to one random pair | 86, 81, 84, 91 | 1.0 | 232 |
| The same in stripes of 1 MiB | 98, 93, 103 | 1.1 | 231 |
| The writer's own pair | 101, 86, 91, 92 | 1.1 | 230 |
| The same, with both nodes heading | 111, 98 | 1.2 | 227 |
| The writer sends both copies (a bound: no versions, repair or counts) | 124, 134, 133 | 1.5 | 187 |
| Named keys, through an index of placed ones | 45, 41, 46 | 0.5 | 351 to 413 |

On 60 separate machines in a closed loop, the writer's own pair gave 1.4 times hashed memcached, a random pair 0.7, and memcached placed alike 1.8. On six hosts made of namespaces a byte crossed
3.1 links with a random pair, 2.7 with the own pair, and 2.1 when both nodes headed. So the default is the own host, and there is no index.

Wrong guesses about what limited it: uneven nodes (pairs in turn gave 83), shared memory (11.6 ms by TCP against 10.6), and halted cores. Stripes of 512 and 256 KiB gained nothing over 1 MiB.

## The design

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| What is chosen | A chain, and then one of its partitions | A head, as queues did | Room, silence and nearness belong to all of a chain's nodes. Reports of room will be one more field of its rank, and one copy a shorter chain |
| When chains are worked out | Once for each map, at the first write that needs them | A walk over 4,096 partitions for each put | A calm put looks at its host's chains only |
| The name | A counter of 128 bits from a random start | Random bits for each value | One atomic addition for a batch. A fork makes a new client core, and so a new start |
| Where the tag goes | Last | Before the name | A key that ends in `}` cannot have the form of a queue's item, part or mark, whatever its prefix. And the name's first character is a digit, where a reader's guess of a key's kind stops |
| `near=` names no node | It is ignored | `InvalidArgument` | A trainer's host may have no node, or lose it in the middle of a job. The cost is that a misspelt host goes unnoticed |
| When a put is `Full` | Every chain has refused it, or a smaller value | Six chains, as for queues | Otherwise the last free pair of 30 is missed four times in five. From the third attempt, each value of a batch tries a chain of its own |
| A job's limit | A refusal like any other | Ending the search, as first designed | Each node enforces its own share, so one host would get 1/30 of the limit |
| An attempt in doubt | Fenced off and removed by a task of the client | A standby, as for queues, or a required `ttl` | No one knows its name, so nothing has to wait for it |
| When a silent chain is used again | Once that remove is acknowledged, or after 4 s | A background ping | The remove passes through every copy, which a ping does not |

Queues draw their partitions from the same chooser. Weights keep their spare keys, since readers must be able to guess them, but share the list of chains to avoid. Loads take each head's partitions from the same chains.

## Going round a silent node

The prototype passed a paused node in 24 to 29 ms, and left 260 and 64 objects behind in two of five faults. The first real version had two flaws, which the simulator's timed check showed:

- **40 ms, not 20.** A call sleeps for 20 ms at least, so a limit of 20.4 ms ended at the second wake-up. An attempt now wakes when its patience ends.
- **80 to 108 ms where the paused node is in several chains.** An attempt that ran out counted as a slow put, so every later attempt of the process waited four times as long. Now only answered puts are learnt from. Patience grows within one put, from its third attempt.

Six nodes on four cores of a busy machine, with batches of 8 from Python, and one node paused for 3 s. The runs alternated.

| | Slowest put, ms | Objects left that no one was given |
|---|---|---|
| Hashed keys | 1,675, 1,673, 1,646 | |
| `put_many_under` | 24, 27, 42 | 0, 0, 0 |

We feared that a burst after a calm spell would time out as a whole, and be sent again and again. In six bursts of 200 to 20,000 asyncio puts at once, five stored nothing twice. The sixth stored 8% of its values twice, and removed the extra ones.

## Loaded chains were taken for silent ones

On 60 hosts made of namespaces, a byte crossed 3.2 to 4.1 links where 3.0 is the least. We guessed that 20 ms was too short for a loaded cluster in general, and logged every attempt.

| Rig | Attempts | Median and 99th percentile, ms | Given up | Crossings |
|---|--:|---|--:|--:|
| 6 hosts, links of 200 Mbit/s | 578 | 179; 2,066 | 5 | 2.8 |
| 12 hosts on four cores, fast links | 3,812 | 67; 641 | 0 | 3.4 |
| Rollouts of 4 MiB on six nodes | 341 | 25; 142 | 0 | |

The guess was only partly right. Patience had followed the load to about 1 s, and all five were among a process's first three puts, when it allowed about 250 ms. Among 60 hosts a writer makes only a few puts in a run, so
those are a large share. A new client now allows 1 s, as TCP does. The cost is that its first puts take that long to pass a paused node. The 3.4 crossings of the second rig have another cause, since nothing was sent twice.

## Large rollouts were slower than under named keys

Six nodes on 32 quiet cores relayed 4.5, 5.9 and 3.9 GB/s by reference, against 7.2, 5.6 and 7.8. No attempt was sent twice. These runs had four cores of a busy machine, so trust the last two columns more than the rate.

| | GB/s | Context switches for a rollout | CPU ms |
|---|---|---|---|
| Named keys, all by TCP | 2.0, 1.5, 1.9 | 40, 47, 40 | 8.3, 9.8, 8.9 |
| By reference | 1.2, 0.9, 1.2 | 116, 132, 92 | 10.6, 13.5, 11.7 |
| The same with rings of 4 MiB (a wrong guess; in another series) | 0.8, 0.9, 1.0 | 120, 107, 92 | 14.3, 12.2, 10.5 |
| The same with no mirrors | 1.8, 2.0, 1.8 | 51, 51, 50 | 8.1, 8.0, 7.8 |

The cause was the reader. With a node on its host, it copied every remote rollout into that node as a mirror, for readers that never came. A placed value is now mirrored only once its node calls it hot.
Named keys are mirrored from their first reader as before, since all hosts want a set of weights at the same moment.
One run of that gave 2.9 GB/s against 1.5 for named keys. But its writers then outran its readers on these small nodes, and 1,258 reads were lost to eviction, against 17, so that rate overstates the gain.

## What a model tester found

| Find | Cause | Now |
|---|---|---|
| 64 MiB from a new client failed beside a paused node | Patience grew with the size before a byte was sent, up to the whole timeout | It grows once the value has left, and a long attempt follows the map |
| Room that came after 8 s of a wait was used at 15 s | The put waited in one place for ever longer turns | It asks other chains meanwhile. A cap on the turns would have let puts that stay in line starve it |
| A scan of one host's 150,000 keys took 14.5 s, against 1.1 s | Each page fetched 256 occupied partitions | It fetches as many as the last ones' density calls for |
| Ctrl-C in a short call, a daemon thread at exit, or `close()` in a handler left kept values | The keys were given up before signals were checked, and only the client's destructor waited | Signals are checked first, and every end of a process waits |

## What a call costs

Each figure is the time of `put_under` over that of `put`, for one client on full nodes, as the median of five alternating runs. The machine was busy, so 10% means little. All nodes were on the client's host.

| Values | C++, 1 node; 6 nodes | Python | asyncio | Command line |
|---|---|---|---|---|
| 100 B | 1.03; 1.01 | 1.09; 1.02 | 1.05; 1.05 | 0.93; 0.94 |
| 16 MiB (64 MiB for the command) | 0.91; 0.96 | 0.97; 0.89 | 0.96; 0.95 | 0.91; 1.00 |
| 64 of 27 KB | 1.02; 1.26 | 0.97; 1.07 | 0.90; 0.96 | |
| 1,024 of 100 B | 1.04; **1.41** | 0.94; **1.31** | | |

The worst gap was a batch of tiny values, which is under one stripe, so one pair did the work that hashing gives to three. A value now counts as 16 KiB more than its size. Two runs each, in C++ on six nodes with less noise:

| Added for a value | Values in a row in one partition | 1,024 of 100 B | 64 of 27 KB |
|---|---|---|---|
| 0 | 16 | 2.03, 2.14 | 1.20, 1.26 |
| 4 KiB | 16 | 1.19, 1.47 | 1.34, 1.28 |
| **16 KiB** | **16** | 1.06, 1.11 | 1.12, 1.06 |
| 4 KiB | 1 | 1.32, 1.47 | 1.12, 1.37 |
| 4 KiB | All of a stripe | 1.21, 1.23 | 1.20, 1.25 |

The length of a run in one partition made no difference that the noise let us see. 16 keeps a shard from taking all of a stripe. This changes nothing for a host with one node, whose values all go to its pair. Its effect on the rate of a saturated cluster was not measured.

## Since then

A chain evicts before it refuses, so one host's plain values had only its pair's memory. [Spilling](spilling.md) ended that, and replaced the patience above by evidence.
