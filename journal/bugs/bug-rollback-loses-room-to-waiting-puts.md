# A rollback gave its room to another program's waiting put

**Found by** a model tester.

**How it showed.** On a full node, 448 of a job's 512 kept keys were gone, and the load was `Full`.

**Cause.** Room is measured and not reserved, and puts that wait are served first.

**Fix.** While any put waits for a node's memory, what the removal would free there is not counted as sure. A put that only begins after the last measurement can still take it.

**Tests.** The case `rollback_loses_its_room_to_waiting_puts`.

**Cost.** Such a rollback is refused until those puts have ended.

## A later put

**How it showed.** Another program filled the nodes just after the removal. The load was `Full`, with the old contents gone.

**Fix.** Before it changes anything, a load has every node promise it memory, slots, record bytes and job shares (`LoadRooms`). That replaces the rule about waiting puts.
A node cannot tell how much of a prefix is left during its removal. So another put must either leave the whole promise open, or be paid for out of what was spare when it was made.
The loader counts what it has yet to store by partition, and renews the promise by the present map. That reaches a node that has restarted or stands in for another.
Once it has begun, it also waits 90 s longer than its `timeout` for a node.

**Rejected.** Allocating the room ahead: a job that fills over half of its nodes could not be rolled back. Keeping the whole promise open: other jobs on full nodes would stop until the removal had ended.

**Tests.** The cases `rollback_loses_its_room_to_a_later_put` and `rollback_gives_up_during_a_restart`.

**Cost.** During a load, a put with `keep` or `reads` takes a node-wide lock. One that the promise holds up asks again and again, and has no place in line.

**What stays.** Repair and leases can still take promised room. After [a failure](bug-node-fails-in-a-rollback.md) the nodes that are left may have too little.
