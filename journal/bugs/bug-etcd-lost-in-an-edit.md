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

## Still open: an edit that changes who may edit next

An edit in doubt may mark the editor down, leave most holders down, or be a new editor's admission of a node. Then a node that would not be asked for its word may hold a newer map, so nobody serves until etcd is back.
No fix was tried. The case `etcd/etcd_lost_as_the_editor_takes_itself_out` shows the first of these.
