# Polling on separate machines

## The question

On VMs of two cores, an object cost about 1,000 µs of CPU time at 300 a second, against 400 for memcached. At the peak, our own code took three times what it takes on one machine.
Polling and timers are the suspects. On one machine a reply comes within microseconds, so polling pays there, and only real links can show what it costs.
So: where does that time go, and what is lost if nothing polls? Twelve machines are the fewest that give a thread over eight peers, with some to spare.

## The answer

**Polling is not the cause. A build that never polls costs the same, at both rates.** The spinner backs off by itself where replies take milliseconds.
A model ran `relay` by reference at `8edbc661` on twelve VMs, in three turns of 8 s. One node of each pair headed. Nothing was wrong, failed or lost.

| | As it is | Never polling | memcached, placed alike |
|---|--:|--:|--:|
| Closed loop: relayed a second for each machine | 1,450, 1,539, 1,652 | 1,476, 1,554, 1,722 | 2,325, 2,560, 2,411 |
| Its CPU µs for an object | 240 | 246 | 137 |
| A read call's mean time, ms; its KB | 118; 902 | 100; 877 | 63; 762 |
| At 300 a second, with 50 clients: CPU µs | 720 | 750 | 421 |
| Readers' share of that: own code; kernel | 159; 218 | 157; 229 | 76; 155 |
| Servers' | 138; 139 | 139; 150 | 37; 105 |
| Context switches | 9.1 | 9.4 | 6.5 |
| Put p99, ms | 102, 188, 87 | 164, 211, 109 | 279, 106, 94 |

Three machines of the second column overran one slot, which was probably its fill. The spinner stays as it is.

## Where the time goes instead

These are from `perf` on one machine, for 5 s of each shape.

- **At a low rate, everything runs cold.** A read call then has two objects, not 33, and follows a sleep. memcached's cost triples just as ours does. The profile is flat, so only a shorter path helps.
- **Idle work is about a fifth of ours at that rate.** Of 1,250 samples in our processes, the clients' janitors took 151, and the node's timers and membership 113.
- **At the peak, the tunnel takes 60% of the busy time,** in step with the bytes on links. So crossings come first.
- **Readers are nearly always in a call,** so its length limits the rate. Ours fetch what is past 512 KiB of one node's values in a second round trip, and a placed batch is on one pair.
- **Readers fault in fresh pages.** Clearing pages was their largest kernel entry at the peak, beside waking others.

## The next question

Every node now heads, a far node's batch comes in one round trip, and puts and reads leave nodes that seem slow. One machine has no round trip to save, and its hosts are not uneven and saturated at once.
So: on the same twelve machines, do the crossings fall to memcached's, and does anything spill, race or get demoted that should not? That must be known before sixty are borrowed.

**The crossings are now memcached's, and by reference runs at 0.9 of memcached placed alike.** These are two turns of closed loops, on twelve other VMs. Nothing of Leasehold's was wrong, failed or lost.

| | Relayed a second for each machine | Bytes on all interfaces, for each byte put | A read call, ms | CPU µs |
|---|--:|--:|--:|--:|
| By reference, at `8edbc661` | 1,317, 1,316 | 9.0 | 118 | 268 |
| By reference | 1,865, 1,980 | 7.3 | 53 | 235 |
| The same, with `reads=` | 1,269, 1,303 | 7.8 | 179 | 358 |
| memcached, placed alike | 2,244, 1,985 | 7.2 | 68 | 143 |
| Named keys, at `8edbc661` | 694, 530 | 11 | 104 | 474 |
| Named keys | 875, 685 | 10 | 58 | 463 |
| memcached, hashed | 1,374, 1,408 | 9.4 | 123 | 173 |

- **`reads=` is now the gap.** Its readers are in a call 95% of the time, and its writers idle for a third of theirs. A count is two more round trips, on links that are full.
- **Three nodes were demoted, and one of those was left out,** in the first run of named keys. That was the faster of the two. Its return took about 350 edits of the map, during the runs that followed. This build did not yet move in rounds.
