# `put_under` on 60 machines, once every node heads

## The question

On [twelve machines](polling-on-separate-machines.md), `relay` by reference now runs at 0.9 of memcached placed alike, and 1.4 times hashed memcached. The goal is twice hashed memcached on 60.
Twelve cannot show that, since a hashed batch there meets only six pairs. Nor do they have the slow machines that 60 always have, which may now be demoted.
So: what are the ratios at the user's size, in three turns, and do named keys gain or lose beside `8edbc661`?

## The first series

**By reference, a machine relayed 2.0, 1.35 and 1.1 times what hashed memcached did.** Puts left their hosts, more in each turn. A model ran this at `dabe9a74`.

```sh
MIB=768 FORM=30 FILL=70 SLOT=52 LEAD=30 OPTIONS="--writers=8 --readers=12" bench/series.sh START 3 leasehold,reference memcached \
  memcached,reference leasehold,reference,reads leasehold old leasehold,reference,large memcached,large
```

Each machine is a VM of 2 cores, whose packets pass through a tunnel in user space. Their processors differ by up to twice, and one machine was sick. The loops are closed, and last 8 s.

| | Relayed a second for each machine | Put p99, ms | Bytes on all interfaces, for each byte put | CPU µs |
|---|--:|--:|--:|--:|
| By reference | 1,575, 1,123, 1,098 | 1,787, 2,886, 3,557 | 8.6, 9.3, 9.8 | 325 |
| The same, with `reads=` | 1,294, 946, 1,128 | 1,300, 1,795, 1,778 | 8.2, 9.6, 8.4 | 382 |
| memcached, placed alike | 2,016, 1,971, 2,009 | 872, 847, 877 | 7.6 | 144 |
| Named keys | 298, 399, 60 | 3,758, 3,188, 9,597 | 11, 12, 13 | 833 |
| Named keys at `8edbc661` | 163, 426, 207 | 13,959, 3,221, 6,241 | 12, 11, 11 | 1,066 |
| memcached, hashed | 793, 832, 972 | 1,938, 1,854, 1,216 | 11 | 229 |
| Large rollouts by reference | 9.0, 7.5, 7.8 | 3,825, 4,563, 4,966 | 7.9, 8.5, 8.0 | 33,500 |
| Large rollouts, hashed memcached | No report, 7.2, 5.6 | 3,708, 5,134 | 9.7, 9.8 | 21,027 |

- Nothing of Leasehold's was wrong or lost. Named keys failed 90 calls in their third turn, and those of `8edbc661` failed 331 in their first. memcached lost 1,079 and 650 large rollouts.
- One machine's report is missing from the second turn of each large shape.
- In 25 minutes, a node was told 34 times to head nothing, and one was left out 11 times. The map had 750 edits.

## A second question

In that series, puts left their hosts, and every host had the same long waits. Twelve machines had not shown it.
So: is it the spilling for room, the spilling for speed, or the test for silence? The same sixty must run with each turned off in the client.

**It did not happen again, so the cause is not known.** These were sixty other machines, with one cluster on them in place of three, and no large or named runs in between.
The build also had a tester's [fixes to spilling](../testing/spilling-and-heads-as-a-user.md). Each cell is one run by reference, with 7.6 or 7.7 bytes on all interfaces for each byte put.

| The client | Relayed a second for each machine | With three links cut to 150, 300 and 300 Mbit/s | Plain values lost then |
|---|--:|--:|--:|
| As it is | 2,078 | 1,990 | 11 |
| Spills for room to no silent or saturated chain | 2,100 | 1,840 | 35 |
| Never spills | 1,998 | 1,816 | 48 |
| The same, and never tests a silence | 2,011 | 1,809 | 4 |
| Spills only for room | 2,081 | 1,890 | 1 |

With the slow links the cluster kept 88% to 96% of its rate. The slowest machine's report is missing from the first and last of those runs. The losses were not traced. Readers on the slow links probably fell a turnover behind.

The second row was our guess. A chain that does not answer counts as empty, and a slow one has old victims, so either could draw the puts of every writer whose own victims are unread.
It gained nothing here, where nearly every value had been read, so it was committed and reverted. To test it, first leave unread values on every node, beside a sick one.

## Beside memcached on the second sixty

With the links mended, and 20 s for clients to connect, by reference relayed 2,039, 2,156 and 2,156, in turn with hashed memcached's 1,211, 1,041 and 1,067. **That is 1.7, 2.1 and 2.0.**
Three plain values were lost in our first run, just after the links had mended, and memcached lost 8, 1 and 1.
