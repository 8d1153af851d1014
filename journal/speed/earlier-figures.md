# Earlier figures

These stood in the manual, and most have not been measured again. They are of 0.2.0, but for the deltas, which are from before bases were stored in the background.

## On 60 machines

Each is a VM of 2 cores with a node of 512 MiB, its clients and the host agent that 0.2.0 had. Packets pass through a tunnel in user space, which takes about 70% of the CPU, so these figures compare
stores and say little about a real network. They are from `bench/machine.sh relay`, in the closed loop for 6 s, with 8 writers and 12 readers on each machine. **memcached wins both lines.**

| Relayed a second, for each node | Leasehold | memcached, written twice | Leasehold in clusters of 6 |
|---|--:|--:|--:|
| Independent keys | 898 (894 to 925) | 1,423 (1,415 to 1,436) | 1,320 (1,317 to 1,335) |
| The same, without the agent | 825 (821 to 828) | | |
| Groups of 64 | 1,395 (1,376 to 1,398) | 1,777 (1,760 to 1,790) | 1,454 (1,395 to 1,458) |

Leasehold lost no object. memcached lost up to 344 in a run, to eviction. [The gap](agent.md#on-60-machines) is in packets. A `--segment` in `/dev/shm` costs about 8%.

### Faults under load

These runs had 3,000 clients and nodes 98% full, with segments. They offered 774 puts a second for each node: 80% of the closed loop's 968 with those clients, and 76% of its 1,016 with 1,200.
`bench/machine.sh crash`, `stall` and `roll` make the faults. Waits include the time that a call queues behind its client's earlier ones. Each row is one run. No read was wrong or lost.

![The put and read p99 of each second](../../bench/results/faults.svg)

| Event | Put p99 of the worst second, s | Read p99 | Failed calls |
|---|--:|--:|--:|
| None, in each run's first 10 s | 1.2, 3.0 | 2.6, 3.0 | 0 |
| A node is killed | 2.2 | 2.7 | 0 |
| It returns after 15 s | 2.3 | 2.4 | 0 |
| A node runs 50 ms in each 500, and is left out in about 2 s | 2.6 | 1.9 | 0 |
| It returns after 15 s | 1.8 | 2.0 | 0 |
| All 60 restart in turn, in 383 s, with no pause | **42** | 4.9 | **2** |

**A rolling restart does not keep up at this load on these machines.** They are about 85% busy before it, and the slowest are saturated. It held 758 of the 774 puts a second, so some writers fell ever further behind,
and two calls ran out of their 10 s. Leave more of the peak free, or pause between nodes. [The journal](../cluster/rolling-restarts.md) has the other runs. `bench/plot_timeline.py` draws the plot from merged reports.

## Work queues

These are closed-loop rates through a [queue](../../docs/guides/queue.md), with `relay`'s sizes and leaks and two copies. Every keyed line reads each object once.
No item was wrong, failed or lost. **Where the network is the limit, the queue relays 2.6 times as much as keyed `relay`. On one machine it is level with memcached's best case.**

Links are the limit in `SECONDS_MEASURED=8 bench/hosts.sh 60 256MiB 200mbit bench/queue_hosts.sh`, which makes hosts out of network namespaces:

| Hosts | Keyed `relay`, a second | Queue, a second | Times that a byte crosses the network: keyed, queue |
|--:|--:|--:|---|
| 6 | 1,781 (1,774 to 1,830) | 3,830 (3,607 to 4,392) | 2.5, 1.02 |
| 60 | 15,113 (15,110 to 15,142) | 38,891 (38,867 to 38,982) | 3.1, 1.03 |

On [60 machines](#on-60-machines), with `bench/machine.sh queue` and the same clients:

| A second, for each node | One cluster of 60 | Clusters of 6 |
|---|--:|--:|
| Queue, by TCP | 3,739 (3,623 to 3,813) | 3,679 (3,651 to 3,775) |
| Queue, by shared memory to the host's node; one run | 3,980 | 4,187 |
| Keyed `relay`; one run | 875 | |
| memcached, told its keys, each batch on one server and read at once | 2,160 (2,119 to 2,172) | |

Processors are the limit in `bench/peers/compare.sh queue --gib 30`, on 60 servers of one machine. Its host kept back 3% to 5% of its CPU time.
Twice memcached's rate is [above the ceiling](../queues/queue-speed.md#the-roofline) there.

| | Thousands a second | CPU for each item, µs |
|---|--:|--:|
| Queue, by TCP | 187 (180 to 199) | 127 |
| Queue, by shared memory | 193 (186 to 225) | 108 |
| Valkey's lists, with a replica and `WAIT`, and no acknowledgement by the taker | 101 (92 to 105) | 136 |
| Leasehold, keyed `relay` | 107 (100 to 115) | 256 |
| memcached, keyed `relay` | 137 (126 to 157) | 168 |
| Leasehold, told its keys, each batch on one server and read at once | 226 (220 to 232) | 105 |
| memcached, in the same way, and deleting what is read | 205 (188 to 210) | 114 |

In one run of `bench/queue_waits.sh` on 60 nodes, an item reached a taker 2.3 ms after its put began, at p99, and 3,000 waiting takers added 1.3% of a core to each node's 1.9%.

`python bench/python/rollout_queue.py` puts, takes and frees TensorDicts, on two nodes of a very busy machine. TransferQueue has its built-in backend, and one copy.

| A step | TransferQueue, ms | Times as fast: by shared memory | By TCP |
|---|--:|--:|--:|
| 32 groups of 8 rollouts of up to 2,048 tokens | 829 | 10.5 (2.0 to 12.1) | 7.7 (2.2 to 8.7) |
| 32 groups of 32 rollouts of up to 8,192 tokens | 1,309 | 8.6 (4.8 to 10.3) | 6.4 (4.6 to 11.4) |
| 1 group of 1,024 such rollouts | 820 | 9.2 (7.7 to 10.5) | 7.2 (5.0 to 8.5) |
| 16 groups of 8 samples, with 4 dense fields of 1 MiB | 1,074 | 5.5 (5.4 to 7.7) | 2.8 (2.7 to 3.5) |

## Weights

These time a [model](../../docs/guides/weights.md) from the start of publishing to the slowest reader, through Python unless stated. A pass is the model's bytes over a link's rate,
and headers make 1.05 the least possible. No read was wrong.

| Hosts | Model | Each round, s | Passes |
|---|---|---|---|
| 16 namespaces at 500 Mbit/s, with 4 readers each | 256 MiB in 32 tensors | 5.13, 5.20, 5.13 | 1.19 to 1.21 |
| | In 2 tensors | 5.13, 5.12, 5.20 | 1.19 to 1.21 |
| | From C++ | 5.91, 5.38, 5.42 | 1.25 to 1.38 |
| | Readers begin after the commit; timed from it | 6.08, 6.22, 5.60 | 1.30 to 1.45 |
| 60 namespaces at 200 Mbit/s, with 1 reader each | 128 MiB in 32 tensors | 6.50, 6.47, 6.50 | 1.20 to 1.21 |
| | In 2 tensors | 6.51, 6.47, 6.44 | 1.20 to 1.21 |
| 60 VMs at 200 Mbit/s, with 2 readers each | 128 MiB in 32 tensors | 8.50, 8.21, 8.38, 8.54 | 1.53 to 1.59 |
| | In 2 tensors | 9.60, 8.57 | 1.60 to 1.79 |
| | Readers begin after the commit; timed from it | 10.5, 8.67, 11.2 | 1.62 to 2.08 |
| | 512 MiB | 35.7 | 1.66 |

The namespaces are from `bench/hosts.sh 16 512MiB 500mbit bench/weights_hosts.sh`, or `weights_native.sh` for C++, with an earlier build. For 60, it has `60 256MiB 200mbit` and `OPTIONS='--readers 1 --model-mib 128'`.
The VMs have 2 cores, and run `bench/python/weights_broadcast.py`. Their times vary from one set of VMs to the next.

**On the VMs, plain sockets in the same pattern take 1.45 to 1.52 passes.** That is `bench/python/plain_links.py mesh`, in which each host pulls pieces from hosts drawn at random. A fixed `chain` takes 1.15 to 1.17, but one slow host stops it.

When eight hosts publish and the rest want a quarter each, an earlier build took 1.18 to 1.21 times what the busiest link's bytes take on 16 namespaces, and 1.46 to 1.64 on 60 VMs.

**Faults.** One of 16 namespaces is struck by `FAULT=slow` or `FAULT=kill`, at `FAULT_AFTER` seconds. Each row is 14 runs on seven VMs of 8 cores, where a round with no fault takes 5.5 to 5.9 s, or 5.8 to 7.4 s if it is the first.

| The host | At, s | Slowest other reader, s | `publish`, s |
|---|--:|--:|--:|
| Falls to a tenth of the speed | 2 | 5.4 to 6.7 | 5.4 to 7.3 |
| | 4.7 | 5.7 to 7.3 | 5.4 to 6.5 |
| Is killed | 2 | 5.5 to 6.3 | 5.4 to 6.3 |
| | 4.7 | 5.8 to 8.2 | 6.7 to 8.1 |

`publish` waits for the failover to free the old set. Readers wait for it too if the dead host has a copy of the manifest.

**Gloo and Mooncake Store.** These are from an earlier build, on a busy machine. On the 16 namespaces, Gloo's `broadcast` to one rank each took 19.0 and 19.5 s, or 4.4 and 4.5 passes.
`bench/peers/weights.sh 16 500 256` runs both stores on one loopback, with one reader on each host, and limits only what a host sends. Leasehold, with two copies,
took 4.66 s (4.65 to 4.80). Mooncake took 9.36 s (9.31 to 10.5) with two copies, and 8.45 s (8.12 to 8.74) with one.

**A relay beside it.** A broadcast fills the links or the cores, so **a relay at half its peak does not keep a put p99 of 10 ms**. [The journal](../weights/broadcast-beside-relay.md) has what was tried.

| Nodes and model | Puts a second | Put p99 alone, ms | Beside the weights, ms |
|---|--:|--:|--:|
| One; 2 GiB to 4 readers, by `leasehold bench weights --rate` | 50,000 | 1.7 | 2.1, 2.0, 3.8 |
| | 200,000, half the peak | 11 | 373, 11, 28 |
| Three at 100 Gbit/s; 1 GiB to 2 readers, in 2.1 s | 19,000 to 24,000, half the peak | 22, 22, 20 | 75, 96, 83 |
| The same to 3 readers, from a publisher at 2 Gbit/s, in 4.8 s | 21,000 to 24,000, half the peak | 24, 32, 18 | 85, 70, 55 |
| | 8,000 to 13,000 singly, half their peak | 7.4, 3.4, 4.8 | 49, 161, 48 |
| | 6,000 singly | 4.1, 1.6, 2.4 | 22, 7.7, 9.6 |

The rows for one node are from an earlier build, on 16 cores of a busy machine. The three nodes and their clients share a VM of 8 cores, in `bench/weights_native.sh` with `RELAY=1`, `PUBLISHER_RATE` and `RELAY_OPTIONS='--single-share 1'`.
Over plain sockets, by `bench/plain_hosts.sh`, a put of 27 KB beside a mesh has a p99 of 1.4 to 2.0 ms on those links, and 120 to 180 ms on full links of 1 Gbit/s.

### Deltas

Seconds from the start of publishing to the slowest reader, with 2% of the bf16 elements of 300 tensors changed. All 16 namespaces shared **four Zen 5 cores of a busy machine**, which were the limit at 500 Mbit/s.
No read was wrong. 60 hosts have not been measured.

| Link and model | Release 0.3.0 | `deltas=8` | Busiest link, MB | NumPy and zstd, from the trainer's file server |
|---|---|---|---|---|
| 100 Mbit/s, 64 MiB | 6.56, 6.46, 6.55 | 0.19 (0.13 to 0.24) | 1.4 to 2.9, from 73 | 1.34, 1.33, 1.34 |
| 500 Mbit/s, 256 MiB | 9.7 to 12.9; 5.15 with more cores, above | 0.36 (0.31 to 0.65) | 5.0 to 6.7, from 337 or more | |

The trainer is held about as long. At every ninth step it also sends a new base, which took 6.7 and 4.9 s; that step's readers were no slower. The command is in `bench/python/weights_steps.py`.
With every element changed, an earlier build took 7.0 to 8.1 s on the first row with `deltas`, and 7.1 to 8.3 s without.

`bench/python/many_tensors.py` moves 18,432 tensors of 8 KiB through one local node. These are the ranges of four runs' medians, in ms, on the same cores. The first fetch, which plans, takes 1.8 to 2.8 s.

| Copy | Fetch | Publish | Fetch with nothing newer |
|---|---|---|---|
| 47 to 87 | 111 to 235, or 2.0 to 3.0 copies | 199 to 327 | 0.016 in a row of 30; 0.16 to 0.20 in a row of 3 |

## Failover

```sh
make && taskset -c 0-7 .venv/bin/python -m bench.faults --mib 1024    # or name the events
```

Each event strikes a cluster that runs `relay --reads true` by TCP at 80% of its peak, which makes 22,000 to 29,000 puts a second. Four nodes of 1 GiB, three etcd members and 40 clients share 8 cores.
Python threads time single calls beside it. Cells give the range of three runs, or two for the last two rows. The rows for a full etcd and for `get(wait=)` have two, on a busy machine, where `relay` fell short of its rate. The last column is `relay`'s put p99 in its worst second, queueing included.

| Event | Outcome | Put p99, s |
|---|---|--:|
| None | Slowest put 40–63 ms, slowest get 34–54 ms | 0.1–0.4 |
| A node, or the editor, is killed | Slowest put 0.76–0.89 s, get 35–77 ms | 1.1–1.8 |
| Either is silent for 3 s | Slowest put 1.64–1.76 s, get 58–94 ms. A read that is fetching from it takes about 1.1 s | 1.8–2.7 |
| A node is cut from its peers | Slowest put 1.23–1.30 s, get 36–49 ms | 1.7–2.0 |
| A node runs 50 ms in each 500 | Slowest put 0.47–0.51 s in the first 4 s, then 58–84 ms. Get p99 18–28 ms. Batches of gets keep their rate | 1.8–2.1 |
| Twice the peak is offered | No node is marked down | 7.3–7.4 |
| A batch meets a silent node, `timeout=1.5` | Only that node's keys fail | 1.7–1.9 |
| `if_absent` of a kept key, in a failover | Every call says "exists" | 0.9–1.1 |
| etcd's leader pauses, or all of etcd is down, for 4 s | Slowest put 50–73 ms, get 44–65 ms | 0.2–0.3 |
| etcd is down, and one node of 6 dies | On other partitions, slowest put 29–36 ms, get 20–27 ms | 5.2–5.3 |
| etcd fills up during a handover, three times for 3 s | Slowest put 1.29–1.32 s, get 59–65 ms | 1.9–4.0 |
| `get(wait=)` at rest | Wakes 34–39 ms late at p99, and 48 ms at most | 1.0–2.7 |
| `get(wait=)` during a drain and its undoing | Wakes 45–63 ms late at p99, and 81–87 ms at most | 2.1–6.0 |
| A clean restart at 85% kept | Sent 2,300–2,600 objects after missing about 11,000 puts, and whole 0.3–0.4 s after its return. 0–2 refusals | 0.4–0.6 |
| A crash with 15 million objects | Sent 2,100–2,400 objects, and whole 7.6–8.3 s after its return | 5.5–5.8 |
| One node of 6 is lost at 88% kept | Puts keep 83% to 93% of their rate, with 7–229 refusals. About 1,300 copies are reported missing, and a drain is refused | 2.2–3.7 |
| `scan` of 100 keys, beside 0.1, 1 and 10 million | Medians of 25–38, 28–30 and 15–31 ms. `remove_prefix` takes 34–38, 24–38 and 17–39 ms | 0.1–0.3 |
| A repair that cannot finish | 200 `remove_prefix` calls and 600,000 misses all succeed | 0.8–0.9 |
| Two nodes of 6 are replaced, with both copies of some keys | A partial `scan` takes 8–71 ms, `remove_prefix` 17–48 ms, and `weights.publish` 2.4–2.6 s. One publish of the two was refused for room | 1.0–2.9 |

No answer was wrong. Only in the last row did `relay` lose objects (about 900) or have calls fail (20 and 34). A refused put is sent again.

An idle node uses 2.5% of a core and makes 8 requests a second to etcd. For 60 nodes, that costs
the three etcd members 0.8 of a core in all, and 600 nodes have not been tried. With all nodes well, under 0.01% of lookups are made twice.

## One node

These are runs of 1 to 5 s, with one copy. Each command follows `leasehold bench`, with `--transport shm` or `tcp`. memcached's column is from another VM of the same type, so its `relay` counts as level.
`holders`, and `get` by shared memory, are from a third. [The journal](one-node.md#where-it-stands) sets them beside the last release.

| Command | Figure | Shared memory | TCP | memcached by TCP |
|---|---|--:|--:|--:|
| `relay --memory 16GiB --duration 2s` | Thousands relayed a second | 514 (512 to 528) | 352 (339 to 362) | 308 (285 to 326) |
| `hot --operations 700000` | Thousands of reads a second | 1,480 (1,439 to 1,556) | 553 (544 to 576) | 349 (315 to 355) |
| | Hit ratio; an exact LRU has 0.873 | 0.871 | 0.870 | 0.857 |
| `hot --operations 300000 --nodes 3`, two copies | Thousands of reads a second | | 166 (155 to 184) | |
| `get`, 4 KiB | p50, µs | 5.4 (5.3 to 5.5) | 21 (21 to 23) | 74 (74 to 84) |
| | p99, µs | 8.6 (8.3 to 9.4) | 44 (40 to 59) | 214 (202 to 222) |
| `get`, 32 KiB | p50, µs | 7.8 (7.5 to 8.6) | 34 (34 to 36) | 96 (95 to 101) |
| `get --clients 200`, 4 KiB | Thousands a second | 1,409 (1,350 to 1,640) | | |
| `large`, 1 MiB | GB/s | 41 (39 to 42) | 14 (13 to 15) | |
| `large`, 16 MiB | GB/s | 22 (22 to 24) | 12 (11 to 12) | |
| `holders` | Million grants and releases a second | 18.5 (18.3 to 19.4) | 10.4 (9.8 to 10.5) | |
| | The same, each on its own key | 7.3 (7.2 to 7.8) | 5.5 (5.4 to 5.8) | |
| `squeeze --holders 1000` | p99, ms | 0.26 (0.26 to 0.30) | 0.51 (0.46 to 0.57) | |
| The same, `--rate 200000 --writers 32 --readers 22 --memory 8GiB` | p99, ms | | 4.0 (3.4 to 4.3) | |

- `relay` has 14 writers and 18 readers by shared memory, 16 and 26 by TCP, and 20 and 24 for memcached.
- `hot` is Zipf 1.1 over a million keys, with a moving hot set and 5% overwrites. By TCP a read costs 44 µs of CPU on one node and 96 on three, polling included.
- `get` has eight clients with one get in flight each.
- In `hot` and `get`, Leasehold polls and memcached sleeps, so the lead shrinks or vanishes where no core is free. A thread with over eight connections, or a client of over eight nodes, polls for only 50 µs.
- `large` has four clients. `memcpy` ran at 45 GB/s for 1 MiB, and 22 for 16 MiB.
- `holders` is one key with 1,000 holders. `squeeze` runs from the last `release()` to an accepted put that needs it, and by TCP has 200 to 300 rounds a run. Beside `relay`, its tail is threads waiting for a core.

**Python.** `python bench/python/single_calls.py` has one call in flight. Gets and puts of 4 and 32 KiB ran at 99 to 287 thousand a second by shared memory, and 22 to 59 thousand by TCP.
The best of pylibmc, pymemcache and valkey-py, on Unix sockets, gave 8 to 12 thousand. That lead also needs a free core. In `bench/python/batches.py`, batches of 64 ran at a median of 97% of the
C++ client's rate. Those runs lasted 50 ms, and the lowest of 36 was 35%.

These are single runs on a busy machine:

| Command | Result |
|---|---|
| `sweep --transport tcp` | Readers touch every object of a 4 GiB node within each TTL. With release, it took 49,400 of 50,000 puts a second, at a p99 of 4.9 ms. With expiry alone it took none |
| `drift` | While sizes went from 4 KiB to 64 MiB and back, 98% or more of memory was in use, and one byte was evicted for each byte put |
| `census --connections 3000` | Each of 15 million objects had 103 B of metadata beyond its key. A get's p99 was 9.8 µs, against 7.0 among 150,000. A restart after SIGKILL took 1.4 s |

In `census`, 10,000 idle clients cost the node 2.9 KB each (2.8 to 3.2) and 3% of a core, apart from the kernel's sockets and up to five pages of each client's rings.

A node must hold about half a second of puts, plus one TTL of leaked leases. That is 2.6 GB at 100,000 puts a second, so a smaller node limits the rate.
With expiry alone, the limit is the node's size over the TTL. Nothing here measures nodes of hundreds of GiB, or a real network card.

## Tables that the manual no longer has

These are from the making of 0.4.0.

### Failover on four nodes

```sh
make && taskset -c 0-7 .venv/bin/python -m bench.faults --mib 1024 none kill silence cut-from-peers kill-etcd
```

Each event strikes a cluster that runs `relay --reads true` by TCP at 80% of its peak, which is about 21,000 puts a second. Four nodes of 1 GiB, three etcd members and 40 clients share 8 cores.
Python threads time single calls beside it. The last columns are of `relay`'s worst second, queueing included. Cells give two runs, in which nothing was wrong, failed or lost. A third gave no report.

| Event | Slowest put, ms | Slowest get, ms | Put p99, s | Read p99, s |
|---|--:|--:|--:|--:|
| None | 30, 23 | 30, 18 | 0.11, 0.11 | 0.08, 0.07 |
| A node is killed | 83, 72 | 29, 19 | 0.22, 0.16 | 1.6, 1.5 |
| Its process is paused for 3 s | 1,716, 1,716 | 50, 50 | 2.0, 1.7 | 3.4, 3.6 |
| It is cut from its peers | 1,279, 1,287 | 22, 18 | 1.3, 1.3 | 1.9, 1.9 |
| All of etcd is down for 4 s | 23, 27 | 16, 20 | 0.04, 0.05 | 0.05, 0.06 |

### Weights through one node

`bench/python/many_tensors.py` goes through one local node. Each row is the median step of one run, on three cores of a busy machine.

| Model | Publish, s | Fetch, s | A plain copy, s | The first publish and fetch, s |
|---|--:|--:|--:|--:|
| 16.2 GB (`--tensors 300 --elements 27000000 --memory 32GiB`) | 1.39 | 0.78 | 0.51 | 1.6, 1.1 |
| The same with 2% changed (`--every 50 --deltas 8`) | 0.92 | 0.59 | 0.61 | 9.8, 1.0 |
| 18,432 tensors of 8 KiB | 0.26 | 0.17 | 0.06 | 1.0, 2.3 |

### 256 nodes

`.venv/bin/python -m bench.scale` runs 256 small nodes on one machine, with no load.

| Step | Seconds |
|---|--:|
| Form | 2.6 (2.3 to 3.5) |
| `leasehold stop` | 1.1 (1.0 to 1.3) |
| Start again | 5.3 (4.0 to 5.6) |
| Serve 12,800 clients, of which 1,024 start at a time. None fails | 15.9 (13.5 to 24.7) |

### Slow hosts in namespaces

The same series runs on one machine, with hosts made of network namespaces, of which a few may have half the CPU or half the link:

```sh
bench/bundle.sh
CORE_SHARE=2 SLOW_CORES='8 23 38 53' bench/hosts.sh 60 none 10gbit bench/series_hosts.sh
CORE_SHARE=2 SLOW_LINKS='8 23 38 53' MIB=192 FILL=60 bench/hosts.sh 60 none 200mbit bench/series_hosts.sh
```

[In two runs of each](reading-on-other-hosts.md), four such hosts cost the others about a fifth of their rate with named keys, and nothing by reference.

`FAULT=pause bench/hosts.sh 6 256MiB 10gbit bench/placed_hosts.sh` gives each host's slowest placed put while a node fails.
