# A stop in turn, and a reboot of the last two machines, erased every key

**Found by** a model tester of the operator's tools. Idle nodes were stopped cleanly, 0.3 s apart. The last two, which shared no partition, rebooted. Every key was lost, and counted,
on 8, 12 and 60 nodes. That is one machine more than P7 covers, but each key was on an intact segment.

**Cause.** The last two nodes become every partition's stand-in chain. Once such a chain is lost, the older layers are given up, since it may have replaced or removed their values.

**Fix.** A farewell lists the partitions in which its node has taken a write. A stand-in that is stopping takes no first write, so the list stays true. The farewell stays in etcd while the map has
that node as an unused stand-in. Its loss then costs the partition no margin, and only its own empty layer goes (`stood_in_unused` in `src/control/stand_ins.cc`).

**What stays.** A partition is still lost with two stand-ins that took a write to it, were killed, or whose farewells went with etcd's data. Nothing that remains says what they had changed.
The same holds for [a stop of 0.2.0](bug-upgrade-and-a-reboot-lose-every-key.md), whose farewells have no such list.

**Cost.** After a stop in turn, the editor reads those farewells, of up to 40 KB each, until their nodes are back.

**Tests.** `Merge.TheLossOfStandInsCostsOnlyThePartitionsThatTheyTookAWriteFor` and `ControllerTest.TheLastTwoToStopTakeOnlyWhatTheyHeldWithThem`. No test covers the refusal of a first write.
`check_step` lets a stand-in leave the cluster at no cost to the margin only if its farewell lacks that partition.

**Open.** A model tester of this fix found that a listing makes a stand-in count as used, since it takes a checkpoint. Beside a job that only listed, 25 to 62% of the keys were lost, and counted.
`cluster/listing_in_a_stop_in_turn_and_two_reboots` showed it. Such partitions now [keep their older copies](../cluster/reopening.md).

## What no fix can keep

`cluster/writes_in_a_stop_in_turn_go_with_two_reboots` is expected to fail. The last two nodes acknowledge a write, which is then on those two machines alone, since no other runs. Both lose their memory.
Only refusing the write would prevent that, and to the two it is the same as any outage of the rest, in which service is promised.

The other keys of such a partition must wait. Two histories that differ only in which key was overwritten leave the same bytes behind, so serving any older value is wrong in one of them.
A listing counts as a write, since a key that it left out must never come back. The case also checks that the loss is counted, and that `recover` brings back every other key.
