# A large value wakes its receiver once for 256 KiB

**On links that are slower than a core, large rollouts now cost about what they cost memcached. They had cost a third more.**

## The problem

On [60 machines](whole-placed-puts-on-sixty-machines.md), a rollout of about 6 MB took 33.5 ms of CPU time, and memcached's 21. On loopback ours were the cheaper.
Hosts in namespaces with limited links showed the same gap, and its cause: 400 context switches for a rollout, or one for each 35 KB that crossed a link. Every burst of packets woke a thread.

## The design

A receiver that is within a value knows how much is to come. If that is 64 KiB or more, it sets `SO_RCVLOWAT` to that much, or to 256 KiB at most. The last part is exact, so the value is whole no later than before.
Nodes do this for puts and copies, and clients for fetches and for values that come with their grants.

The mark hides a slow sender's progress, which timeouts go by. So a client lowers it 5 ms after bytes last came, which is before it would try another copy. A node reads such a socket in its sweep, four times a second.
TLS connections do not gather, since their library may hold a part of what is expected.

| Option | Why not |
|---|---|
| A nap after each short receive | It delays the value's end, and sets a timer for each part |
| A blocking `recv` with `MSG_WAITALL` | A thread serves several sockets |
| Polling less | [A build that never polls](polling-on-separate-machines.md) cost the same |

## Figures

Twelve hosts with links of 2 Gbit/s on 32 quiet Zen 3 cores, by reference, in three turns of 5 s. A model ran them. The links limit every row to 13 to 16 rollouts a second for each host.

```sh
SHAPES='leasehold,reference,large memcached,reference,large' MIB=1024 bench/hosts.sh 12 none 2gbit bench/series_hosts.sh
```

| For each rollout | CPU ms | Of it, readers' | Context switches |
|---|---|---|---|
| Before | 33.6, 30.9, 36.1 | 14.5, 13.1, 15.2 | 408, 391, 385 |
| **Gathering** | 22.6, 25.3, 25.3 | 8.2, 9.0, 8.9 | 210, 210, 211 |
| memcached, placed alike | 23.7, 24.2, 30.5 | 9.6, 9.8, 12.5 | 245, 248, 259 |

Ours had nothing wrong, failed or lost, and memcached lost one. At so few rollouts a second, a node's idle work is over 1 ms of each.
On loopback, ordinary `relay` is unchanged: 224, 227 and 223 µs, beside 224, 226 and 222 without it. It has not been timed on separate machines.

## Wrong guess

"Our checksums and our extra copy make large values dear." The largest entries of the profile were wake-ups.
