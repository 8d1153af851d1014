# When a placed put leaves its host

## The problem

A placed put goes to its writer's own pair, which saves a crossing of a link. The first version left it only on a refusal or on a guess, and that failed in three ways.

- A pair evicts before it refuses. One host that wrote half as much as six nodes hold lost values while two pairs were empty.
- A writer guessed from its own last puts how long silence is normal. A new one had to allow 1 s, or it sent its first puts twice on a loaded cluster.
- A host whose partner had half the link fell seconds behind.

The opposite failure matters as much. On [real machines](polling-on-separate-machines.md) bytes on links decide the rate, a healthy closed loop has waits of 0.2 to 1.1 s, and hosts differ by twice. No put may leave its host then.

## Who decides

| Option | Why not, or why |
|---|---|
| Each reply to a put reports the node's room, as first designed | The report comes after the eviction. A first call of 1,024 values, a command that puts once, and 50 writers on one host all outrun it |
| The same, looking ahead | Among old values that were read, the victims' age falls from an hour to a second at one put. No smooth figure foretells that |
| Nodes tell each other | That traffic grows with the square of the nodes |
| Try other chains with the values themselves | A refused batch has crossed a link for nothing |
| **The put carries bounds, and the node refuses it before it evicts** | Chosen. It is exact for a first call, and costs 13 bytes. A refusal by the own node wastes only a copy in shared memory |

After a refusal the writer asks some chains for their outlook, and sets its bounds by the best. Where all are alike the bounds let its own node pass, so it does not ask again until they have aged.
A new writer assumes that the others are empty and idle. A full node whose values are read in time is within even those bounds.

## What counts as short of room

- **Only unread values.** A host that writes ten times as much as the rest, and is read in time, loses nothing by staying.
- **Twice the age.** A first rule sent a put to any node whose next victim had been read. With 1% of values never read, each node would soon have one at the front of its queue, and refuse for ever. That rule now holds only where most of a node is unread, and the other's victims are no younger.
- **A margin for the evictor's leeway.** A test with mixed sizes lost one unread value though older read ones were left, since a put that tidies may take a victim that is a sixteenth younger. The warning now comes a twelfth early.
- **The last eighth.** Kept values of one host could fill its pair, and named keys that hash there have no other place.

A job has one queue for read and unread values, so its account now has the unread bytes, and whether each shard's oldest is unread.

With the refusal switched off, one host lost 512 of 1,024 values in its first call, 4 of 10 large ones, 145 of 400 in a job, and all 256 beside a queue. With it, none.
Where six hosts wrote alike through three turnovers, at most 0.2% of values left their host, whether or not they were read.

The outlook reads all 32 shards' queues, which took 4.8% of a node's time in batches of 100 bytes, at `-O1`. One outlook now serves the values that follow it, up to 1/1,024 of the room, and takes 0.4%.

## Silent or loaded

A put that has heard nothing for 10 ms, plus three times its slowest recent put for each MiB, asks its chain's nodes and two others. It leaves only if one of its own is silent while another answers at once.
Bytes that leave its socket, and a head that hears its next copy, overrule that. The old guess remains only as a ceiling of 1 s.

| Tried | Result |
|---|---|
| The head's word counts if it heard its partner within the whole patience | The simulator passed a paused node in 47 ms, against a limit of 30. An age of 11.2 ms was cut to 11. Half the patience gives about 22 ms |
| Answers alone as evidence | On links of 200 Mbit/s two new clients, of 32, left a healthy chain. The likely cause is that their question to the partner waited behind the head's bytes |
| The head also reports its usual wait, and whether the partner's kernel is taking bytes | No new client did so in the next two runs. One put of the slow host itself went elsewhere, after 2 s |

Six hosts in namespaces relayed 1,500 objects a second each, on four cores of a machine with a load of 55 to 75 (`bench/placed_hosts.sh`). That was not set from a peak, which such a machine does not have. Times are for hosts other than the one that was cut off.

| Fault | The attempts that met it took, ms | Each host's slowest put, ms |
|---|---|---|
| Kill | 0 to 50 | 53 to 100 |
| Pause, twice | 40 to 86, and one of 186 | 96 to 533 |
| Silence, three times | 41 to 82 | 87 to 881 |

So the detour is within 100 ms, but the slowest put was not shown to be. Hosts that had no part in the fault were as slow, and in the runs that logged slow calls most of those came after the fault had ended.

## A slow partner

Eight hosts had links of 200 Mbit/s, and one had half of that. Each offered 235 objects a second, which is 70% of the closed loop's rate. Each row is one or two runs of 8 or 16 s.

| The own chain is left if | The partner's put p50, ms | Others that left |
|---|---|---|
| Never | 2,483 | |
| Its wait is 4 times the others', or 32 times if theirs are over 20 ms | 1,325 | Not logged |
| It is also 90% busy, and the factor is 4 while others are under 80% busy | 990; 1,552 | Four of six, in bursts |
| The factor is 6, and it stays away for six waits | 780; 1,376 | One put |
| The factor is 3 while others are under 80% busy, and it stays away for 1 to 4 s | 1,887; 377; 646 | In the run that was logged, 4% of the other six hosts' batches |

