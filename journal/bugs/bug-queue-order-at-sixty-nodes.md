# Takes passed over older items in a large cluster

**Found by** a model tester of a cluster of 60 nodes.

**How it showed.** About 1% of takes broke the bound on order, by up to half a second.

**Cause.** A node told one peer at each tick, so a lap of 59 took 1.18 s, and an advert's age stood still. A node that a taker was sent to
also gave it whatever it had, though its old items had gone.

**Fix.** A lap takes at most 16 ticks, and an advert ages, so a home has an upper bound on every node's oldest item. A lead says how old
that item must be, judged by the next best node. If it is younger, the taker asks its home again.

**Test.** `SixtyNodes.NoTakePassesOverAMuchOlderItem` runs 60 matchers: 85 to 121 of about 3,500 takes broke the bound before, and none after.
The case `queue/takes_pass_over_older_items_in_a_large_cluster` needs more than four cores.

**Cost.** A node with a backlog sends four adverts in a tick at 60 nodes, not one. A lead that is out of date costs two more round trips.

**A failed attempt** had only the quick lap and the ageing, and was ten times worse: 694 of 4,206 takes, against 30 of 3,866. The likely reason is that
every home then sent its takers to one node, and all but the first got its young items.
