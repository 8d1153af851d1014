# etcd was lost in the middle of a handover, and puts stalled

**Found by** an earlier model, as what [its fix](../replication/late-and-lost.md#losing-etcd-during-an-edit) left. All of etcd has to go within the few milliseconds of the edit.

**Cause.** No node knows whether the edit that ends a handover was stored. So the heads of up to 256 partitions had to stay quiet: one that has a put in flight, and then adopts the reversed chain,
becomes its end and serves a value that the new head never had.

**Fix.** That head can see this for itself, as it adopts the map. A copy that has writes in flight and gets a new predecessor is suspended, and says so. The editor makes it an old copy, and it rejoins, as after a crash.
So safety no longer rests on the quiet. Each head goes on after 1.5 s, and the author's promise not to reorder is gone.

**Tests.** `etcd/etcd_lost_in_a_handover_stalls_puts`, `etcd/handover_that_nobody_heard_of_overtakes_puts` and `OneNode.AHeadThatAHandoverOvertakesServesNothingUntilItHeadsAgain`.
The simulator's fault `stop_etcd_in_a_handover` overtakes about 100 copies in 1,500 seeds. Without the suspension, two of those seeds break P6 or apply a put twice.

**Changed test.** `ControllerTest.AHandoverEndsWhenEtcdIsLostAndIsNotCompletedLater` compared every chain after etcd's return. The outage is now longer, and moves that were under way end in that round.
It compares the chains that were being handed over, and also requires their new terms. The map's rules check the others' order.

**Cost.** When etcd is lost before that edit is sent, those puts wait 1.5 s, where it was about 0.3 s.

## An edit that changes who may edit next

Nobody served until etcd was back, if the edit in doubt marked the editor down, or was a new editor's admission of a node. A node that would not be asked for its word might hold a newer map.

**Fix.** Neither edit is made any more. A member that marks itself down names another as the map's author, so that the map has a spokesman, and no outsider may edit it at once.
A member that is not the spokesman stores an empty edit before it admits a node.

**Tests.** `etcd/etcd_lost_as_the_editor_takes_itself_out` and `ControllerTest.WritesGoOnThoughEtcdIsLostAsANewEditorAdmitsANode`. A simulated twin of the first passed without the fix, and was dropped.

**Cost.** One more edit for a new editor's first admission. An editor that has taken itself out waits like any member that is down, should all the others die just then.

An edit that leaves most holders down still stalls calls, as [that map itself would](bug-one-death-without-etcd.md#what-no-design-can-add). They stall even if the node that it takes out comes back (`etcd/etcd_lost_in_an_edit_that_leaves_most_down`, expected to fail).