The first rule was a wrong guess. On such links a lone batch takes 70 ms, so 20 ms says nothing of load. The share of the time in which a head is owed an answer does.
The second rule came home after 0.2 s, since a chain that has been left looks idle, and each return cost every writer a second.

The last rule is kept, but its gain is modest and its runs differ widely. The partner put 255, 224 and 208 objects a second, where with the factor of 6 it put 211 and 172. Offers are random, so healthy hosts range from 192 to 307.
Its batches took 360 ms elsewhere and 527 at home, since they still cross its own link. For the slow host itself, and for healthy ones in a burst, leaving was a loss: about 1,100 against 560 ms, and 500 against 240. A byte crossed 2.4 to 2.6 links.
A writer cannot yet tell whether its own link or its partner's is the limit. Comparing its puts' times at home and away would tell, and was not built. A partner with half the CPU was not tried.

## Crossings

Once every node heads, a byte crosses 2.3 links among eight saturated hosts, as with memcached placed alike. The least is 2.29 there: one copy, and 1.5 reads of which six in seven are remote.
With the slow host in a closed loop it is 2.3 too. A log of that run had 61 comparisons by 32 writers, and none made a put leave its host.

## What `reads=` still costs

A value of `put_many_under` may now have its own retention, so the benchmark makes one call for a batch. Six hosts each put 1,000 objects a second, twice in turn, at `-O1` on a busy machine. No sustained rate was measured.

| For an object | Plain | `reads=` |
|---|--:|--:|
| Writers' CPU µs | 17, 18 | 14, 15 |
| Readers' | 146, 150 | 149, 163 |
| Nodes' | 179, 195 | 243, 259 |
| Crossings | 2.2, 2.3 | 2.6, 2.6 |

The whole costs a fifth more, and nearly all of that is in the nodes. Writers are 5% of it, and their profile is flat, so nothing more was cut there.
Only a head grants such an object, and that is on the writer's host. So a reader never uses its own host's copy, which matters among six hosts and hardly among 60.

## The rules in full

These are the details as of 0.4.0. [The manual](../../docs/guides/placing.md#spilling) has what a user needs of them.

One host may write far more than the rest, or have a slow partner. Its node then turns its puts away before it evicts anything for them. The writer asks up to 12 chains how they stand, and uses those that are clearly better.

| The caller's chain | Gives way to a chain that |
|---|---|
| Is about to evict a value that nobody has read | Has free room, or keeps its values twice as long |
| The same, and most of what it could evict is unread | Also one whose next victims have been read, and are no younger |
| Has under an eighth of its room free or evictable. Named keys need that, since they have no other place | Has a quarter of its own room more than that |
| Is copying 90% of the time, and takes over 20 ms for a write | Keeps up, if most chains are idle a fifth of the time and take a third as long. Where most are busier, the factor is 32 |

In a job, room means the job's share of each node as well, and an unread value that the share would evict counts as [an eighth as old](../bugs/bug-job-loses-values-beside-full-nodes.md). The items of a queue with no `limit` spill by the first three rows.

A writer that has left its host asks again up to five times a second, and returns as soon as it can. It leaves a slow chain for 1 to 4 s. Where all chains are alike, puts stay on their host.
They send no extra message while values are read in time. If every chain is past one of those rows, each process asks four of them once for each turnover of the memory, and at least every 10 s.
It asks again after a change of the map, or if a chain was silent. What it learns holds for one job and one `near`, and not for far smaller values.

Only a chain's head turns away a value of under 4 MiB. Outside replica sets, a later copy may be fuller than its head, and evict.

### When a chain is full or silent

The values that a chain has not taken go to another, under new names.

| The chain | Then |
|---|---|
| Has no room | Others are tried. A put is `Full` only once every chain has refused a value that was no larger. With `wait`, it waits in one place after six refusals. Meanwhile it asks eight other chains about every 0.2 s, and moves once one has room |
| Is down, or refuses the connection | The put goes elsewhere at once |
| Is silent | After 10 ms, plus three times what the slowest recent puts took for each MiB, plus 0.5 ms for each MiB of its largest value, the put asks the chain's nodes and two others. It goes elsewhere if one of its own does not answer in that time again, while another answers at once. That makes 20 ms on a calm cluster, and 80 ms for a new client. The process avoids that node until it answers, for at most 4 s at a time |
| Is only loaded | The put stays while its bytes move, while the head hears its next copy or sees it take bytes, or while other nodes are as slow to answer. Even so it goes elsewhere after 1 s with no progress, or more where puts have been slow. A head has 4 ms more for each MiB of a large value |
| Is the only one, as on a lone node | The put retries under its name until its `timeout`, as `put` does |
