# The first `put_under` on 60 machines

## The question

On one machine, `relay` by reference sustains as much as hashed memcached. Among 60 hosts in namespaces it ran at 0.75 to 0.9 of that, and a prototype on separate machines at 1.4.
Those disagree, and the next work depends on which is true. So: what does the real `put_under` relay on 60 separate machines, beside memcached, and where does the time go there?
Only separate machines have their own cores and links, and differ in speed. Sixty is the user's size.

## The answer

**By reference, a machine relayed 1,329 and 1,412 objects a second, where hashed memcached relayed 936 and 728. That is 1.4 and 1.9, and 0.6 of memcached placed alike.** Named keys ran at 0.40 and 0.15.
So the prototype was right, and the rig of namespaces understates what placing gains. Nothing was wrong, failed or lost, and every machine reported.

These are too few runs to be firm, and the machines slowed during them. Three turns were run, but the last fetch of reports failed, and the model that ran this gave the machines back without looking.
What is left is the first turn, and three shapes of the second. The limit on a fetch is the likely cause, so pack the reports first.

```sh
MIB=768 FORM=30 FILL=70 SLOT=52 LEAD=30 OPTIONS="--writers=8 --readers=12" bench/series.sh START 3 \
  leasehold,reference memcached leasehold memcached,reference leasehold,reference,reads
```

Each machine is a VM of 2 cores, whose packets pass through a tunnel in user space. Their processors differ by up to twice. The loops are closed and last 8 s, and only one node of a pair heads.

| | Named | By reference | The same, `reads=` | memcached, hashed | memcached, placed |
|---|--:|--:|--:|--:|--:|
| Relayed a second for each machine | 374, 111 | 1,329, 1,412 | 1,310 | 936, 728 | 2,207 |
| Seconds for a million objects; the limit is about 5 | 69 | 12 | 13 | 20 | 7.6 |
| Puts a second of half the machines; 90%; the last | 255; 215; 187 | 1,250; 708; 424 | 1,357; 960; 342 | 853; 647; 192 | 2,132; 1,553; 1,014 |
| Put p50; p99, ms | 2,085; 6,535 | 194; 1,149 | 182; 747 | 428; 2,269 | 153; 721 |
| Read p50; p99, ms | 98; 1,550 | 250; 1,455 | 340; 1,200 | 312; 2,433 | 95; 696 |
| Cores, %: programs; kernel; idle; kept back by the host | 7; 25; 52; 16 | 11; 41; 25; 23 | 13; 44; 24; 19 | 7; 39; 33; 21 | 9; 49; 19; 23 |
| The store's and its clients' CPU µs for an object | 1,023 | 278 | 300 | 222 | 134 |
| Writers' µs: own code; kernel; waiting for a core | 83; 97; 649 | 13; 14; 443 | 18; 22; 826 | 5; 37; 456 | 2; 24; 373 |
| Readers' | 150; 208; 1,361 | 46; 64; 1,128 | 51; 56; 967 | 15; 44; 543 | 13; 26; 594 |
| Servers' | 245; 224; 1,343 | 61; 70; 800 | 70; 66; 686 | 27; 80; 350 | 13; 50; 207 |
| A writer's time, %: waiting for a core; for the store; idle | 2; 97; 0 | 8; 90; 2 | 14; 56; 30 | 5; 87; 8 | 11; 88; 1 |
| A reader's | 3; 18; 79 | 11; 70; 17 | 10; 80; 10 | 3; 75; 22 | 10; 71; 18 |
| The mean put, and the slowest 1%: ms in the call | 2,311; 6,920 | 261; 1,622 | 210; 1,088 | 531; 2,940 | 186; 1,040 |
| The same: its MB | 1.7; 2.0 | 1.7; 2.7 | 1.7; 2.2 | 1.7; 2.5 | 1.7; 2.4 |
| TCP segments; context switches | 108; 11 | 69; 2.7 | 72; 4.1 | 91; 2.4 | 58; 1.2 |
| Bytes on all interfaces, for each byte put | 11 | 9.1 | 9.2 | 11 | 7.6 |

Below the first row, two runs are averaged. The last row counts the tunnel's interfaces too, so it is about three times the crossings. Nothing uses a disk.

**How the limit was counted.** It is an estimate, and no run without a store was made here. memcached placed alike kept 58% of two cores busy, or 520 µs for an object, of which 134 were its own and its clients'. The other 386 are the tunnel's and the kernel's.
Bare sockets cost [73 µs](where-the-time-goes.md) on one machine. With 23% of the time kept back, 459 µs allow 3,350 objects a second for each machine. By reference reaches 0.41 of that.

**Why the last were last.** With named keys the machines are half idle, and all have nearly the same rate: every batch waits for the slowest pair.
By reference the tail is long, and the last machine puts a third of the median. memcached placed alike has a like tail, at a half, so slower machines are the likely cause. That was not checked machine by machine.

## What follows

1. **Bytes on links decide the rate here.** By reference sends 1.2 times the bytes and segments of memcached placed alike. That is the ratio of 3.0 crossings to 2.5, which is what it costs that a tail's host sends its puts to the head. Every node must head its own writes.
2. **Our own CPU is twice memcached's,** 278 µs against 134, and is over a third of all that a machine spends. Most of the gap is our code in readers and nodes.
3. **`reads=` costs little here,** in its one run.
4. **Named keys did worse than `3f245ef8` did on [other machines](separate-machines.md),** where they ran at 0.23 to 0.56 of memcached. That release was not in this series, so a regression is neither shown nor ruled out.
