# A cluster that is late all over

We built a longer wait for silent nodes in such a cluster, and [then removed it](#the-wait-was-removed). The other changes here remain.
[One judge](one-judge.md) has since brought back a shorter wait.

## The problem

When 13,000 clients started on [250 machines](250-machines.md#the-second-series), over 40 nodes were down at once. A model read the logs of that run.

- The benchmark's clients each ask for `transports()`, which dials every node. A machine then had 22,000 sockets, and its host kept back a quarter of its time. That load was left as it is, since a batch of named keys dials as many.
- In 20 s, nodes were marked down about 90 times. Half were back within 2.2 s, nine in ten within 8.5 s, and the last after 20 s.
- Packets were late as well as processes, since they pass through a tunnel in user space. Calls to etcd timed out on 106 machines, leases ended, and the editor changed three times.

The editor already gave a node 2 s while many were short of cores. That did not help: it was too short, it needed half a second of lost time on each of 13 nodes, and it did not hold for a machine that left knocks unanswered.

## Options for a longer wait

| The editor waits longer | Verdict |
|---|---|
| While many members are absent | Not built. That is also what a real loss of many looks like |
| While many have no word from their sponsors | Not built. After a loss of many, the survivors would say so until the failover |
| While calls to etcd are slow | Not built. An election would slow the failover of the machine that caused it |
| **In proportion to delays that have ended** | A late answer shows a peer that is slow and alive, and a dead one gives none |

This is how `19b9e024` worked. Each node reports its longest delay of the last 5 s, in four steps from 0.25 to 2 s. That is a late answer to its ping, its own timer's lateness, or its time without service when it finds its registration gone.
The editor leaves out the worst twentieth of the reports, and at least four. It waits for eight times the next, before it marks down an absent member or leaves out a running one.
There is no such wait for a process that has ended, or for a rack that is absent as a whole.

The first version never replaced a lost machine while the storm lasted. The likely cause is that the editor kept changing, and each began the wait anew. Now the wait also ends once the member has left pings unanswered for 16 s.

## Measured

`src/control/membership/lateness_test.cc` holds up every node again and again, at random: its process, or all its packets. One hold in thirty is five times the usual. Each figure is of ten seeds, on a fake clock, with 20 nodes unless it says otherwise.

| | Before | With the wait |
|---|--:|--:|
| Nodes of 40 taken out in 12 s, with holds of up to 0.5 s | 0 to 7 | 0 |
| With holds of up to 1 s | 2 to 10 | 0 |
| Edits of the map in those runs | 25 to 145 | 1 to 5 |
| A rack is lost in the milder storm: seconds until it is marked down, median and range | 4.1 (2.1 to 6.1) | 3.0 (2.0 to 10.7) |
| **One machine goes silent in it** | 1.5 (0.7 to 5.6) | **16 (13 to 18)** |
| One goes silent 8 s after it | 0.8 (0.7 to 1.5) | 1.1 (0.7 to 2.4) |

So the price is the failover of a single silent machine during such a storm. Reads and placed puts go round it meanwhile, and named puts to its partitions can time out.

## The wait was removed

The table above counts nodes taken out, which no caller sees. And 16 s is longer than a call's default timeout of 10 s.
On [250 machines](250-machines.md#the-third-series) the wait was in force under ordinary load, where a paused node kept its place for 5.7 s. Each start still took out 17 nodes or more.

So another model compared caps on the wait, by failed and slowest calls. The trial is the commit "Time puts in a late cluster, for each cap on the editor's wait".
It uses the same storm. For 20 s, a put begins in each of 24 partitions every 25 ms, and fails if it waits over 10 s. A sick node is paused for 6 s in every 6.5.
Each cell has the share that failed, and the slowest put in seconds: the median and the worst of ten seeds.

| Usual hold | Fault | No wait | Cap of 2 s | Of 4 s | Of 16 s |
|---|---|--:|--:|--:|--:|
| 0.4 s | None | 0; 4.1, 6.8 | 0; 3.5, 7.0 | 0; 3.9, 5.8 | 0; 3.9, 5.8 |
| | A silent machine | 0; 4.4, 8.1 | 0; 3.7, 7.3 | 0; 5.7, 8.8 | 2.9%; 17, 19 |
| | A sick node | 0.22%; 6.1, 13 | 0.25%; 5.3, 13 | 2.0%; 11, 22 | 2.9%; 14, 26 |
| | A lost rack | 0; 4.9, 7.3 | 0; 5.9, 8.2 | 0; 5.4, 9.8 | 0; 6.3, 8.9 |
| 0.8 s | None | 1.7%; 12, 17 | 0.78%; 11, 15 | | |
| | A silent machine | 0.38%; 9.5, 14 | 0.12%; 8.8, 13 | | |
| | A sick node | 1.8%; 14, 23 | 1.7%; 14, 19 | | |
| | A lost rack | 2.7%; 11, 20 | 2.7%; 13, 22 | | |

The longer caps had lost by then, and were not run in the worse storm. With no fault in the milder one, the map had 56 edits with no wait, 14 with the cap of 2 s, and 1 with the others.

Then 20 real nodes were held up at random with `SIGSTOP`, and one stayed paused. A client put and read 20 counted values a second. The three builds ran side by side, at `-O1` on six cores of a loaded machine. No call failed. These are each run's slowest call, in seconds.

| Each node is held | No wait | Cap of 2 s | Of 16 s |
|---|--:|--:|--:|
| For 0.35 s, about every 4 s | 1.5, 1.6, 0.8, 0.7 | 1.9, 1.5, 2.5, 1.6 | 3.3, 2.8, 4.0, 3.7 |
| For about a quarter of its time | 4.6, 3.1, 4.6 | 1.9, 4.6, 2.3 | 5.5, 5.6, 7.7 |

We had guessed that 4 s would be best. It keeps a sick node, which is back for a moment before each wait ends.
**The cap of 2 s is a little better than no wait in a severe storm, and worse in a mild one, where it breaks the limit of 2 s on a failover.** A large busy cluster is in a mild one much of the time.
So we removed the wait, with its reports and timers. The price is up to four times the edits in a storm, and two or three times the failures in two of the worst four cases.
One of the two [series without it](250-machines.md#the-second-series) had 40 nodes down at once, and in neither did the run with faults fail a call outside the cut rack. The build with no wait has not been run on 250 machines since.

## The nodes kept the link full

[An earlier trial](../testing/sponsors-as-a-user.md#the-storm-on-a-thin-link) blamed a thin link's storm on clients that redial every 1.5 s. So we first let that wait follow the round trips that the process had seen. It changed nothing.

A count of `connect` by process and thread, at 12 Mbit/s, then gave 25,000 to clients, 141,000 to nodes' pings and 73,000 to their knocks. The nodes went on at 6,000 a second after the clients had ended.
A node watches the member after each suspect too, so one that hears nobody came to watch everybody, and dialled each twice a second. It could also erase the registration of each.

It now watches at most five, and knocks five times a second once a machine has been silent for 1 s. These are three turns of `python -m bench.scale --nodes 48 --storm-mbit 16 storm`, at `-O1` on six cores of a loaded machine.

| | Clients | Seconds | Connections, thousands |
|---|---|---|---|
| Before | Some failed in each | 39, 37, 37 | 215, 205, 207 |
| **Both changes** | All were served | 13, 18, 19 | 31, 43, 46 |
| With the clients' longer wait too | All were served | 22, 19, 21 | 48, 45, 50 |

So "Let a dial's wait follow the round trips that its process has seen" was reverted. At 12 Mbit/s clients still fail. One run of each there, with the longer wait, made 209,000 connections with neither change, 94,000 with the limit of five, and 63,000 with both.
No node was marked down in any of these runs, with the editor's longer wait or without it. etcd is behind the same link, so they do not test that wait.

## A crawling link

A link that passed no ping in 0.5 s was taken for a cut one, while its writes, which did move, raised no complaint. Now a peer counts as slow if it leaves both pings unanswered and the data plane still hears it.
The second ping goes to its health thread, so that a node which only has hot keys can say so. In `cluster/node_on_a_crawling_link_keeps_its_place`, a writer lost 2.9 to 4.3 s of 15 in four runs, where it had lost over 8.

## Left as it was

- In the second series, nodes were told to head nothing about 40 times in the 100 s after the start. They were some 20 nodes, again and again, and writes had waited 32 ms to 1.4 s for them. They were probably slow VMs.
- One new cluster [had edited its map 69 times](../speed/why-named-keys-fell.md#the-search-is-coarse-here) by the time it was ready. The first map is made once no node has arrived for 0.5 s, and later ones join by moves. Among 60 empty nodes, none late gave 1 map, two gave 24, and twenty gave 36. That is the likely cause, but that run's logs were not read.

## Readers of one copy

In the saturated runs on 250 machines, single nodes were marked down ten times, for 0.1 to 1.7 s. One of those failed 683 reads of `copies=1`.

A member that is marked down for silence alone is now `expected` for 2 s, and its readers try again meanwhile. A process that is seen to end gets no such mark. It costs one more edit, and only in a map that has single partitions.
Each client could have timed the wait itself. But a new one would then wait for a node that was lost long ago, and each would need a ping to tell a killed process from a busy one.

On real processes, the readers of a node that stayed paused heard 2.1 s after it was marked down. A running node that is left out as slow still fails its readers at once, since it stays out for 10 s or more.

## As a user

A model that had written none of this tried it on real nodes, with the editor's longer wait off or removed. No answer was wrong, and no value was lost.

| Trial | Result |
|---|---|
| The node of a `copies=1` value is paused for 1.2, 2 and 2.4 s | `get`, `get_many`, `lease`, `contains` and new clients all wait and succeed. A client with `timeout=1` fails within that time |
| It is paused for 7 s | They fail after 2.8 s, also with `wait=30`. A batch gives its other keys. Other reads and placed puts take under 0.1 s |
| It is killed | They fail within 0.1 s |
| It is paused, and killed once it is marked down | They still wait for 2.8 s in all, probably since no node watches a member that is down |
| Eight neighbours in the map, of 20 nodes, are killed at once | All are marked down in 2.4 and 2.8 s, and no other node is |
| They are paused at once | 2.5 and 4.0 s, and no other node |
| One node of six receives 1 Mbit/s, under four writers | It is demoted in about 2 s and left out in about 5. The slowest put takes 3.1 s |
| It receives 0.3 Mbit/s, or its peers' packets to its port are dropped | It is left out as cut. The slowest puts take 4.8 and 4.4 s |
| It is paused for 0.5, 0.7, 1.2 and 3 s | It is demoted once, for 10 s, and marked down only in the last. The slowest put takes 1.5 s |
