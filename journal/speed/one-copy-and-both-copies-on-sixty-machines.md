# One copy, and both copies from the writer, on 60 machines

## The question

On one machine, a writer that sends both copies has a lower put p99 than the chain. On six hosts with slow links an earlier form of it was up to 10% slower.
Only separate machines have real links and round trips. So: which of the two relays more at the user's size, and what does `copies=1` give there, beside memcached with one copy?

## The runs

**By reference, a machine relayed 2.6, 2.1 and 1.8 times what hashed memcached did, and 0.83 of memcached placed alike. The writer's two copies and the chain were level, so the first is kept for its gain on one machine.**

A model ran this on 60 VMs of 2 cores, whose processors differ and whose packets pass through a tunnel in user space. The two builds are "Let the writer of a fresh name send the second copy's bytes itself" and its parent, before a last rebase.

```sh
MIB=768 FORM=25 FILL=60 SLOT=47 LEAD=30 OPTIONS="--writers=8 --readers=12" bench/series.sh START 3 leasehold,reference chain,reference \
  memcached memcached,reference leasehold,reference,reads leasehold
```

| Closed loops of 8 s | Relayed a second for each machine | Put p99, ms | Bytes on all interfaces, for each byte put | CPU µs |
|---|--:|--:|--:|--:|
| Both copies from the writer | 1,920, 2,027, 1,872 | 898, 654, 784 | 7.9 | 225 |
| The chain | 1,870, 1,959, 1,967 | 742, 600, 604 | 7.6 | 213 |
| Both copies from the writer, with `reads=` | 1,612, 1,719, 1,681 | 742, 455, 531 | 7.9 | 266 |
| Named keys | 493, 438, 556 | 2,517, 3,272, 3,725 | 11 | 588 |
| memcached, hashed | 739, 985, 1,023 | 2,122, 1,460, 1,569 | 11 | 205 |
| memcached, placed alike | 2,221, 2,413, 2,331 | 705, 545, 596 | 7.6 | 127 |

At saturation the writer's copies send 4% more bytes and have the longer tail. Some values probably go twice, when an order gives up on a late deposit. So a second series held a fixed rate, and then ran one copy.

| At 1,100 puts a second for each machine | Put p50, ms | p99 | Read p99 |
|---|--:|--:|--:|
| Both copies from the writer | 57, 35, 48 | 2,315, 583, 927 | 830, 281, 392 |
| The chain | 62, 38, 49 | 2,005, 1,409, 1,535 | 734, 734, 600 |

| One copy, in closed loops | Relayed a second for each machine | Put p99, ms | CPU µs | Plain values lost |
|---|--:|--:|--:|--:|
| `copies=1` | 2,960, 3,079, 3,090 | 254, 264, 281 | 144 | 39, 0, 0 |
| memcached on the writer's host | 3,458, 3,536, 3,602 | 240, 242, 229 | 98 | 0, 4,441, 944 |

Nothing was wrong or failed. The first run by reference also lost 4 plain values. Their reads came 6 to 11 s late, as did most of the 39, and a node's memory turns over in about 7 s.

## The roofline here

The tunnel takes over half of each machine's CPU, [by `perf`](../cluster/250-machines.md), and follows the bytes. With two copies a byte must cross once to be stored and 1.5 times to be read, and both stores are at that floor.
So memcached placed alike is near the most that these machines allow, at 2.3 to 3.0 times hashed memcached. The 17% that we lack matches our 98 µs more for an object, out of about 1,000 that a machine's two cores spend.
Our own code is 96 µs of our 225, against memcached's 29 of 127. That is what is left to cut.

## The last question

Only separate machines give the ratios that the manual states. So: what does the finished code relay on 60, and what do large rollouts give?
Their [only series](whole-placed-puts-on-sixty-machines.md) was unfair to memcached. It had been filled with small values, keeps its slabs for the sizes that filled it, and lost up to 1,079 large ones. Large shapes now have a series of their own, with a fill of their own sizes.

## The last series

**By reference, a machine relayed 1.6, 1.7 and 1.9 times what hashed memcached did, which misses the goal of 2. Large rollouts gave 1.2, 1.5 and 1.4, where the goal is 1.8.**
A model ran both series at `ea7dd866`, on sixty other VMs. Later commits change only queues. Every machine reported.

```sh
export MIB=768 FORM=25 FILL=55 SLOT=52 LEAD=30 OPTIONS="--writers=8 --readers=12"
bench/series.sh START 3 leasehold,reference memcached memcached,reference leasehold,reference,reads leasehold
bench/series.sh LATER 3 leasehold,reference,large memcached,large memcached,reference,large
```

| Closed loops of 8 s | Relayed a second for each machine | Put p99, ms | Bytes on all interfaces, for each byte put | CPU µs | Failed; lost |
|---|--:|--:|--:|--:|--:|
| By reference | 2,043, 2,125, 2,118 | 738, 633, 558 | 7.9 | 201 | 0; 0 |
| With `reads=` | 1,820, 1,717, 1,710 | 461, 570, 480 | 7.8 | 258 | 0; 0 |
| Named keys | 393, 578, 502 | 5,536, 2,617, 2,835 | 11 | 591 | 1; 0 |
| memcached, hashed | 1,283, 1,280, 1,116 | 994, 784, 1,166 | 11 | 188 | 0; 5 |
| memcached, placed alike | 2,541, 2,516, 2,484 | 583, 612, 545 | 7.6 | 118 | 0; 3 |
| Large, by reference | 11, 11, 10 | 2,139, 2,433, 2,600 | 7.6 | 21,361 | 0; 0 |
| Large, memcached hashed | 9.2, 7.5, 7.3 | 3,523, 3,574, 4,530 | 10 | 17,906 | 0; 89 |
| Large, memcached placed alike | 13, 12, 12 | 1,812, 2,198, 1,812 | 7.5 | 16,387 | 0; 45 |

Nothing was wrong. The one failed call gave up on a silent node after 10 s.

Our rate rose by 8% from the first series, and hashed memcached's by a third, probably since these VMs had fewer stragglers. So the ratio fell, and **the first series' 2.6 and 2.1 owed much to its VMs.**
Both series gave 0.80 to 0.86 of memcached placed alike, which itself reached only 2.0 to 2.2 here, and 1.4 to 1.6 with large rollouts. Twice hashed memcached would take all but the whole of that roofline.
Our own code still takes 93 µs for an object against memcached's 25, and the kernel 103 against 88.

A first run of the large series was lost: its reports were deleted before they had been fetched, and nobody saw its figures.
