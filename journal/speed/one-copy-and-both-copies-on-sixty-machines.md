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
