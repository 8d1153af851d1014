# Leads that nobody has followed

Model testers and fixers noted these while 0.3.0 was made. None is confirmed.

| Where | Lead |
|---|---|
| Queues | Seen once: fill the table with items, restart and finish them all. The empty queue is soon `Full`, presumably of receipts |
| Queues | Seen once: 1,300 calls of `clear()` took each node's heap from 10 to 60 MB. Each leaves a fence in every partition |
| Queues | A new head that skips a map may await the wrong old head. `clear()` may remove a receipt before its undecided standby |
| Queues | `abandon` goes to the old head after a move. With `--copies 1`, the last node up of four may withhold its own items |
| Queues | `set_contested` and `contested()` have no user left |
| Merges | A holder that crashes again in a merge may make newer keys unavailable. Reads counted on a stand-in may be forgotten |
| Full tables | Seen once each: five partitions with no room 20 s after a restart, and `Full` at 85% of the slots after a repair |
| Full tables | A remove with no slot for its tombstone waits out its `timeout` |
| Large puts | The timer serves one at each tick. Reservations of 4 MiB or more use room that was made for a larger waiter |
| Forks | A fork that waits for an import may run half of a new hook. `waiting_in_the_process` is not reset in the child |
| Weights | `Heartbeat` throws if its thread cannot start. `Piece::gather` does not steer the next lease from a damaged copy |
| etcd | Most members of a long-dead map are believed if they come back first. Three members of etcd were not tried with a refill |
| Start | With a limit of two threads, the metrics server's pool still aborts |
