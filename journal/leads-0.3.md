# Leads that nobody has followed

Model testers and fixers noted these while 0.3.0 was made. None is confirmed.

| Where | Lead |
|---|---|
| Full tables | Seen once: five partitions with no room 20 s after a restart |
| Large puts | The timer serves one at each tick. Reservations of 4 MiB or more use room that was made for a larger waiter |
| Queues | `expired` showed 1 twice, with no `ttl`. By reading, a `done` counts so if its item changes heads, or its lease ends, while it is under way |
| Calls | Under overlapping faults, single calls took 13.5 s of 11 s, and one put failed after a reset. One near-full run had not healed after 45 s |
| Merges | With 40 to 120 long keys, 7 of 1,118 simulated seeds could not remove a key. The one that was traced had a merge that never ended |
| Queues | The simulator still excuses a queue that stalls behind a repair with no room (`sim.queue_stalled`). About 3,000 seeds did not reach that |
