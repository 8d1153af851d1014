# An emptied etcd is not refilled while members stay away

**Found by** a model tester of the operator's tools, in three ways: containers of one rebooted machine, a rebooted machine that starts first on a backup, and long-replaced members after one restart.

**Showed** as every key being `Unavailable` until the members returned or were forgotten. Once the vote had been [made stricter](bug-old-map-is-put-back.md), the first two ways healed, but the second counted a loss though every key was there.

**Causes.** Members that are down were done without only if *every* member that is up had run all along. And any `copies` voters whose map was overruled counted as a loss, even if they had stored nothing under it.

**Fix.** It is enough that every member that is up votes, on its own segment, and that one of them has kept in touch: a member that is down edits the map only if one of those admits it, or after 5.5 minutes without them.
An overruled map counts as a loss only if some voter's copies changed under it. That also covers a large machine that was cut off with an etcd of its own, and returns to a refilled cluster.

**Tests.** `Votes.MembersThatAreDownAreDoneWithout...`, `Votes.AMapThatIsOverruledCountsAsALoss...`, and the cases `etcd/replaced_members_keep_etcd_unfilled_after_one_restart` and `etcd/rebooted_machine_on_a_backup_keeps_etcd_unfilled`.

**Wrong guess:** that members which hold nothing may always be left out. `MostMembersDoNotPutTheirMapBackWithoutTwoThatMayHaveGoneOn` has one that comes back and takes the last writes.

## What no fix can heal

Each row has two histories that leave the voters with the same segments, the same memory and the same empty etcd. No machine is lost in the second, or only one, so P6 and P7 forbid the old map there. The nodes must then wait in both, and `forget` tells them which it was.

| The voters see | It may be that | Or that |
|---|---|---|
| All have restarted, and a member is absent | It was lost, or had been replaced | It ran on or came back while they were down, took writes with a new node, and is slow to start |
| One member that is up is absent, and so is one that is down | The first was lost with etcd, and the second long ago | While the voters were cut off, the second came back and took writes with the first. It is slow to start |

`etcd/absent_member_keeps_etcd_unfilled_after_a_restart_of_all` shows the first, and is expected to fail.

Witnesses have since kept a lone member from admitting a stranger, but the first row stands. That member can still admit a node at a voter's address, as after a start on a wrong path, and the voter's own segment has no trace of that.

**Tried** for the first row: putting the map back once most members have voted and the rest are too few to take writes. `ControllerTest.NodesThatStoppedFirstDoNotPutTheirMapBackWithoutTheRest` failed,
in which the absent member was the last to run and could have admitted others. It was undone.
