# Failure detection and fencing

## The problem

Any in-sync copy answers reads by itself. So before a chain acknowledges a write without one of its
copies, that copy must have stopped answering, even if it is paused or cut off and has heard nothing.
Puts must also resume within 4 s of a kill, and losing etcd should not stop the cache.

## What gives a node the right to serve

**First design: the etcd lease.** A node serves for 2 s from before its last keep-alive, and the editor
drops it when the lease ends. That is safe only if etcd never ends a lease early. It can: a leader that
stalls still revokes leases when it wakes, after another has taken over (etcd issues 12528 and 15247;
Debian 12 ships 3.4.23, from before the fix in pull request 16822). Pausing one etcd member is a fault
that we promise to survive.

**Chosen: the map itself.** A node serves for 1 s from before a linearizable read that showed its map.
The editor marks a node down, and drops it 1.1 s after it has read that mark back. Safety then needs
only linearizable reads and clock rates within 10%. The lease is just a hint of who is alive, and a
wrong hint is undone for free: a node that is back within the 1.1 s keeps its copies.

| In the simulator | Stale reads when a lease ends early | Wait after the lease ends |
|---|---|---|
| Drop when the lease ends | Yes: in a directed test, and within the first 8 random histories | none |
| Drop 1.1 s after the mark | None | 1.1 s |

The first row is commit 2a07257 with the `kFenceWait` test in `chains.cc` replaced by `true`. It is the
first design's editor, with a node whose 1 s is shorter than that design's 2 s, which flatters it.
The price is 1.1 s on every unclean failover, out of a budget of 4 s: up to 2 s of lease, 0.5 s for
etcd's expiry scan, and the wait. A shorter freshness would leave less room to ride out a slow read.

## Failing over in a second

Puts took 3.0 to 3.7 s to resume: 2 s of lease, up to 0.5 s for etcd's scan, and the fence. The aim became 1 s after a
kill and 2 s after silence, with no healthy node marked down under overload. Only the last row was built.

| Design | Why not |
|---|---|
| Take a refused connection as proof of death, and skip the fence | A firewall or proxy refuses too, and the node would go on serving old values |
| A second process that says farewell for a killed one | It dies with its container, so it would help little but tests |
| Mark a node down when a peer's pings fail | A busy node, or one bad link, would be taken out |
| Put the suspicion in the map, and start the fence with it | Keeps the 1 s freshness, but an overloaded cluster would edit its map all the time |
| **A peer whose pings fail erases the node's registration, and the node has 0.7 s to write it again** | Chosen. The pings are only a hint, and the answer does not pass through the control threads |

If the pings were answered and are now refused, the 0.7 s is skipped. The fence is still waited for, so the freshness
had to fall from 1 s to 0.6 s, and nodes read etcd 5.7 times a second instead of 4. That is the price: a node whose round
trips to both etcd and the map's author take over 0.3 s now lapses, where the limit was 0.5 s.

Two things keep it quiet under load. A member is given four times its slowest recent answer, so a cluster that has slowed
is left to its leases. And a gap between the editor's readings counts for 0.1 s at most, since it may be etcd's own stall.

| Slowest put, 4 nodes, on a machine at a load of 100 | Before | After |
|---|--:|--:|
| Kill | 3.0–3.5 s | 0.78–0.85 s |
| Kill of the editor | 2.9–3.6 s | 0.78–0.87 s |
| SIGSTOP | 2.9–3.4 s | 1.68–1.75 s |

Six nodes, etcd and 144 closed-loop clients were then held to four cores for 20 s, with a read p99 of 1 s. No node was
marked down, nor in five closed-loop runs of 60 nodes. It has not been tried across machines whose links are saturated.

## Serving without etcd

The first design had each node collect a promise from every other not to edit for 1 s. That is
N x (N - 1) calls a round, 3,540 at 60 nodes, and an editor has to sit out its own promises.

Once the map is the fence, no promise is needed. If every member that is up says "I am at epoch e and
have sent no edit", then the map was still e when they were asked, which is just what a linearizable
read shows. That fact can be passed on with its age. So the map's author asks everyone, and the others
ask the author: 118 calls a round at 60 nodes.

It needs the next edit to come from a member that would be asked. The cases that took thought:

- An editor that sent an edit and lost the reply must not vouch until a read shows what happened.
- An editor that restarts marks its own old incarnation down, and would then be barred from finishing
  the job. So a map whose author is down cannot be vouched for, and anyone may edit it.
- An outsider cannot tell "no member has edited for 5 minutes" by polling, since it may miss one. It
  takes the editor's seat instead and must hold it unbroken for 5.5 minutes. Members displace it on
  sight, and a read that shows it seated does not renew their 5 minutes.

