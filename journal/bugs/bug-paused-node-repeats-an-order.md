# A paused node carried out old orders

**Found by** a model tester, on real processes.

**How it showed.** A drain that had been undone came back when a paused node resumed. An old `recover --empty` erased the older copies of a later loss.

**Cause.** A client that gets no answer gives its order to another node. The first still has it in its socket, and orders have no date.

**Fix.** A client pings a node before it gives it an order, so one that is paused or cut off gets none. A node refuses orders for 1 s after a pause of over 2 s, and sends none to etcd over 4 s after it came.

**Tests.** `operator/paused_node_repeats_an_old_drain`, `operator/paused_node_repeats_an_old_recover` and `ControllerTest.ANodeRecordsNoOrderThatHasWaitedThroughItsPause`.

**Cost.** One more round trip for each `admin` call.

**Left.** The network can still hold an order back, if a cut begins between the ping and the order, or just as the node sends it to etcd. To close that, etcd would have to compare the order's epoch with the map's, and orders would fail while the map is busy.
`operator/order_that_a_cut_held_back_is_carried_out` shows the first, and is expected to fail.

That gap lost data, and the fix above has been replaced: see [the orders' deadlines](bug-held-back-order.md).
