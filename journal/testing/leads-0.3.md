# Leads that nobody has followed

Model testers and fixers noted these while 0.3.0 was made, and since. None is confirmed.

| Where | Lead |
|---|---|
| Full tables | Seen once: five partitions with no room 20 s after a restart |
| Large puts | The timer serves one at each tick. Reservations of 4 MiB or more use room that was made for a larger waiter |
| Queues | One batch of puts took 2.08 s on saturated cores, just after a node's pause. In 18 pauses on idle cores none took 0.6 s. By reading, one slow put, even of a frozen writer, has the next ones wait three times as long before they store a standby |
| Calls | Under overlapping faults, single calls took 13.5 s of 11 s, and one put failed after a reset. One near-full run had not healed after 45 s |
| Merges | With 40 to 120 long keys, 7 of 1,118 simulated seeds could not remove a key. The one that was traced had a merge that never ended |
| Queues | The simulator still excuses a queue that stalls behind a repair with no room (`sim.queue_stalled`). About 3,000 seeds did not reach that |
| Queues | `delivered` showed 10,900 for 1,200 real deliveries, beside cancelled takes |
| Simulator | One of 8,000 seeds of `--etcd-losses`, with three tight nodes, could not remove a key. [Those that were traced](../bugs/bug-seeds-that-could-not-remove-a-key.md) had two |
| Queues | With the object table full of items and one node dead, `done` failed after 10 s with "no room" |
| Repair | At 93% kept, a rebooted node lacked one partition for good, in 5 of 5 runs before 051fe73. Just over 90%, one that started first left 32 copies missing for 60 s, once. A second outage during a near-full repair left it stuck, once |
| Upgrade | Two upgrades of 60 nodes on four starved cores left keys `Unavailable`, one of them for over 40 s. On eight cores none did |
| The map's size | Seen once: after four stops in turn of 60 nodes with three copies, with only 20 started between, the map passed etcd's limit of 1.5 MiB on a request, and every key was `Unavailable`. Nothing bounds a partition's holders until it is whole. Two repeats ran out of time at 1.4 MB |
| Waits | By reading, a new editor starts an extended `--rejoin-wait` again in full |
| Repair | Among nodes that are over 90% full of kept objects, a second node that is out for seconds during a repair left 287 partitions with no room. Seen once, on starved cores |
| Drains | By reading, an `--undo` that etcd loses together with its drain is still overridden |
| etcd | By reading, if `copies` readmitted members are lost together with etcd before anyone else has heard of that edit, 0.6 s of their writes could go uncounted |
