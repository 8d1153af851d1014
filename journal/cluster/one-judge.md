# One judge of lateness

## The problem

On 60 machines, overload had running nodes marked down about 150 times, and up to 22 at once. Each return met 3,000 dials, and each edit restarted the clients' sweeps.
With no fault, nodes were left out as slow after every fill, once for a wait of 28 ms.

Four steps of the planner could take a running node out: for absence, cuts, stalls and slowness. Three had an excuse for overload of their own, each with holes, and the one for cuts had none.

## The design

`planner/judge.h` has one rule for all four. Every member has one figure, its lateness, which is the most of these:

| Evidence | From |
|---|---|
| Its longest silence of the last 5 s, from 0.625 s up | Two of its three sponsors |
| 0.625 s if it is uneven, and 1.25 s if it stalls | Itself |
| How long writes wait for it | The peer that names it as slow |
| How long it has been unregistered, if some sponsor hears it | The editor |
| The age of the complaints about it, if it is among those that explain the cuts | The editor |

The judge leaves out the worst rack or machine, and takes the second worst of the rest, or the worst past one in 50. Three times that, and 5 s at most, is its patience. In a calm cluster that is 0, so no time changes there.

The sponsors hold the memory, and not the editor. An editor loses its seat after 0.2 s of silence, so in a storm it changes all the time.

## What was tried

The storm is that of `membership/lateness_test.cc`: 20 nodes for 12 s on a fake clock, ten seeds each. One machine is then lost. "No patience" is this build with the factor at 0.

| Usual hold | Nodes taken out: no patience | With the judge | Seconds to mark the lost machine down: no patience | With the judge |
|---|--:|--:|--:|--:|
| 0.4 s | 2 to 9 | 0 or 1 | 0.3 to 2.9 | 1.9 to 5.9 |
| 0.8 s | 4 to 11 | 0 or 1 | up to 5.9 | 3.8 to 7.9 |
| 1.2 s | 4 to 7 | 0 to 4 | up to 9.4 | 4.0 to 10.2, and once over 20 |

When four of twelve nodes in four racks paused for 1.5 s, some were marked down in 20 seeds of 20, and now in none.

| Step | What happened |
|---|---|
| Count absent registrations as late | Rejected by reasoning. One node that is cut off erases five sound nodes' registrations |
| Take only the word of two sponsors | A paused node may have two paused sponsors, so one seed of three failed. One word now counts if the others are absent too |
| Count silence only while the sponsor runs | In the worst storm the lost machine stayed for over 20 s in up to two seeds, and often for 10. Once a sponsor has run for 0.625 s without a call, the whole gap counts |
| Count every long absence | A cluster that started without three dead members waited 5 s for them. A member that no sponsor has heard is not late |
| Wait, and then fence | A node that was cut off with two sponsors held puts for 10 s, where 7 are promised. It is now a suspect from 2 s, so the two waits overlap |
| In an overload, leave out no more than one in 20 for cuts | A model tester gave four nodes of twelve a small MTU, and puts failed for good. A member whose own pings fail is now no sign of overload, and the bound ends after 20 s |
| Treat a lost rack like the rest | It stayed for over 7 s in a storm. A rack of three or more that is all silent goes at once |

[The earlier wait](late-all-over.md) was eight times the usual delay, began at delays of 0.25 s, and could last 16 s. It also began anew for a sick node that was back for a moment. This one goes by that node's worst silence of the last 5 s.

## Busy is not cut

A node that left writes unanswered for 7.5 s was taken for hung. The peer that waits now sends it a full-sized health check, and keeps quiet if the answer says that every control thread has turned in the last 4 s.
That excuse ends after 20 s, since a fault may spare the connection for health. A complaint stands until an answer comes, so real failures are no slower.

Sending the survey's pings to the health thread was rejected. Their misses are what tells a hung node from the peer that complains of it.

## Slow nodes

No signal tells a node with half of what it needs from the slowest of a closed loop. So we considered deleting the stage that leaves one out. But a link that has all but stopped would then fail puts until an operator came.
The stage stays, for a node that has held up writes for over 2 s, for a second, after it has lost its heads. That is worse than a failover. Demotion begins at 0.1 s.

## What it costs

- A silent machine in an overloaded cluster is replaced after 2 to 8 s, as in the table. So are three machines in different racks that go silent together.
- A slow node with waits under 2 s keeps its copies. In `cluster/node_on_a_crawling_link_keeps_its_place`, four writers spent 14 s of 15 in puts of over a second, where they had spent 3 to 4.
- Sponsors write to etcd when a ward's lateness changes, eight times at most for one silence.

None of this has run on separate machines yet.
