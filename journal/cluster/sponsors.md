# Serving on the word of sponsors

## The problem

A node served for 0.6 s after a linearizable read of etcd, so it read 5.7 times a second, and renewed its lease 2.5 times. Three things followed.

- On 250 machines etcd took a whole core, loaded or idle.
- A rack that took etcd's leader along stopped every partition for the election. Vouching could leave out one silent member, and a rack has many.
- Only the map could fence a node, so the fence followed the detection. [A paused node](a-paused-node.md) held puts for 1.44 s.

## Options

Only the last row was built. The others were rejected by reasoning.

| A node takes its time from | Why not |
|---|---|
| Its chains' other copies | A node whose partner is paused, or in the lost rack, loses its time just when its reads are needed. A pair that is cut off together vouches for itself. A partition with one copy has nobody, and a node in no replica set has dozens |
| Its watcher in the ring | A lost rack stops as many nodes outside it |
| The map's author, who passes its reads on | One node answers all, and it may be in the rack |
| Three members that are worked out from the member list | A new editor cannot know which three a stale node is asking |
| **Any two of three members that the map names** | With the three in different racks, no one rack stops a node or delays its fence. The data plane does not change, and chains do not matter |

## The argument

A sponsor's word says that its map has the ward as up, since the epoch that the ward names. The ward serves for 0.6 s from when it asked the second of two. The editor drops it once two of three have adopted the map that marks it down,
and have given it no word for 0.66 s. A paused node has asked for none, so that time has already passed when it is noticed.

| Hole | What closes it |
|---|---|
| The ward is cut off with two sponsors | A word holds only for 4.5 s after a read of etcd. The editor waits 4.95 s |
| It is stale, and asks sponsors that the map has replaced | They stay listed as former ones for that long, and are counted |
| It has no answer from its sponsors, and reads etcd instead | It first leaves a notice in etcd, and a read counts only if it shows that. The editor then waits 0.66 s, as before |
| It had time from a sponsor that has just ended, or from etcd while it had too few | Each change of the list starts every sponsor's 0.66 s anew |
| All but one vouch for a map that the one has replaced | Such a promise gave 0.6 s, and still gives only that. It does not renew the 4.5 s |

Two places outside the control plane assumed that a node which is up is at most 0.66 s behind the map: a new head of a queue that hears nothing from the old one, and a copy's claim about which terms recent writes have. Both now allow 4.95 s.

I first meant a node's registration to be its notice. But a registration may come and go between two of the editor's readings, and a key that only its node erases cannot.

I also meant to ask two sponsors, and the third only when one was late. The third would then report its ward as unheard all the time, and each late answer would cost writes to etcd. Asking all three in turn takes as many calls.

## Measured

These are real processes at `-O1`, on two to four cores of a machine with a load of 50. The faults are `python -m bench.faults`'s. No answer was wrong.

| | Before | Now |
|---|--:|--:|
| A node of four is paused, at 80% of the peak: slowest put, s | 1.44, from [an earlier run](a-paused-node.md) | 0.82, 0.83. For the editor, 0.85, 0.83 |
| The same: the worst p99 of a second of `relay`'s puts, with the backlog and the return, s | | 0.98 to 2.06 |
| A rack of two nodes in eight is cut off with etcd's leader, at a low load: slowest call on other partitions, ms | About 2,000, on VMs | 8, 9, 13 |
| The same: slowest put on the rack's partitions, s | 6.3, on VMs | 2.7, 3.3. With the editor in it, 3.2 |
| 24 idle nodes, in turn: etcd's CPU, ms a second | 174, 145, 143 | 73, 69, 69 |
| The same: each node's | 17.6, 16.0, 16.4, at `-O3` | 18.2, 18.4, 18.0 |

**A rack's failover misses its 2 s.** The election takes 1 to 2 s of it. The first dead node is then marked down within 0.6 s as a rule, but the last waits up to 1.9 s for some one node's write, which may have gone to the member that was lost.
I guessed that the 1.5 s timeout after two failed writes was the cause. "Keep the short timeout for writes to etcd while reads fail too" gave 1.8, 2.8 and 3.7 s, which settles nothing, and was reverted.
[Giving up the calls that the election has swallowed](../testing/sponsors-as-a-user.md#a-racks-failover) later took the median from 3.2 s to 1.8 s. Sponsors could also erase a registration, as only the watcher does now.

**An idle node costs no less.** A call to a peer wakes three threads, and ten of them take about what six requests to etcd did. Asking a sponsor and pinging the next member could be one call.

## What it costs

- A node that goes silent together with two of its sponsors is replaced after 5 s, where it took 1 to 2 s. Spread over racks and machines, that takes two faults at once.
- A stall of 0.85 to 1.3 s now costs a node its place until it has caught up. Before, it was marked down and up again, and kept its copies.
- Each node makes ten more small calls a second.

## Checks

`src/control/membership/sponsors_test.cc` has a history for each hole, and random ones. The simulator's `--racks` cuts nodes off with their sponsors, and from them. Thirteen planted bugs, one for each guard, are all caught: seven by a stale read, and six by a test of the guard itself.

## The exact rules in 0.4.0

Each member has three **sponsors**: other members, on different machines and racks where there are enough. It asks one every 0.1 s whether its map has the member as up, and answers clients only for 0.6 s after two have said so.
That holds for 4.5 s after a linearizable read of etcd, which it makes once a second. So no one node, machine or rack stops it, and nor does an election in etcd.

A node is replaced in its chains only once it cannot still be answering. That rests on clock rates that differ by under 10%, not on pings or on etcd's leases.

Each member also pings the next, and holds a lifeline to it: an idle connection that the other never closes in order while it may serve.
A thread of its own answers pings and wards, so they do not wait behind clients' requests.

| The node | Evidence | It is replaced |
|---|---|---|
| Is told to stop | It stops answering reads, says so, and goes on with writes | At once, and then it exits |
| Is killed, or crashes | Its kernel closes the lifeline | At once |
| Refuses connections | A firewall may do that too | 0.66 s after its sponsors last heard it |
| Is paused, or on a machine that has gone silent | It leaves a ping unanswered for 0.2 s (longer if it has been slow of late), and two sponsors have not heard it for 0.83 s. While many nodes are short of cores, a paused one has 2 s | At once |
| Runs, and cannot reach etcd | Its 2 s lease has ended, and 2 s more have passed | Within 0.66 s |
| Falls silent together with two of its sponsors | The same | 5 s later |

With fewer than four members up, or while its sponsors do not answer, a node reads etcd every 0.175 s, and answers for 0.6 s after each read. A silent machine is then replaced in about 1 s, and a paused node in 1.5 s.

Only a close that the node's own kernel has signed counts. None arrives through a proxy or a translation of addresses, or from a kernel without TCP MD5 signatures, so a crash then counts as a refusal or a silence.
A node cannot leave first if it has an only copy, or a partner is stopping too. It then finishes the writes that it heads, for up to 2 s, and is replaced once it has stopped.
