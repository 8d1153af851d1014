# Open in part: a stop in turn, and a reboot of the last machine, evicts

**Found by** a model tester of the operator's tools. Nodes that were 88% full of plain objects were stopped 0.3 s apart. The last machine rebooted, and all were started.
With no put, 21% of the objects were evicted on four nodes, and 25% on ten.

**Cause.** The last node heads a stand-in chain for every partition, so its loss turns each partition's old copies into layers to merge. Then three things moved data to full nodes.

1. The merge began on the newest layer, an empty stand-in.
2. A joiner was filled during the merge, though the second holder was about to rejoin.
3. A layer does not say that it was a stand-in, and placement counts only chains. So the lost node's own partitions are made anew on those stand-ins, and only later move to its replacement.

**Fix,** of the first two. A merge with no chain begins on the holder that came first, and its joiners are not filled until it ends. Ten nodes then lost nothing in one run, and four lose about 7%.

**Tests.** `Merge.WithNoChainBeginsOnTheHolderThatCameFirst`. The case `cluster/stop_in_turn_and_one_reboot_evicts` shows the third, and is expected to fail.

**Cost.** Such a partition gets its second copy only after the merge.

**Failed attempt.** Sorting the layers when the loss is counted changed little by itself, and made a partition wait for a first holder that was down.

**Not built.** A mark on a layer's holder that it only stood in. If the rebooted machine comes back so late that fresh chains have started, the data is still merged into those.

## With kept objects

Another model tester filled the nodes with kept objects. A merge into a fresh chain then has no room, and up to a tenth of the keys were `Unavailable` for about 50 s, until it had been turned round. None was lost.
If the nodes are started one at a time, the empty one is not ready while such a repair is stuck and a later node is down. Neither has a case of its own.

| Design, not built | Why not yet |
|---|---|
| Once every layer is back, a chain that came later than a layer's holder gives way, as it does when nothing was lost | It needs a note in the map, or it would undo a merge that was turned for room. And a second loss would then take the newer puts too |
| An empty node does not wait for a stuck repair while a holder is down | A rollout would then go on past partitions that have one copy |
