# Where the time of the main job goes

**By reference, 60 nodes sustain 101,000 objects a second, and the hardware's limit is about 376,000. That is 1.08 times hashed memcached, so the goal of 1.5 was missed. Small messages for reads take about half of the CPU, and the slowest puts wait behind their own writer.**

[The final figures](final-figures.md) are later. This is 60 nodes with two copies on quiet VMs of 32 Zen 3 cores. A model made the runs, at `964733d3` and the hour before it. [The first table](#before-every-node-headed) has the commands and the limit.

## With every node a head

Three searches each, in turn. Costs are medians, in µs for an object. Nothing was wrong, failed or lost. One of six clusters by reference edited its map twice during a search, for a reason that was not recorded, and had no demoted node afterwards.

| | Named | By reference | With 4 MiB rings | The same, `reads=` | memcached, hashed | memcached, placed |
|---|--:|--:|--:|--:|--:|--:|
| Thousands a second, each run | 58, 73, 75 | 98, 101, 107 | 101, 111, 111 | 63, 78, 78 | 94, 101, 86 | 135, 135, 137 |
| The closed loop | 104, 102, 103 | 138, 144, 143 | 155, 148, 149 | 109, 112, 110 | 135, 150, 149 | 164, 173, 162 |
| CPU µs | 332 | 226 | 218 | 314 | 179 | 149 |
| Writers': own code; kernel | 7; 23 | 8; 4 | 8; 4 | 7; 4 | 2; 37 | 2; 24 |
| Readers' | 22; 62 | 21; 53 | 21; 47 | 30; 56 | 8; 34 | 9; 33 |
| Servers' | 91; 128 | 67; 73 | 68; 71 | 95; 126 | 26; 73 | 20; 62 |
| Messages; context switches | 6.9; 3.3 | 3.7; 2.0 | 3.4; 1.7 | 6.1; 3.0 | 5.3; 1.7 | 3.9; 0.9 |

`8edbc661`, in which one node of a pair heads, sustained 82 and 105 thousand by reference on another VM, in turn with 81 and 101 for an early build of this one. So no gain is shown on one machine.

**What holds the put p99.** A batch takes 2.1 ms on an idle cluster and 3.5 at the limit, where memcached placed alike takes 1.6 and 2.8. The slowest 1% have 2.9 MB in place of 1.7. They wait 4 ms for their writer's last call, and take 7.4 ms in their own.
The twelve readers are 93% occupied there, and fall behind from about 110,000 a second. So a shorter put alone would gain a tenth at most. With `reads=` the readers fall behind first, at a put p99 of 7 ms.

**The profile** at 100,000 a second, in shares of all CPU time: control threads take 30% in the kernel and 23% outside it, readers 22% and 10%, and writers 5% in all. Small sends take about 30%, the nodes' waiting 7%, and receiving 9%. Sending down the chain takes 4%, and checksums 7%.

## Each switch, alone

By reference at a fixed rate, for 3 s a run. The switches were environment variables, in the commit "Try switches on reads, rings and heads". Each table is from one VM.

| At 100,000 a second | CPU µs | Read p50, ms |
|---|---|---|
| [Releases ride](releases-ride-for-a-millisecond.md) for 1 ms; 2 ms; 4 ms | 236, 238; 229, 237; 223, 233 | 2.2, 2.7; 2.3, 2.4; 1.8, 1.9 |
| They leave at once | 235, 240 | 3.8, 3.3 |
| Gets, which need no release | 207 | 2.0 |
| Values of up to 4 MiB come with their grants | 239, 246 | 2.6, 2.6 |
| All readers favour the same node of a pair | 222, 230 | 2.2, 2.3 |
| Before and after [the put path's changes](the-put-path.md) | 236, 235, 236, 236; 235, 229, 236, 234 | 2.6; 2.5 |

| At 110,000 a second | CPU µs | Put p99, ms |
|---|---|---|
| None | 225, 222, 218, 223 | 10.0, 9.8, 10.6, 11.1 |
| No polling in nodes; in clients | 223, 225; 223 | 9.8, 10.2; 10.1 |
| A node reads 128 KiB in a turn; 512 KiB | 230, 226; 226, 222 | 10.0, 10.2; 10.3, 10.9 |
| No sends by reference; from 32 KiB | 229, 233; 217, 219 | 12.6, 13.1; 10.0, 10.2 |
| A request ring of 512 KiB; **4 MiB** | 223, 229; 221, 221 | 11.7, 11.7; **9.2, 9.6** |
| One node of a pair heads nearly all | 221, 223 | 13.3, 11.8 |
| Each node pinned to a core | 189, 192 | 10.7, 11.4 |

On a third VM, six runs each gave a put p99 of 10.0 to 11.0 ms with the ring of 1 MiB, 9.4 to 10.9 with 2 MiB, and 8.8 to 10.3 with 4 MiB. Waking the writer when an eighth of the ring is free gave 9.4 to 11.5.
**The larger ring is the one gain found,** of 3% to 10% in the searches. It is not in the product yet: it changes the protocol's layout, takes 3 MiB more for each busy client, and cost a lone node 5% in one pair of runs.
Pinning is no setting for real hosts, which have one node each. It suggests that a seventh of the cost here comes from threads that move between cores.

## Named keys fell

Their closed loop gave 104, 102 and 103 thousand, beside 113, 113 and 120 for `3f245ef8`. The lowest rates that missed 10 ms were 59, 77 and 77 thousand, beside 80, 88 and 80. The script did not print the rates that the older build held.

| Closed loop | First VM | Later on it | Second VM | Messages |
|---|---|---|---|--:|
| An even share of heads | 102, 101 | 97, 96 | 97, 95 | 6.2 to 6.4 |
| One node heads an eighth | 99, 100 | 95, 96 | | 5.9 |
| One node heads nearly all | 100, 103 | 104, 105 | 104 | 5.4 to 5.7 |
| `8edbc661` | 111, 108 | | 104, 101 | 5.5 |

So [every node heading](../cluster/every-node-heads.md) explains the messages, and all of the fall in two series of three. The readers' choice of copies, riding releases and carried values were each switched off, and explain none.
The even share stays. It takes 2 ms off a placed put's p99, and on twelve separate machines named keys rose, from 694 and 530 a second to 875 and 685.

## Other shapes

These are of `dd1b015c`, in turn on one VM. Leasehold had no wrong, failed or lost read.

| | Leasehold | memcached |
|---|---|---|
| 192 readers, sustained, thousands a second | 60, 68 by reference | 58, 66 hashed |
| Large rollouts, GB/s | 8.3, 8.4 named; 8.4, 8.3, 7.6 by reference | 4.5, 5.1, 4.5 hashed; 5.1, 4.6 placed. It lost 8 reads |
| One pair, thousands a second | 16, 20, 20 | 30, 34, 30. One run lost 759 reads |
| An idle node among 60, ms a second; with its share of etcd | 18; 25, where `8edbc661` took 16; 23 | |

The pair had a core for each server, 1,500 writing and 1,500 reading processes, puts of 1 or 3 keys, and reads within 100 ms. Its servers spent 106 to 130 µs on an object, and memcached's 63 to 71.

## Wrong guesses

- "A placed batch passes the writer, the head and the tail one after the other." It is already passed on in pieces of 256 KiB, and other sizes gain nothing.
- "An uneven share of heads will recover half of the fall." It saved a twentieth of the messages, and no time.

## Before every node headed

This is 60 nodes with two copies on one quiet VM of 32 Zen 3 cores, which is not the full size: Kestrel has 60 machines, which have [a table of their own](placed-puts-on-sixty-machines.md). It was taken with the first `put_under`, where one node of a pair heads, and with counts that decide. Models made the runs.

```sh
bench/peers/compare.sh sustained --gib 30 --only leasehold,memcached --groups 1 --variants reads --duration 5s --turns 3 --breakdown
build/leasehold bench sockets --group 64 --refer-from 16KiB     # the limit; --group 1 for named keys
bench/profile.sh bench/peers/compare.sh cluster --gib 30 --only leasehold --keys reference --set rate=90000 --set readers=12
```

### The table

Each column is the median of three searches for the highest rate with a put p99 of 10 ms. Times in µs are for one object, from the kernel's counts for each process.

| | Named | By reference | The same, `reads=` | memcached, hashed | memcached, placed |
|---|--:|--:|--:|--:|--:|
| Thousands a second, each run | 57, 74, 84 | 100, 92, 106 | 80, 83, 83 | 100, 98, 93 | 139, 134, 137 |
| The closed loop | 87, 110, 105 | 135, 145, 144 | 105, 115, 116 | 134, 140, 147 | 157, 169, 167 |
| The limit | 256 | 376 | 376 | 256 | 376 |
| Time for a million objects, s; at the limit | 13.4; 3.9 | 10.0; 2.7 | 12.1; 2.7 | 10.2; 3.9 | 7.3; 2.7 |
| CPU µs; at the limit | 316; 104 | 222; 73 | 295; 73 | 178; 104 | 148; 73 |
| Put p50; p99, ms | 3.2; 7.8 | 3.4; 9.3 | 3.9; 9.5 | 3.7; 9.0 | 2.8; 9.4 |
| Read p50; p99, ms | 1.8; 7.1 | 3.4; 12 | 6.0; 28 | 1.3; 6.3 | 2.1; 11 |
| Cores, %: programs; kernel; idle | 25; 41; 34 | 26; 37; 37 | 29; 41; 29 | 9; 36; 55 | 11; 44; 45 |
| Writers' µs: own code; kernel; waiting for a core | 7; 20; 15 | 7; 7; 12 | 8; 8; 12 | 2; 37; 14 | 2; 23; 21 |
| Readers' | 23; 60; 18 | 20; 48; 7 | 26; 47; 14 | 8; 34; 13 | 9; 33; 6 |
| Servers' | 89; 117; 172 | 64; 74; 90 | 90; 116; 130 | 26; 71; 87 | 19; 61; 47 |
| A reader's time, %: running; waiting for a core; for the store; idle | 48; 11; 28; 13 | 53; 5; 35; 7 | 46; 9; 41; 3 | 31; 10; 35; 24 | 44; 6; 36; 13 |
| The mean put: ms queued; ms in the call; its MB | 0.3; 3.2; 1.7 | 0.4; 3.4; 1.7 | 0.3; 3.8; 1.7 | 0.3; 3.7; 1.7 | 0.4; 2.8; 1.7 |
| The slowest 1% of puts | 3.0; 7.2; 2.1 | 4.0; 7.0; 2.8 | 4.1; 6.7; 2.7 | 3.9; 6.6; 2.5 | 4.1; 7.0; 2.4 |
| Messages; context switches | 6.3; 3.0 | 4.0; 1.7 | 5.4; 2.6 | 5.3; 1.7 | 3.8; 0.9 |

Nothing uses a disk. Waiting for the store is what is left of a client's time after the other three, so it is a little low.

**How the limit was counted.** `bench sockets` moves the same bytes between as many processes with no store, in a closed loop: two copies written, and one and a half read. With hashed keys it gave 253, 258 and 256 thousand a second, and with whole batches 376, 357 and 385.
The second figure is generous, since its reads are whole batches too. It also has no limit on waits, and no store here held 10 ms with more than three quarters of the cores busy.

**Why the last were last.** No machine is slower here, and there was no fault. The slowest 1% of puts have half as many bytes again as the mean. They take twice as long in the call, and before it they wait 4 ms for their writer's previous call or for a core. memcached's are the same.
By reference, the twelve readers are also 93% occupied, and in one search they fell behind from about 115,000 a second.

**Host by host.** Among [60 hosts in namespaces](reading-on-other-hosts.md) that cores limit, half of the hosts, 90% and the last put at least 829, 723 and 658 named objects a second. By reference they put 1,295, 1,103 and 1,007. So the tail is short, unless a host is slow.

### The profile, by reference at 87,000 a second

| Share of all CPU time, % | Own code and libraries | Kernel |
|---|--:|--:|
| Nodes' control threads | 18 | 30 |
| Readers | 9 | 29 |
| Writers | 2 | 3 |
| etcd, its clients and membership | 2 | 2 |

Sending by TCP takes 34%, of which 24 points are loopback's delivery and the waking of the receiver. Receiving takes 13%, and scheduling 7%. The largest single entry is the unlock that ends a reader's wake-up of a node, at 11%.
The kernel's copies take 8%, and checksums 6%. Our largest own function, `Shard::find`, takes 1%.

### What to attack, in order

The gains are estimates from the table, and none has been tried.

1. **Wake-ups for reads.** A read call asks each of many nodes for a key or two, and releases follow. Readers' kernel time is 48 µs beside memcached's 33. Whole gets, and releases that ride with the next request, might save 30 to 40 µs in all.
2. **The nodes' own code,** 64 µs beside 19. The profile is flat, so it takes a straight path for a batch of fresh names, and not tuning.
3. **Crossings on loaded hosts:** 3.1 to 4.1, where memcached placed alike has 2.5. Every node must head its own writes. Then trace the rest, for which repeated lookups are the suspect. This decides the figure on real machines.
4. **`reads=`** sustains 0.82 of plain puts. It costs 1.4 more messages, and 68 µs more in the nodes. Part of that is the benchmark's two calls for a batch, since a call has one `reads`.
5. **Both copies from the writer,** which shortens the 7 ms that the slowest puts spend in their call.
6. **Thin reads.** With 192 readers, one search each held 60,000 by reference, 16,000 named, and for memcached 63,000 hashed and 102,000 placed. A reader then costs about 165 µs. A search is only as good as its unluckiest trial.

### Beside `3f245ef8`

In the same turns, `3f245ef8` sustained 74, 80 and 86 thousand named keys a second, and its closed loop gave 108, 114 and 114. So named keys were slower than it in all six pairs of runs, by 8% at the median, with 5% to 6% more CPU time.
The newer build always ran first in a turn, and its benchmark counts more. With `reads=`, `3f245ef8` sustained 78, 75 and 75 beside 78, 81 and 77, and its closed loop gave 86, 92 and 94 beside 83, 94 and 96. Nothing was wrong, failed or lost.

**The fall did not repeat.** Eight more closed loops of each build ran on another VM, in rotating order. The middle row tells the benchmark's own cost from the product's.

| Named keys | Thousands a second | Mean | Nodes' µs | Clients' µs |
|---|---|--:|--:|--:|
| `3f245ef8` | 119, 111, 107, 108, 112, 109, 109, 106 | 110.0 | 159 | 98 |
| The same, with the new benchmark | 116, 111, 110, 107, 112, 114, 108, 110 | 111.2 | 158 | 97 |
| The newer build | 112, 111, 107, 108, 109, 108, 109, 111 | 109.3 | 160 | 98 |

So any loss is under 2%. In two profiles of each of the last two rows, at 80,000 a second, no function's share differed by more than 0.3 points, and the nodes' own code took 16.3% and 16.2%.
The sustained search was not repeated. A build with `LEASEHOLD_UNITS=OFF` was meant to run too, but did not finish, and its log was not kept.

### Large rollouts by reference

On six nodes they first ran at 4.5, 5.9 and 3.9 GB/s, beside 7.2, 5.6 and 7.8 with named keys. A reader with a node of its own mirrored every large value into it. Since a placed value is mirrored only once it has had several readers, they run at 7.9, 8.2 and 7.5, beside 7.7, 7.8 and 7.6.

## Later, with deposits and the larger ring

This table is of `bbb14cb7`, in turn with `3f245ef8` and memcached on one VM, with trials of 2 s. A model made the runs. The host kept back CPU time during our first turn by reference.

| Thousands a second | Leasehold | Beside | Ratio of medians | Goal |
|---|---|---|--:|--:|
| By reference, and hashed memcached | 77, 115, 119 | 94, 100, 96 | 1.19 | 1.5 |
| The same with 192 readers | 16, 77, 74 | 70, 75, 71 | 1.03 | 1.2 |
| `reads=`, and plain puts | 44, 79, 78 | 77, 115, 119 | 0.68 | 0.9 |
| One copy, and memcached with one | 65, 131, 123 | 190, 179, 190 | 0.64 | |
| Named keys, and hashed memcached | 64, 61, 60 | 94, 100, 96 | 0.64 | 0.9 |
| Named keys, and `3f245ef8` | 64, 61, 60 | 72, 78, 67 | 0.85 | 1 |
| Their closed loops | 100, 96, 102 | 108, 107, 104 | 0.93 | 1 |
| One pair and memcached, at `cc06cdaf` on another VM | 23, 23, 23 | 32, 32, 32 | 0.70 | 1 |

**Every goal was missed, and named keys are still slower than in the release.** On that other VM their closed loop gave 81, 97 and 105, beside 97, 110 and 113, with 6.4 messages for an object against 5.5. [The profile](releases-by-udp.md#what-is-left-between-us-and-memcached) shows what is left.