The same proof shows that the map is the newest there has been, so it is also safe to write it back into
an etcd that has lost its disk.

### With one member silent

One death during an outage of etcd used to stop every node, since the silent member might have etcd to itself, and be
editing. A majority's word would not do: the editor would then need a majority too, and could not recover from the loss of
half the machines. Leases between a chain's copies would not either, since an editor may replace a whole chain.

But one node alone can get no write acknowledged. So the rest may serve as long as no second node adopts its edits:

- Each of them promises to adopt no newer map for 0.66 s. A process that takes over an id or address waits as long.
- No member may be down, since it could return on the other side.
- A new node is listed first, and admitted once two members have adopted that listing.

The data plane did not change. The last rule has a price: if one member of four or more is left, nodes at new addresses
wait 5.5 minutes, or until the dead are forgotten. With three members that would be two losses, so there it is not used.

### When etcd is full

A head stops writing for a handover, and the edit that ends it could not be stored. An error does not say whether an edit
took effect, and etcd can apply one and then report that it is full. But every edit is guarded by the editor's seat, and a
full etcd still erases. So the editor gives up its seat, which settles the doubt, and the heads go on.

## Nodes that cannot reach each other

Complaints must last 2.5 s, by when a dead node's lease has ended and complaints about it no longer
count. Readmitting on a timer alone would stall writes again at each try for as long as the cut lasts,
so a shunned node must first reach every peer.

## What the simulator found

Real controllers run on a fake etcd and network, under kills, pauses, cuts, lost and late messages,
early revocation, drift and backward clock steps. A model data plane checks that whoever may answer has
every acknowledged write.

- **A node that never became editor** (history 3255, the only failure in 384). The reply to its
  registration was lost. It then read the key back, saw no need to write again, and never noted that it
  was registered. With no other candidate, the cluster stayed down.
- **Two guards had no test.** Of four planted bugs, vouching after an edit of unknown outcome and
  dropping a copy without hearing from a survivor both passed the suite. Each now has a directed test.
  The first needs a cut at the instant of an edit that admits a node, which random faults never hit.

## What the simulator of the whole system found

Both losses came from one wrong belief of mine: that a registration shows a running process. It shows
one that ran within the last 2.5 s, or longer if etcd was away. My own histories missed both.

- **Revival on a dead holder.** After a restart of every node, one registered and was then destroyed.
  Half the partitions were revived on it, and the other holder erased its good copies.
- **A false old snapshot** (seed 1118). A node restarted twice and stopped cleanly. The earlier
  process's registration was still there, with a lower boot count, and was taken for a return without
  data.

The rule now: no step that gives up data rests on a registration alone. The node must have acknowledged
an epoch that only a live process could have seen. After that, 6,000 seeds passed.

One window remains by design. Revival keeps one holder, because holders may differ in writes that were
in flight, so after a restart of every node each partition has one copy until it is refilled.
[old-copies.md](../replication/old-copies.md) closed it, and [late-and-lost.md](../replication/late-and-lost.md) loosened the rule for vouching.

## Real processes

The figures are in `docs/performance.md`. Four things came of taking them.

- **etcd's early revocation is easy to provoke.** It came in the second run that paused etcd's leader
  under 60 nodes. I had guessed that it would end every lease, so that the editor could tell by its own.
  The editor's survived. It marked about half the cluster down; the fence let all but two come back with
  their copies, and no answer was wrong. Those two took 1.4 s, which fits their being moved to the waking member by a harmless
  "lease not found", and waiting there for a 1.5 s write timeout. Now three absences at once earn a
  second's patience, that error changes no endpoint, and writes time out at 0.5 s until two in a row
  have failed. In the next 12 runs one node was marked down, for 0.25 s, and none lost a copy.
- **A put to a paused head stalled until it woke**, in 6 of 12 runs, though the map had moved on at
  about 3 s. The client looked for a new map only from its seventh retry, and each retry spent 0.5 s or
  more dialling. It now goes by time.
- **The timing script counted one wrong read**, in a run with one failed put. It took every put it sent
  as done, though `Unavailable` means that it may not be. It now allows either value until the next
  acknowledged put. 24 more restarts of every node had 10 such failures and no wrong read.
- **Polling is not free.** 390 requests a second from 60 idle nodes cost etcd about a core through its
  JSON gateway. At 600 nodes it would be worth passing confirmations between nodes all the time, as is
  done now only when etcd is late.

## The last copies of a repair

On 60 machines, 134 of 136 missing copies were back 9.9 s after a kill, and the last two at 16.0 and 17.1 s
([scale.md](../speed/scale.md)). The nodes logged no cut link and no node but the killed one down.

