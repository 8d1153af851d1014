# A stop in turn, and a reboot of one machine, evicted

**Found by** a model tester of the operator's tools. Nodes that were 88% full of plain objects were stopped 0.3 s apart. The last machine rebooted, and all were started.
With no put, 21% of the objects were evicted on four nodes, and 25% on ten. Another model tester filled the nodes with kept objects: up to a tenth were then `Unavailable` for about 50 s.

**Cause.** A stop in turn leaves each partition on several stand-ins, and the last node heads them all. Its loss turns every holder into a layer to merge. Data then went to full nodes in five ways.

1. The merge began on the newest layer, an empty stand-in.
2. If the machine came back after fresh chains had started, as after any real reboot, all the data was merged into those.
3. Nothing said that a holder had only stood in, so it got the second copy ahead of the lost node's replacement.
4. Placement counted only chains. In a merge, those lack the second holder and have a joiner that will leave.
5. With no margin left, the second holder's copy was given up as soon as its layer had been read.

**Fix.** A copy that comes in above a layer is marked `sparse` until it has been sent the older data. Such a holder has no claim to the partition, and a merge does not begin on it.
A sparse chain above a merge gives way once every layer is back, and is sent no older data meanwhile. A merge that is turned round for room clears the mark, so the two do not undo each other.
A copy that is to be filled is placed by what members will hold in the end. The second holder is kept until it can rejoin, and no joiner is filled in its place.

**Tests.** `Merge.FillsOnlyTheRebootedMachineAfterAStopInTurn`, `Merge.SendsNoOlderDataToAStandInWhileALayerIsDown`, `Merge.WithNoChainBeginsOnTheHolderThatCameFirst`, and the cases
`cluster/stop_in_turn_and_one_reboot_evicts` and `cluster/reboot_of_the_last_machine_up_strands_kept_keys`. On 60 simulated nodes, at most one partition went to a node that had not had it, for the rounding of shares.

**Cost.** What was put on a fresh chain is `Unavailable` from the time that it gives way until the merge ends. A second loss within that time, which is beyond `--copies` and is counted, takes those puts too.

**Failed attempts.** Sorting the layers when the loss is counted changed little by itself, and made a partition wait for a first holder that was down.
The mark could not be `OldCopy::stand_in`, which also says that the copy has served no reads.

## A merge that lost its newest layer could serve an old value

**Found by** a model's reading, during this fix. A merge into the oldest layer takes the newest first, and serves each newer key as it arrives. If that newest layer is lost,
old copies take its place, in no order. A key's earlier version could then arrive first, and be served. Such a merge now serves only later writes until it ends.
`Merge.ServesNothingThatItBringsOnceTheNewestLayerIsLost` checks the map. It was not shown on real nodes.
