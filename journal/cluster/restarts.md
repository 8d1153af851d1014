# Restarts

## The problem

A routine restart cost more than losing the machine. Repair began at once, so a node that was back in a second found its
share being copied elsewhere, and was then given a new one: 1.8 times its data moved, and near-full nodes refused puts or
evicted a fifth of their objects. And a node said `ready` as soon as it was a member, so restarting three nodes with no
segments, one by one, lost 285,000 of 300,000 kept objects.

## Putting repair off

A write still needs `copies` nodes, so something has to stand in for the absent one. A joiner already did: it takes every
new write, and is filled in the background. So the whole change is that it is not filled while the member is awaited, and
makes way if that member returns. It then becomes an old copy, and the count in [old-copies.md](../replication/old-copies.md) holds as it is.

| Design | Why not |
|---|---|
| Acknowledge on one copy meanwhile | Breaks P7 |
| Hinted handoff, with a log of missed writes on a third node | A second kind of holder, for reads and merges to know of |
| Fill at once, but only into free room | Evicts nothing, but still copies the share |

The wait belongs to the node: 75 s with a segment, 5 s without. A new member ends it, and takes the stand-ins' places.

**The exposure.** For a machine that is really lost, at 400 GB with four partners, the window for a second loss grows from
186 s to 261 s. If each machine is lost once a year, the chance of it goes from 2.4 to 3.3 in 100,000. For a restart it adds
nothing while the tombstones fit, since the old copy and the stand-in together hold everything. A node of 256 MiB under full
load outgrew them in seconds. Its old copy then still saved the fill, but no longer covered a loss until there were [checkpoints](../replication/checkpoints.md).

## Catching up

An old copy asked the head about each value, and was then offered each: two messages an object, and the second at 131,000 a
second. A log of missed writes, as in Ceph, would have to survive its keeper's restart and a full table. Digests of ranges are
smallest, but under load nearly every range differs. So each side sends pages of 1,024 versions, and gets back which match. A
version names one value, so no key is sent or read. Fills also stopped sending tombstones, except above a layer.

From `src/control/figures/restart.py` at `2f4e674`, on three nodes of a shared machine at a load of 60 to 90. Each was run once.

| Objects on the node | Writes that it missed | Sent to it | Whole after its return |
|--:|--:|--:|--:|
| 3 million | About 66,700 | 66,845 | 1.5 s |
| 15 million | About 666,700 | 667,030 | 7.7 s |

## What ready means

"No copy is missing anywhere" is safe, but a cluster that has stopped could never be started one node at a time. So a node
waits only for repair that is under way, and never for a node that is down. One that has kept its segment waits only for
its own copies. One on a new segment waits for all, even a repair that has no room, since the next node may lose its data too.

That was not enough on paper. A pod that is killed and comes back at a new address can be admitted while its predecessor is
still listed as up, and the map then looks whole. So a node on a new segment also pings every member once.

## Headroom

A fill is refused once kept objects take 90% of the receiver. One limit would not do: a node that comes back empty to a cluster
at 93% could never be refilled. Exempting old copies would not either, since a joiner that is turned away and tried again is
one. So the limit is 98% for a node that has not had all its copies since it came up.

The first version read the bytes that the store files as kept, and a test filled a node to the brim all the same. Values are not
filed there while they are being sent, and a survivor both sends and receives.

## Versions after a rebuild

A version is a 20-bit term and a 44-bit sequence. With etcd and every segment new, only the wall clock is left to go by. A first
term for each half hour, and a sequence that starts from the time within it, keep versions rising unless the old cluster had
more terms than half hours. A term for each second would need 30 bits, and so sequences that wrap every three days. Ordering by
the clock alone would make P6 rest on clocks. Neither was built, so a cluster that is rebuilt within hours of its first start,
after failovers, can still begin lower.

## The exact rules in 0.4.0

The replacements take only new writes until the node's `--rejoin-wait` is over, or a new node joins in its place: each ends the wait for one.
Nodes that went down together are awaited from the last return among them. A new editor goes on with the wait, and time in which no member ran does not count.
Each is then filled from the copy before it, and answers reads.

"Empty" means a new segment on the same machine, at the old address, or a copy of a segment from before the node's last
start, clean stop or failover. A later copy is exposed by the rest of its chain. If those are lost too, or there is
only one copy, nothing can tell it from the real one, so never restore segments from backups. A node on a copy exits if the original is running at another address.

A node serves as soon as it is a member. It prints `ready`, and `/readyz` answers 200, once the next node can be
restarted. It never waits for a node that has been down since the whole cluster was, so a stopped cluster can be started one node at a time, each within `--rejoin-wait` of the last. Once it has been
ready, `/readyz` stays 200; the `ready` statistic says whether it serves just now.

| The node has | It waits until |
|---|---|
| Copies on its segment | They are in sync again, and so are those that it sends to a node that came back empty. It does not wait for one that has no room while another of its holders is down, or any member is awaited |
| No copies, or had none when it joined and has restarted since | Every member that is listed as up has answered a ping, and no repair is under way or stuck anywhere. At a new address it may stand for any member that is down, so it also waits for repairs that are put off: start such a node last. A repair has not ended if its source is down: start that node, or `forget` it |

Either kind also waits for copies that share a machine or a rack to move apart, if the nodes that are up allow that. And if it is to head chains, it waits
until it heads some, unless a repair elsewhere holds that up.
With `--copies 1`, a node with no segment must be drained before it is stopped, and the drain undone once it is back.
