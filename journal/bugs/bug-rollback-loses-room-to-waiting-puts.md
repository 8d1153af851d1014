# A rollback gave its room to another program's waiting put

**Found by** a model tester.

**How it showed.** On a full node, 448 of a job's 512 kept keys were gone, and the load was `Full`.

**Cause.** Room is measured and not reserved, and puts that wait are served first.

**Fix.** While any put waits for a node's memory, what the removal would free there is not counted as sure. A put that only begins after the last measurement can still take it.

**Tests.** The case `rollback_loses_its_room_to_waiting_puts`.

**Cost.** Such a rollback is refused until those puts have ended.
