# An order that a cut held back erased kept keys

**Found by** a model that reread the known issues. The list called this a late order, and a wrong answer at worst.

**How it showed.** A connection stalled just as `recover --empty` was sent, and the call failed. Later two machines were lost, and the stall ended.
The order erased the older copies of a loss that nobody had seen: 177 and 290 of 2,000 kept keys, in two runs. In the same way a drain came back after its undo.

**Cause.** An order had no date, and named no state. It can wait in three places: on its way to a node, on its way from there to etcd, and in etcd until there is an editor.
[The earlier fix](bug-paused-node-repeats-an-order.md) covered only a node's own pause.

## The fix, for each place

| Where it waits | What stops it |
|---|---|
| Before the node | A ticket. The first request does nothing, and gets the node's process and a reading of its clock. The second has those, and the time that the caller will still wait, up to 4 s (`control/order_ticket.h`). A lone node does the same |
| Before etcd | The transaction also puts a key under a new lease of 2 s. etcd refuses it whole once that has ended |
| Within those seconds | Orders about one member are numbered, and so are those to recover. The first request reads the number, and the order is recorded only as the next. A call's retries keep that number |
| In etcd | A recovery lists its partitions, each with its count of lost layers, and its displaced members (`planner/losses.h`). A stop already named its process, and a job's order the job's last change |

## Options

- **A deadline alone** is too little. A call tries node A, whose connection stalls, and then succeeds at B. The operator undoes the drain, and A's copy arrives inside its deadline.
- **Comparing the map's epoch in etcd** had been rejected before, since orders would fail while the map is busy. A number for each subject changes only with another order.
- **One number for all orders** would make sixty drains at once refuse each other.
- **Naming an epoch in `recover`** needs each lost layer to record when it was lost, which is a new format for the map. **Naming `lost_partitions`** would void an order whenever another partition opened by itself. The list needs neither.
- **Wall clocks** were not considered further: no promise rests on them.

**Removed.** The client's ping before an order, a node's wariness after a pause, and the list of undone drains.

**Tests.** `order_desk_test.cc`, `Reopening.RecoverIsNotForALossThatCameAfterIt`, `operator/held_back_recover_erases_older_copies` and `operator/order_that_a_cut_held_back_is_carried_out`.

**Cost.** One more read of etcd, and one lease, for each order. Neither was timed. An order to recover that an earlier release left in etcd names no loss, and does nothing.

**What is left.** A call that fails may have been recorded, up to about 2.5 s after its end. etcd's leases stand still while it has no leader, so then it can be later. The numbers and the list hold even so.
A recorded order waits for an editor without limit, as its caller was told that it stands.
