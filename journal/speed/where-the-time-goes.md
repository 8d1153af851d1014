# Where the time of the main job goes

**By reference, 60 nodes sustain 100,000 objects a second, and the hardware's limit is about 376,000. Nodes and readers spend their time on small messages, and the slowest puts wait behind their own writer.**

This is 60 nodes with two copies on one quiet VM of 32 Zen 3 cores, which is not the full size: Kestrel has 60 machines, which have [a table of their own](placed-puts-on-sixty-machines.md). It was taken with the first `put_under`, where one node of a pair heads, and with counts that decide. Models made the runs.

```sh
bench/peers/compare.sh sustained --gib 30 --only leasehold,memcached --groups 1 --variants reads --duration 5s --turns 3 --breakdown
build/leasehold bench sockets --group 64 --refer-from 16KiB     # the limit; --group 1 for named keys
bench/profile.sh bench/peers/compare.sh cluster --gib 30 --only leasehold --keys reference --set rate=90000 --set readers=12 --print-only
```

## The table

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

## The profile, by reference at 87,000 a second

| Share of all CPU time, % | Own code and libraries | Kernel |
|---|--:|--:|
| Nodes' control threads | 18 | 30 |
| Readers | 9 | 29 |
| Writers | 2 | 3 |
| etcd, its clients and membership | 2 | 2 |

Sending by TCP takes 34%, of which 24 points are loopback's delivery and the waking of the receiver. Receiving takes 13%, and scheduling 7%. The largest single entry is the unlock that ends a reader's wake-up of a node, at 11%.
The kernel's copies take 8%, and checksums 6%. Our largest own function, `Shard::find`, takes 1%.

## What to attack, in order

The gains are estimates from the table, and none has been tried.

1. **Wake-ups for reads.** A read call asks each of many nodes for a key or two, and releases follow. Readers' kernel time is 48 µs beside memcached's 33. Whole gets, and releases that ride with the next request, might save 30 to 40 µs in all.
2. **The nodes' own code,** 64 µs beside 19. The profile is flat, so it takes a straight path for a batch of fresh names, and not tuning.
3. **Crossings on loaded hosts:** 3.1 to 4.1, where memcached placed alike has 2.5. Every node must head its own writes. Then trace the rest, for which repeated lookups are the suspect. This decides the figure on real machines.
4. **`reads=`** sustains 0.82 of plain puts. It costs 1.4 more messages, and 68 µs more in the nodes. Part of that is the benchmark's two calls for a batch, since a call has one `reads`.
5. **Both copies from the writer,** which shortens the 7 ms that the slowest puts spend in their call.
6. **Thin reads.** With 192 readers, one search each held 60,000 by reference, 16,000 named, and for memcached 63,000 hashed and 102,000 placed. A reader then costs about 165 µs. A search is only as good as its unluckiest trial.

## Beside `3f245ef8`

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

## Large rollouts by reference

On six nodes they first ran at 4.5, 5.9 and 3.9 GB/s, beside 7.2, 5.6 and 7.8 with named keys. A reader with a node of its own mirrored every large value into it. Since a placed value is mirrored only once it has had several readers, they run at 7.9, 8.2 and 7.5, beside 7.7, 7.8 and 7.6.
