# Spilling and even heads, tried by a model that did not write them

A model used placed puts on real nodes for about 45 minutes, starting at `d470a446`. The build was `-O1`, and the machine had a load of 55 to 135 on 32 cores, so times are rough.

## What broke

A writer that has been turned away compares some chains. If they are alike it relaxes its bounds, and its node then evicts for it. All but the last of these finds were one mistake: that finding was applied to more than had been compared.

| What was tried | What happened | Now |
|---|---|---|
| One process writes to jobs `team/a/`, which is full, and `team/b/`. Likewise `job1-` and `job2-` | 288 of 800 unread values were evicted from a job that was half empty. A prefix's first segment stood for its job | None |
| One put of 31 MiB that fits nowhere, and then small values | 373 of 800 were evicted beside two pairs with room | None |
| The only roomy pair stalls for a moment | It was left out of the next comparison. 200 of 200 later values went to full pairs | At most a tenth, by the case's limit |
| A writer whose own host is full gives `near`, among 20 nodes | 52 of 76 puts went to the chains that were better than its own host, and not to that one | None |
| All pairs are full, and then the others are emptied | 240 older unread values were evicted at home. That could last for a turnover of the node | It lasts for up to 10 s |
| Four nodes, of which two are nearly full. A third host writes | 25 of 120 unread values were evicted by later copies, which see no bounds | Open |

### Choices

- **How a writer knows its job.** Clients' maps have no jobs, since a job's secret must not reveal the others. Keeping a comparison for each whole prefix would cost a refusal and a comparison for each new prefix, and programs have one for each step or sample. So a node's outlook says how many bytes of the key decide its job. With no jobs that is none, and all prefixes share one comparison.
- **Sizes.** A comparison holds for values of at least as many whole MiB, and an attempt takes the bounds of its smallest value. That alone mended only the batch that held both sizes. The refused value had also put every chain on the list to avoid, so the next comparison saw none but the home. That list now has sizes too.
- **Chains that were not seen.** The first draft compared again five times a second while any chain was avoided. It missed chains that were absent from the map, and asked even where nothing was at risk. Now such a comparison lapses after 0.2 s, as does one of another map. Only a node that is about to evict then costs a message.
- **Later copies.** A head would need its next copy's outlook, for each job. Or a later copy would refuse a write that the head has already evicted for. Either changes the messages between nodes, and was not built. In a replica set both nodes hold the same values, so this matters below six nodes and for stray partitions.

## A batch was refused beside room

`Placed.ABatchThatIsLargerThanAPairFillsThemAllAndTheRestIsRefused` failed in 4 of 50 runs under load, and in 10 of 100 with the changes above. Three or four more values fitted after the batch had been refused.
Since both nodes of a pair head, one attempt can send values to each. The likely cause is that they hold room on one node and are refused on the other, in both directions.
Such a refusal no longer rules the pair out, and later attempts enter it at one end. The test then passed 80 of 80 runs. Chains that share only some of their nodes can still cross.

## The simulator's clients were on no node's host

The simulator now ends each seed on small nodes with a new writer on one host. No head may evict an unread value while some chain is half empty. The check has one job and no fault, so the bug cases guard the finds above.

Its first form passed 1,100 seeds, but with spilling switched off it failed only 1 of 40. A trace showed the writer's puts spread over all nodes. Simulated clients were given a node's address as their host's name, and the map has the host's number. So neither they nor `near` had ever matched a node, in the placed load or in the timed queues. With the right name, 15 of 40 seeds catch that mutant.

Two of the next 3,400 seeds failed. In one, a move had erased the key, so the check now ends at a change of the map. The other was a bug. One busy answer made every chain that shared a node with that one a suspect, and suspects ranked behind the chain that had just turned the put away. The put went back there seven times, and then evicted. A better chain now comes first.

## What held

- One host wrote 70 to 75% of the cluster and lost nothing. That was on 3 to 7 nodes, with one to three copies and with unequal memory. It used single puts, one call, 32 threads, 16 clients, forks, asyncio, `near`, and sizes from 64 B to 20 MiB.
- On 40 nodes it lost nothing at 75%, and 10 of 4,608 values in one call of 90%.
- 20,000 concurrent asyncio puts spilt with no loss or leftover. So did 100 jobs in one process, a job's own secret, `tensors`, and queue items.
- Five runs of 25 to 35 s spilt kept and counted values through pauses, cuts, kills and stops, and cancelled some calls. Of 365,000 values none was lost, wrong or left over.
- Drains and joins beside a spilling writer failed no call, also with racks and two nodes on a host.
- Six clusters of 6 to 13 nodes were founded by `8edbc661`, with one to three copies and with racks. Within 10 s of the upgrade each host's puts entered at its own node, and takers had even shares. A queue with a limit of 64 MiB reached 78 MiB meanwhile, since items that change heads are not counted.
- After 18 restarts, heads were within a quarter of each other by 3.1 s after `ready`.
- New clients with 2% of packets lost failed no call and left nothing. With 8% lost and nodes taken out, 2 to 5 of 140 unread values were evicted, for a cause that was not traced.

## The slowest put through a fault

The goal of 100 ms at 70% of peak is still not shown. The machine had no steady peak: at the rate that `bench/placed_hosts.sh` chose, runs with no fault had slowest puts of 0.3 s and 4.6 s.
These are six hosts at 1,200 objects a second each, which is about a fifth to a quarter of the closed loop's rate. Each row is one run.

| Fault | The slowest put of the five other hosts, ms |
|---|---|
| None | 28 to 62 |
| Pause | 22 to 80 |
| Kill | 32 to 103 |
| Silence | 62 to 221. The logged ones came together, as the link returned and that host sent its backlog |

A partner that ran for 2 ms in every 42 got the puts of three light writers for 8 of 10 s. They made 66 calls a second, where they had made 490. Each took about 43 ms. The head was probably just under the 90% of busy time that spilling needs.
With stalls of 120 ms, or a cut between the two, puts left at once. The slowest took 245 and 75 ms.

Not tried: a partner with a slow link, delayed links, clusters of six or more founded by a release, and separate machines.
