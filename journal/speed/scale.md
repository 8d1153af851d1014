# Runs on separate machines

`docs/scale.md` at `dfb6289` has the figures. This is how they were got, and what they left open. The first runs had
15 machines. [The later ones](#sixty-machines) had 60, and were [repeated](#sixty-machines-again) on 60 others,
[once more](#away-from-stations) after a fix, and [again](#after-held-output-and-lists-of-holes) for the current figures.

## Choices

**Peak load comes from an unrecorded relay.** The recording clients are Python, and cannot saturate a
cluster. A closed-loop `relay` did, and compared every byte. The price showed when it lost two objects:
with no keys recorded, the checker could not say why.

**Eviction logs leave a machine as they are written.** A destroyed machine takes its log with it, and
a miss would then have no excuse. A small process sent the recorded clients' lines, with their marks, to
the checking machine every 10 ms.

**Sixty nodes shared 15 machines.** No more could be had. That keeps the connections, the map and the
fan-out of the real shape, but cannot measure throughput for each node, so scale-out stops at 15.

## Findings

| Finding | Evidence | State |
|---|---|---|
| A renewal on a wiped node waited out its 10 s timeout | After each of 5 wipes | Changed in 998b575, and not run again here |
| A restart seems to forget which objects are young | The median age at eviction was 24 s. All 14 evictions of recorded rollouts under 4 s old came within 12 s of a restart. `relay` lost 2 objects in one such minute | Open |
| One etcd outage of two stopped reads and puts for 4.4 s | It began 10 s after a repair ended. The guess is an edit in doubt, for which the editor will not vouch | Changed, as [late-and-lost.md](../replication/late-and-lost.md) says, and not run again here |
| With two nodes down for 3 to 5 s, reads waited over 9 s | Both times | Changed, as [late-and-lost.md](../replication/late-and-lost.md) says, and not run again here |
| Some of 3,000 clients that start at once get no answer for 10 s | 2 runs of 3 on 15 machines, both while a node joined, and 1 of 2 on one overloaded machine. Errors were "cannot connect: no answer", often from the client's own host, and "does not serve that partition now". No TCP listen queue overflowed | See `connecting.md`. None in eight runs on 60 machines |
| Throughput for each node falls to 72% from 6 machines to 15 | Below | Open. It is 48% at 60 |

## Why scale-out misses

A rollout is put on two nodes and read 1.5 times. With a node on each of n client hosts, it crosses the
network (1 - 1/n) + 1 + 1.5 (1 - 2/n) times: 2.83 at 6, 3.23 at 15 and 3.43 at 60. Where the network is
the limit, that alone gives 88% at 15 and 83% at 60, so 85% is out of reach of such a test. The rest is
probably smaller messages, since a batch of 64 gives each node 11 objects at 6 and one at 60. CPU for each
operation, node and client together, was 91 µs at 6 nodes, 117 µs at 15, and 228 µs at 60 nodes on 15
machines. Clients on machines of their own would separate the two causes. That was not run.

## The same shape on one machine

`bench/hosts.sh 60 256MiB 10gbit`, with 3,000 clients, 9,000 puts a second, 1,000 leases on each of 8 keys,
full nodes and one SIGKILL. The 32 cores were shared, so the times are noisy.

| Machine | Wrong, failed or lost | Longest probe read, put | Probe p99, calm and unaffected |
|---|--:|---|---|
| Half idle | 0 | 85 ms, 3.0 s | 6, 42 ms |
| Saturated | 0, and one timeout while connecting | 153 ms, 3.2 s | 79, 67 ms |

In the first, probes saw nothing for 2.5 s after the kill. They slowed for the next 1.5 s, when every
client fetched the new map, the held puts went through, and repair ran.

## Mistakes

- `bench merge` gave the fastest machine's `relayed/s` as the total. It now adds them. The page uses puts
  a second, which were right.
- A failed first connection was counted only if it was to the first node tried. Now all are, so the runs
  above would show a few failures at their start.
- Readers woke every millisecond, which 1,800 of them cannot afford. `--tick` sets that.
- A check of a record that was still being written gave 10,554 violations, since two clients' files were
  missing. With those it gave 27, all in the last 3 s, where the files had been cut at different times.
  The complete record has none.
- A first set of runs on 6 machines gave 11,574, 10,892 and 9,983 puts a second. In the first two some
  machines started late, so the set was repeated. Against its valid run, 15 machines give 67%.
- A closed loop on the 60 nodes gave 17,900 puts a second, but readers were up to 13 s behind. With 3,000
  clients, 12,000 a second already filled the small machines, and that is what the page calls peak.

## Since these runs

A restart did forget the eviction order: the queues came back in slot order. `6250671` keeps it, with a
test. Whether that is what lost the two objects was not confirmed on separate machines.

## Sixty machines

**Both sizes run on the same machines.** Six machines of the first dozen gave 1,800 puts a second each,
and the 60, as ten clusters of six, gave 1,340. Against the first figure, scale-out would have read 35%.
The earlier 72% at 15 machines compared different machines too.

**What grows is packets.** No function of ours stood out in a profile. On one machine of the 60, the tunnel
and its kernel workers had 45% of the samples, clients 13%, the node 10%, and 30% were idle. From 6 nodes
to 60, a put and its reads go from 5 packets to 17, and from 79 KB to 100. With one object in each
message, a put is four messages, and a leased read was up to eight: lookup, grant, hint, fetch, bytes,
release, and a ping and reply to confirm the release. TCP acknowledges many of them separately.

| Tried, on 60 machines | Puts/s for each node | Verdict |
|---|---|---|
| The start, `3d1baa6` | 603, 608 | |
| Hints of plain objects wait for a write to share a packet, `86f1c70` | 650, 649 | Kept. Other commits came between, so 7% is an upper bound |
| Releases are confirmed after 1.5 s, not 0.1 s, and hints wait only on links with writes, `2d35335` | 648, 635, 663 | Kept, though no gain shows. We had expected a fifth fewer packets. With the row above, it took 18.7 to 17.1 |
| `get_many`, with up to 64 KiB inline when a batch is spread thin, `8e7c910` | 745, 740 | Kept. 12 packets. The benchmark still leases by default |
| Batches of 640 | 1,035 | Confirms the cause. Waits were seconds |
| CUBIC for BBR | 660 | No change |
| Keys that share a partition in runs of 64, so that a batch goes to one or two nodes | 1,046, 1,042, against 1,423 at 6 | 73%, with 7 packets. Not kept |

The last was a throwaway change to `hash_key`, never committed: the partition came from the key without
the low six bits of its number. As a feature it would be a tag in the key, as in Redis Cluster. That moves
stored keys which happen to look tagged, so it needs a migration, and it lets a user overload one node.
It is still the only design that came near. Even it misses 85%, and so must any here: the bytes alone
leave 83%, and memcached, with one copy and no leases, keeps 64%.

**Writers pinged their heads one by one.** A write needs its head's ticks from the last 2 s. One of 1,200
writers calls too seldom for that, so a batch could make dozens of round trips in a row before it began.
This was found by reading, and not measured alone. `8e7c910` pings them at once.

**A hint that waits can be too late.** The first version delayed a hint on any link that had carried
anything. A link that carries only hints would then hold each for 100 ms, while another thread's puts
evicted the object. Now a hint waits only where a write is likely to carry it.

### Left open at the time

[overload.md](../cluster/overload.md) takes these up.

- **Overload can pass for a broken link.** Ten seconds after a SIGKILL at peak, a healthy node was shunned
  because it and its peers "cannot reach each other", and was back 16 s later. Two puts timed out. That
  happened in one of three losses at peak. A complaint needs only 1.5 s of silence that lasts 2.5 s more,
  and ordinary waits at peak were already 1.5 s. Shunning then adds a second repair to the load.
- We blamed repair, whose default rate is five times what these machines can send. At 8 MiB/s no second
  node was shunned, but the waits were as long, and five operations timed out on one live node. So the
  held puts and their reads are enough. The destroyed machine, which took its 50 clients with it, went better.
- `weights` without mirrors got two live nodes marked down, and one of them was then shunned for 26 s.
- The time until every object had two copies again was not measured in these runs.

### Mistakes

- Two machines seemed to hang in `weights`. The script had reused a barrier's name, so they probably took
  another start time and seed, and waited for shards that nobody published. With fresh names it never recurred.
- We first counted TCP segments, which included the tunnel's own and hid the trend. The tunnel device's
  packets showed it.

## Sixty machines again

The runs were repeated to judge the work on [overload](../cluster/overload.md), and stations, against `7395163`.
Each build got a new cluster and a new fill on the same 60 machines, and paired runs had the same seeds and
the same victim. The first set's `hot` options were not recorded in full, so the page now gives commands.

**Peak had to be found again.** At the old peak of 24,000 puts a second these machines were 52% busy, not
80%. At 39,000 the mean was about 70%, but one machine was at 91% to 99%, of which a quarter was stolen
time. Half an hour later 30,000 kept the same machines 76% busy under `7395163`.

Scale-out, where Leasehold is `d6d693b`:

| | Puts/s for each node at 6 | At 60 | Share | Packets for each put at 6, at 60 | KB sent for each put | Client CPU for each operation, µs |
|---|---|---|--:|---|---|---|
| Leasehold | 2,075, 2,115, 2,013 | 954, 843, 766 | **41%** | 5.1, 16 | 78, 95 | 32, 121 |
| With `--no-stations` | 2,109, 2,092, 2,067 | 990, 976, 903 | 46% | 4.9, 16 | 78, 96 | 31, 70 |
| `7395163` | 2,212, 2,190, 2,104 | 926, 925, 984 | 44% | 5.0, 16 | 78, 96 | 28, 64 |

The 3,000 clients, with waits in seconds. [A later table](#the-figures-of-these-runs) has the later builds' runs below
peak, and the destroyed machine. `7395163` shunned one live node, for 11 s, in its second SIGKILL at 39,000.

| Fault | Puts/s offered | Build | Put wait p50 | Put wait p99 | Read wait p99 | Timeouts in `relay` | In `hot` | Puts not sent, thousands | Two copies again after |
|---|--:|---|---|---|---|---|---|---|---|
| None | 12,000 | `7395163` | 0.02 | 0.57 | 0.10 | 0 | 0 | 0 | |
| None | 24,000 | `7395163` | 0.08 | 1.0 | 0.51 | 0 | 0 | 0.4 | |
| None | 39,000 | `d51e3f7` | 0.38, 0.57, 1.6 | 2.3, 3.1, 8.1 | 1.3, 1.5, 2.4 | 0, 0, **1** | 0, 0, **4** | 1.6, 4.6, 73 | |
| | | `7395163` | 0.12, 2.3, 0.24 | 1.2, 18, 1.2 | 0.78, 2.3, 1.0 | 0, 520, 0 | 0, 91, 0 | 0.9, 175, 1.4 | |
| None | 30,000 | `d6d693b` | 0.25, 0.44 | 1.1, 2.6 | 0.85, 1.6 | 0, 0 | 0, 0 | 0.1, 0.3 | |
| | | `7395163` | 0.27, 0.28 | 0.99, 1.2 | 0.91, 1.1 | 0, 0 | 0, 0 | 0.1, 1.0 | |
| SIGKILL | 24,000 | `7395163` | 0.17 | 3.3 | 1.5 | 3 | 0 | 1.2 | 24 |
| SIGKILL | 39,000 | `d51e3f7` | 1.7, 0.91, 1.6 | 8.5, 4.6, 7.3 | 2.7, 2.1, 2.7 | 0, 0, 0 | 0, 0, **18** | 26, 3.0, 22 | 8, 12, 12 |
| | | `7395163` | 5.9, 2.4, 1.1 | 26, 13, 13 | 2.2, 3.0, 2.7 | 1,183, 6, 42 | 84, 72, 0 | 481, 129, 111 | 27, 25, 17 |
| SIGKILL | 30,000 | `d6d693b` | 1.3 | 7.9 | 2.7 | 0 | 0 | 14 | 23 |
| | | `7395163` | 2.5 | 17 | 2.9 | 183 | 48 | 117 | 26 |

**Stations cost a cluster's clients CPU.** In µs for each of `relay`'s operations:

| Build | Closed loop on 60 | Its puts/s for each node | 3,000 clients at 39,000 | At 30,000, later |
|---|---|---|---|---|
| `7395163` | 62, 65, 66 | 926, 925, 984 | 77, 84, 82 | 121, 123 |
| `d51e3f7` at 39,000, otherwise `d6d693b` | 133, 117, 114 | 954, 843, 766 | 107, 113, 114 | 165, 170 |
| The same with `--no-stations` | 70, 69, 70 | 990, 976, 903 | 82, 87 | |
| A trial: give way only if every lane of the call is at a station | 76, 77, 76 | 802, 731, 897 | | 120, 119 |

A call with one lane at a station gave way up to 200 times, with a `poll` of all its sockets for each,
though what it waited for was on other hosts. A profile of one machine had the clients' main threads at
9.6% of samples, against 5.9% without stations, with task switches and `poll` on top. The trial changed
`take_seats` in `flow.cc` from any to all, and took back most of the CPU. Its put p99 at 30,000 was 1.4 and
0.85 s, against 1.1 and 2.6 s without it and 0.99 and 1.2 s for `7395163`. It showed no gain in the closed
loop, but it ran last, as the machines slowed, with no control beside it. It was not committed from these runs.

### Left open by these runs

- Whether stations lower the rate at 60. The mean is 11% under that with `--no-stations`, but the ranges
  overlap, and the builds ran one after another. At 6, both are 4% to 5% under `7395163`.
- Full nodes held 98.4% of `--memory` at 60, and 98.8% to 99.5% at 6, with or without stations. `7395163`
  held 99.9%. The cause was not looked for. Pockets came in between.
- A node in a session of its own, as a service is, was not run. Nor were mixed builds.

### Mistakes

- The script once started a node before its predecessor had let go of a port, so the first two runs with
  `--no-stations` had 59 nodes. The 82 µs above is from one of them.
- Every `hot` has the same seed, so that all agree on the values. So all 60 also overwrite or refill the
  same key at the same moment, which is harsher than a real hot set.

## Away from stations

`6718c3d` keeps a thread that calls other hosts away from stations, and gives way only if every lane of a
call is at one. It ran on a third set of 60 machines. This time the builds took turns, three each, and a
turn was ten new clusters of 6, a new one of 60, and the 3,000 clients on that. Paired runs of the 3,000
had the same seeds. The rates and waits are [below](#the-figures-of-these-runs).

**The cost in CPU is gone.** In µs for each of `relay`'s operations:

| Build | Closed loop on 6 | On 60 | 3,000 clients at 30,000 |
|---|---|---|---|
| `6718c3d` | 45, 46, 45 | 91, 96, 96 | 131, 138, 144 |
| `7395163` | 44, 44, 46 | 92, 93, 104 | 136, 134, 156 |

These machines were slower: `7395163` took 96 µs where it had taken 64. So only figures from one set
compare. The share at 60 rose for both builds, and its rise from 41% to 48% is mostly the machines. The
gap to `7395163` went from three points to one.

**Peak was found with one run.** At 36,000 puts a second the busiest machine was 99% busy and queues grew.
`7395163` ran that rate too. At 30,000 the busiest was 92% to 98% busy, and the mean 79% to 85%.

### Open

- Whether the closed loop on 60 is still slower. It was 5% under `7395163` in two pairs and 6% over in the
  third, and the means differ by 1.5%. In that third turn `7395163` was also 5% slower at 6 than before, so
  the machines had probably slowed. That flatters `6718c3d` in the third pair at peak, and in the SIGKILL
  that followed. Its second SIGKILL came after those, and went no worse than its first.
- Full nodes still held 98.4% of `--memory` at 60 and 98.9% at 6, against 99.9%. `8c8e93a` changed where
  pockets go after these runs.
- After the second SIGKILL, 21 machines' `hot` each had one failed read under a lease that it held. That is
  allowed if the killed node granted it. `check_lease` counts such a failure without printing its error,
  so this was not confirmed.

### The figures of these runs

Leasehold is `6718c3d`. The machines were probably slower for the third turn of `7395163`, which includes
its SIGKILL. Scale-out:

| | Puts/s for each node at 6 | At 60 | Share | Packets for each put at 6, at 60 | KB sent for each put | Client CPU for each operation, µs |
|---|---|---|--:|---|---|---|
| Leasehold | 1,536, 1,482, 1,552 | 722, 735, 747 | **48%** | 4.9, 16 | 78, 96 | 45, 94 |
| `7395163` | 1,550, 1,546, 1,472 | 759, 774, 705 | 49% | 4.9, 16 | 78, 96 | 45, 96 |

These ran at `50e2925`, on 60 slower machines:

| | Puts/s for each node at 6 | At 60 | Share | Packets for each put at 6, at 60 | KB sent for each put |
|---|---|---|--:|---|---|
| Leasehold | 1,329, 1,359, 1,340 | 616, 648, 630 | 47% | 5.0, 17 | 79, 100 |
| Reading by `get_many` (`--leases false`) | 1,374 | 740 | 54% | 4.5, 12 | 80, 96 |
| memcached, one copy, one thread | 1,825, 1,680 | 1,229, 1,002 | 64% | 2.6, 6.5 | 59, 69 |

`weights` on 60 hosts at `d6d693b` took 4.07, 4.23 and 4.20 s with mirrors, and 40.3, 36.1 and 36.9 s
without: 9.9x, 8.5x and 8.8x.

The 3,000 clients, with about 3,300 connections to each node. 
Peak is the rate at which the busiest machine was about 95% busy: 30,000 puts a second.
`7395163` has [fixed waits](../cluster/overload.md) for slow nodes.

**No read was wrong or lost in any run.** Waits are in seconds, and a timeout is 10 s.

| Fault | Puts/s offered | Build | Put wait p50 | Put wait p99 | Read wait p99 | Failures in `relay` | In `hot` | Puts not sent, thousands | Two copies again after |
|---|--:|---|---|---|---|---|---|---|---|
| None | 30,000 | `6718c3d` | 0.19, 0.20, 0.45 | 0.78, 0.68, 1.7 | 1.1, 1.0, 1.6 | 0, 0, 0 | 0, 0, 0 | 0.1, 0, 0.2 | |
| | | `7395163` | 0.33, 0.34, 1.3 | 1.1, 1.7, 9.2 | 1.1, 1.3, 2.5 | 0, 0, 14 | 0, 0, 32 | 0.1, 0.1, 37 | |
| None | 36,000 | `6718c3d` | 2.2 | 10 | 3.4 | 0 | 0 | 59 | |
| | | `7395163` | 2.3 | 17 | 2.6 | 312 | 38 | 277 | |
| SIGKILL | 30,000 | `6718c3d` | 1.2, 1.3 | 6.6, 5.9 | 2.7, 2.5 | 0, 0 | 0, **21** | 6.2, 5.5 | 17, 10 |
| | | `7395163` | 3.2 | 18 | 3.5 | 36 | 60 or more | 209 | 28 |

These ran on other machines, whose peak was 39,000 for `d51e3f7` and 30,000 for `d6d693b`:

| Fault | Puts/s offered | Build | Put wait p50 | Put wait p99 | Read wait p99 | Failures in `relay` | In `hot` | Puts not sent, thousands | Two copies again after |
|---|--:|---|---|---|---|---|---|---|---|
| None | 12,000 | `d51e3f7` | 0.02 | 0.21 | 0.05 | 0 | 0 | 0 | |
| None | 24,000 | `d51e3f7` | 0.04 | 0.98 | 0.34 | 0 | 0 | 0.5 | |
| SIGKILL | 24,000 | `d51e3f7` | 0.05 | 3.0 | 1.3 | 0 | 0 | 0.2 | 8 |
| Machine destroyed | 29,500 | `d6d693b` | 0.69 | 4.6 | 2.4 | 0 | 0 | 0.5 | 9 |

- No live node was marked down or shunned, except three by `7395163` after its SIGKILL.
- After a SIGKILL, `hot`'s read wait p99 was 8 to 11 s. The load stopped 22 s after the fault, so longer
  repairs ended without it. The destroyed machine's clients and report went with it.

## After held output and lists of holes

Since the release `c2af452`, a node holds output for up to 1 ms while a batch arrives, reuses its pipes, and
lists freed holes, and a client sends a batch's large puts side by side. The question was whether any of it
does harm between machines. Each turn had a new cluster of full 2 GiB nodes, and clients of the same build.

### Six machines, at `dab97e9`

The machines had 2 cores, and a round trip took about 3 ms. So a delay of 1 ms is hard to see here.

| Three turns each | `dab97e9` | `c2af452` |
|---|---|---|
| Closed loop, puts/s for each node | 1,312, 1,156, 1,211 | 1,210, 1,167, 1,140 |

Single puts of 256 B ran beside a second `relay` that put only batches of 64. Waits are in ms, and rates are
for each machine. The first set had 4 writers at 100 puts a second, `c2af452` went first, and its figures are
the median machine's. The second had 16 writers at 50, `dab97e9` went first, and its histograms are merged.

| Beside | Set | p50, `dab97e9` | p50, `c2af452` | p99, `dab97e9` | p99, `c2af452` |
|---|---|---|---|---|---|
| Nothing | First | 4.1, 4.7, 4.1 | 3.5, 4.4, 3.9 | 11, 12, 14 | 8.5, 14, 9.6 |
| 500 puts a second | First | 5.2, 10.4, 7.2 | 7.1, 13.2, 9.0 | 52, 88, 54 | 90, 230, 73 |
| 500 puts a second | Second | 7.1, 9.0, 8.7 | 8.3, 7.8, 7.3 | **103, 83, 84** | 64, 51, 60 |
| A closed loop | Second | 47, 50, 45 | 54, 49, 45 | 258, 306, 344 | 292, 294, 302 |

The two sets disagree. At 500 a second, the new build's p99 was lower in all three pairs of the first, and
about 1.5 times as high in all three of the second. There its batches were slower too: a p99 of 287, 247 and
267 ms, against 247, 191 and 177. With nothing beside it, its p50 was 0.2 to 0.6 ms higher in all three
pairs. So harm is neither shown nor ruled out. That needs a quiet network with a short round trip.

One publisher put 16 shards of 32 MiB in 20.6, 19.4, 16.5 and 16.1 s one by one, and in 6.6, 5.0, 6.6 and
6.2 s with eight in a call.

A cluster with three nodes of each build ran `relay` with clients of both, `hot`, and `weights` published
by each build and read by the other. Nothing was wrong, failed or lost.

A trial of the SIGKILL run, with 300 clients and more load than six machines could take, had four failures
in `hot`. All were reads under a lease from the killed node: "the lease's node is gone or out of reach", or
"has stopped or restarted". That makes the same cause likely for the 21 above. Two copies took 21 s.

### Sixty machines, at `43ff9a5`

`docs/scale.md` at `dfb6289` has the figures. The order was ten clusters of 6, one of 60 (closed loop, 3,000 clients,
`weights`), the release on 60, the new build on 60 again, and the release in tens of 6. The two turns of the
new build on 60 differ by 1%, so these machines did not drift. They were the slowest yet, and the builds
cannot be told apart on them: 584 against 583 puts a second, and 123 µs of client CPU for both.

- Full nodes now hold 99.4% to 99.8% of `--memory` under `relay`, as the release does.
- Peak was guessed as 0.68 of the closed loop's rate, as on the last two sets. At that rate, 24,000, the
  busiest machine was 97% busy and puts fell behind, so the full runs used 21,000. There it was 95% to 96%.
- The last two of 136 missing copies took 7 s more than the rest. The cause was not looked for.
- The killed node was started again, empty, before `weights`. The first run with mirrors came just after
  its repair, and was the slowest.
- Without mirrors, up to two nodes did not answer a request for statistics. None was marked down.
- The release did not run the 3,000 clients or `weights` here. So their longer times, against the earlier
  sets, cannot be divided between machines and code.

### Mistakes

- The first set's merged figures were printed and cut off, and only each machine's percentiles were saved.
- Four writers could not keep up 100 single puts a second beside a closed loop. Their waits of seconds were
  their own queue, under both builds, so the second set had 16 writers.
- Each set always ran one build first, and in both the first build had the worse p99. The order should
  have alternated.

## Scale-out where links are the limit, at `cacef75`

The 46% came from VMs whose tunnels used up the processors. `bench/scale_out.sh` limits the nodes' links
instead. A first try on a busy machine, with 3 s of warm-up and 8 s measured, gave 408 and 359 for each
node, with reads 5 s late at 60. So the script warms up for 10 s, measures for 20 s, and the figure counts
only relayed objects. Reads are still 4 s late at 60, but kept within 2% of the puts. Every run on machine B:

| Nodes | Relayed/s for each node | Puts/s in all | Read p99 s | Node, client CPU µs/op | Core-seconds taken by the host |
|--:|--:|--:|--:|---|--:|
| 6 | 393.1 | 2,358 | 0.63 | 99, 57 | 0.0 |
| 60 | 394.5 | 24,032 | 4.50 | 216, 113 | 1.3 |
| 6 | 409.6 | 2,458 | 0.64 | 98, 57 | 0.0 |
| 60 | 392.4 | 23,975 | 4.26 | 215, 114 | 0.9 |
| 6 | 408.4 | 2,450 | 0.68 | 88, 52 | 0.0 |
| 60 | 391.6 | 23,786 | 4.21 | 230, 119 | 2.5 |

The load average was 36 to 40 on 32 cores after the runs at 60, so processors were not far from a limit too.
The clients' links are unlimited, which leaves out the loss of local bytes (83% by arithmetic).
