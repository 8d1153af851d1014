# Independent keys on 60 nodes

The agent has [since been removed](client-path.md#the-host-agent).

## The problem

A batch of 64 gives each of 60 nodes about one object. At `dfb6289` a put and its reads cost up to twelve messages, and memcached, written
twice, relayed 1.7 times as many objects. [The roofline](roofline.md) says what any store could reach. This records what was built towards it.

Most trials ran on 8-core EPYC VMs with 15 nodes and batches of 16, which spreads a batch as thinly. 60 nodes on 8 cores was a poor
model: etcd and the nodes' timers took a fifth of the machine. These VMs drifted by 25% within minutes, so only runs made in turn are compared.
Rates are thousands of objects relayed a second in the closed loop, with two copies.

## What was kept

**The agent** (`b3b6f0f`) takes a host's requests through rings and sends them on one connection to each node.

| | Own connections | The agent |
|---|---|---|
| 15 nodes, 8 cores | 25.0, 26.0, 35.7 | 31.6, 34.2, 39.6 |
| Messages and switches for each object | 7.9 and 3.7 | 4.5 and 1.9 |
| 30 nodes, 8 cores, on different VMs | 29.6, 28.5, 27.0 | 31.8, 35.6, 31.2 |
| 60 nodes, 32 cores, before polling was changed | 99.0 | 93.6 |

- Its threads are divided by node, not by client, so each node has one connection and its batches are as large as they can be.
- A reply goes into the client's ring at once, but the client is woken only when its batch is complete. It would otherwise wake once for each node.
- It copies values. Sending from the client's ring would have to hold the ring until the node answers, and the copy is 1.3% of the machine's time.
- It is a process of its own. Inside a node, a pause of that node would hold up every call on its host.

I expected it to win clearly on one large machine, and it did not. It removes 3.5 messages for each object, but hardly any of the nodes' wake-ups, which cost more:
a node still wakes for the requests, for the copy's acknowledgement, and for the copies that it is sent. And an agent thread spends 30 to 37 µs on each object, most of it in
sends that wake other processes, so four threads were a queue of their own at 90,000 a second. Eight gave 90 against 71 to 75 in one pair of runs, and the default is one for each four cores.

It halved `hot` on three nodes (46 to 63 thousand reads a second, against 90 to 114 in seven of eight runs), where a batch has five keys for each node already. So a call uses it only if its items are spread
over four or more nodes, at four or fewer each. Sending single calls through it too lost 5% to 7%.

**Lease and bytes in one round trip** (`6d285a1`). `get_leased` takes real leases and gets values of up to 64 KiB with their grants. What goes inline follows the
items on that node, not the size of the cluster: for groups of 64, inlining everything up to 64 KiB gave 61.0 and 68.3, and inlining 4 KiB gave 64.7 and 70.9, since the rest is then sent by reference.

**Two partners for each head** is in [placement](../cluster/placement.md), and **no polling** and the pings are in [shared connections](shared-connections.md).

## What was dropped

| Trial | Without | With | Why it failed |
|---|---|---|---|
| A busy node naps 0.5 ms between turns, to gather work (`b3b6f0f`) | 46.1, 41.0 | 41.6 | It saved 0.3 switches, and a put has three such hops |
| The same, 1 ms | | 28.1 | |
| The agent naps 0.5 or 1 ms (`b3b6f0f`) | 33.3, 36.4 | 32.1; 31.0 | Messages fell from 4.5 to 3.7, and the closed loop waited for them |
| `SCHED_BATCH` for node threads, so that a wake-up preempts nothing | 46.1, 41.0 | 47.5 | Within the noise |
| The agent holds releases until other traffic goes | 46.1, 41.0 | 43.3 | Under load they share packets already |
| Sending by reference from 16 KiB, not 128 (`144b197`) | 31.8, 35.6, 31.2 | 30.6, 29.8, 33.5 | Its system calls cost what the copy did. Without the agent it lost 4% to 16% |
| Puts by the agent up to 32 KiB or 1 MiB, not 128 KiB | 20.3 | 21.8; 20.3 | Within the noise |
| Huge pages for all of the segment and the heap | 33.1, 29.4, 34.2, 31.7 | 30.0, 30.6, 34.3, 36.6 | The arena had them already |

**The client sending both copies** (`74232e4`). The trial put each value under two keys on a cluster with one copy. That is the most such a design could gain, since it orders nothing
and sends no commit.

| | The chain | Both from the client |
|---|---|---|
| Own connections | 25.0, 26.0, 35.7 | 30.8, 35.4, 42.9 |
| The agent | 31.6, 34.2, 39.6 | 26.0, 32.5, 40.5 |

With the agent it is no faster. Without, it gains a quarter, but a real version needs a commit message to each copy before the copy may serve the value, which is the hop that the
trial saved. It would also double what a writer's link carries. The chain stays.

## On 60 machines

These are VMs of 2 cores whose packets pass through a tunnel in user space. The tunnel takes about 70% of the CPU, for bytes and for packets, and their hosts are oversubscribed: the rate times
the machine's CPU for an object stayed near 1.45 cores in every run. So CPU for each object is the figure to watch. Each machine had 4 writers and 6 readers, or twice that. Rates are for each node.

| Trial, each alone | 10 clients | 20 clients | Machine CPU for an object, µs |
|---|---|---|---|
| The agent, as kept | 937, 930, 931 | 998, 931 | 1,490 to 1,610 |
| No agent | 867 | | 1,630 |
| No leases, so no releases | 997 | | 1,430 |
| The agent naps 2 ms | 922 | | 1,560 |
| Each fetch starts on a task as its grant arrives (`834d0de`) | 982 | | 1,480 |
| The agent holds output up to 50 or 100 ms while a reply is due (`834d0de`) | 1,001 | 1,028 | 1,430 and 1,490 |
| The same, and it always holds releases that long (`834d0de`) | 1,026 | 1,113 | 1,380 and 1,350 |
| It waits as long as its packets queue, less 10 ms (`f5b4005`) | 974 | 1,047 | 1,490 and 1,460 |
| memcached, written twice | 1,306, 1,297 | 1,556 | 1,000 and 880 |
| Groups of 64 | 1,475 | 1,555 | 940 |
| memcached, groups of 64 | 1,817 | 2,001 | 750 and 700 |

The trials were run once each, and the kept design itself ranged over 7%. Early fetches gained no more than that: nine values in ten come with their grants, and the closed loop waits for its writers.
Holding releases gained 10%, but it breaks P2 on an idle link. The version that keeps P2 gained 5%, and only where a put already took 190 ms. None stayed.

**Where the rest goes.** One node's packets for each object, from a capture of 2 s:

| | Leasehold | memcached | Leasehold, groups |
|---|--:|--:|--:|
| Packets with requests, replies or values | 6.2 | 4.2 | 2.9 |
| Bare TCP acknowledgements | 2.7 | 2.4 | 1.2 |

Releases start 0.8 packets for each object, and most draw an acknowledgement of their own, since they have no reply. A node sends to each other node only 40 times a second here, so there is little for an agent
to merge without waiting 25 ms. I had expected 50 clients behind an agent to change that. They do not: the machine's rate is the same, and so is the rate to each node.
Groups bound what any batching could give, at about 1,550. That ties with memcached on independent keys, so on these machines no agent can get ahead of it.