The same kill was made on one machine with `bench/hosts.sh`: 60 full nodes of 256 MiB, links of 50 Mbit/s, and
`relay` at 2,000 puts a second from a host with no limit. Each row is one run, sampled every 0.3 to 1.3 s.

| One host's link | Copies missing, by seconds after the kill | Last to send |
|---|---|---|
| As the others | 133 at 4.4, 88 at 5.6, 19 at 6.9, none at 8.0 | The node with most to send: 3.1 times the median |
| 22 Mbit/s | 86 at 5.7, 2 at 7.2, 1 at 7.5, none at 13.8 | That host |
| 12 Mbit/s, too little for its clients | 52 at 5.2, 3 at 8.4, and still 3 at 40 | That host |

So equal hosts leave no tail, and one slow host leaves one of this shape. Each node sends about 2.3 partitions and
takes as many, and repair gets only what its clients leave. In the real run the busiest machine was 95% busy against
a mean of 78%, and one lost 27% of its time to its host. That this was the cause is inferred: the run did not record
which partitions came last. No timer in `src/control` or `repair.cc` is near 6 s. A link that is heard but not
answered is made anew after 10 s, with no log line, so that is not ruled out.

Nothing was changed. With two copies a partition has one possible source, so placement cannot avoid a slow machine.

## The exact rules in 0.4.0

While etcd is away:

| Event | Outcome |
|---|---|
| etcd is unreachable | Nodes vouch for each other's map, and serve for up to 5 minutes, unless more members are down and hold data than are up. A failover waits for etcd, and so do the puts and misses of its partitions |
| A node also dies or falls silent | The rest go on. With three members, they first pause for up to 1 s if it is silent. That needs three members or more, and fewer than `--copies` that are silent or down, or only one once the cluster has [single partitions](../../docs/guides/one-copy.md#keys-and-prefixes). Otherwise all stop within 4.5 s, until the node or etcd is back |
| etcd is lost during an edit | Nodes go on with the new map if any has it, and otherwise with the old one. Puts that wait for a handover go on after 1.5 s. But an edit that leaves most holders down stalls all calls until etcd is back |
| etcd comes back empty, and every segment is gone | The nodes wait for `leasehold init`. The new cluster's versions start from the date: they are higher than the old ones, unless a partition of the old cluster had more terms than that cluster had half hours |
| One URL leads to another etcd | A node that finds no map there, or an old one, reads every URL and turns to the one that has its own |
| Every node is replaced, with new segments at new addresses | The [new nodes](../../docs/failures.md#new-nodes) wait for `leasehold forget` of each old one |
| Only members that were down are started, and the rest were killed | They wait 5.5 minutes, since the rest may be vouching for each other, or until one of the rest starts. There is no wait if more members with data were down than were killed |

To put the map back:

```
 etcd has no map, or an older one, which the node erases
   -> each node votes, with what it holds
   -> the one with the newest map proposes it
   -> each promises to follow no other etcd
   -> the proposer writes the map back
```

| If | Then |
|---|---|
| Only members that are down are missing, those with data are no more than the rest, and some node has not restarted | The rest go on after 5 s |
| Some node has not restarted, and the members that are missing or empty are too few to take writes. Those of one machine count once | The rest go on after 5 s. For a member that is listed as up, every URL must answer, and no node may run at its address |
| None is missing, and a minority have come back empty | The rest go on, if one of them has not restarted or the empty ones were too few to take writes |
| Otherwise | Those members may have taken writes under a later map, so the rest wait. Start the missing nodes, or `leasehold forget` each. A forgotten node never overrules the rest. If those that did not vote were enough to take writes, a loss is counted |
| A node with an old map or none starts on a backup before all the others | It opens no partition until that one's whole chain, and more than half of the members, have come. A map under which copies have changed then wins over one under which none has. So start etcd empty rather than from a backup |
| Parts of the cluster ran under different maps | One map wins, and takes up the other's changes to jobs, and its writes to copies that both maps have. Where both changed a job, it gets the longer `idle_ttl` and the higher limit. A loss is counted if anything may be undone |
| One URL leads to an etcd that was restored from a snapshot with another cluster id, or to one member that was made an etcd by itself | Its map is known for a copy, and is not followed. Nodes with no map of their own wait for one that has. If none is left, empty etcd |
| Nodes with no map start first | They wait for those that have one |
| `leasehold init` has founded another cluster there | Running members with objects wait, and other members exit, with their segments untouched: stop the new cluster's nodes, wipe those nodes' segments, and empty etcd again |

Running clients follow a cluster that is founded anew at their addresses, unless [the old one may yet return](../../docs/operate/deploying.md#founding-a-cluster). The calls that are then under way, or else the next one, are `Unavailable`, and say that it is new.
A `weights.fetch` that waits carries on in the new cluster, and leaves that error to the next call. So does a call that is cancelled.
