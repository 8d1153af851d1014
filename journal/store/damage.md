# Damage is a crash

## The problem

A copy could not say that it was incomplete. With three bytes of a key changed, the node logged it and went on: the key missed there, and its
partition's repair never ended. A flipped link was followed into a segmentation fault. A restart refused the whole segment for one bad slot.

## Options

Only the last was built.

| Design | Why not |
|---|---|
| Keep running, and report the copy as lost | The entry may be given up only once the map has it as a joiner, and meanwhile every path must step round a slot that it cannot read |
| Mend one bit at a restart too | Tried [earlier](../bugs/bug-damaged-record-is-lost-in-repair.md): with no index yet, about one wider damage in 20,000 would pass |
| Erase the shard and fill it | Sends 1/32 of the node for one key, and loses all of that where there is no other holder |
| Report a last version of 0, as a snapshot would | A sole holder would still have the highest |
| **Exit. The restart marks the shard, drops the slot, and registers with those partitions as damaged** | |

The editor treats each as a lost holder that keeps its data, in the edit that admits the process. All the rest is ordinary: it rejoins behind an intact
copy, is merged with the old copies, or waits for `leasehold recover`. The mark is one byte for each shard in spare room of the node state, so the format
stays. It is written before the slot is freed, and cleared only by a map that lists the process. A damaged key does not tell its partition, hence the whole shard.

## What no seal covers

Leases, links and places change at every use, and a neighbour changes a slot's links, so a CRC would be paid three times for each move. Instead a lease has a byte of parity in bits
that it never used, a link must lead to a neighbour that links back, whose cache line is about to be written anyway, and a place is compared with two bytes in the process's own memory.

The store alone, on one thread of a busy machine. Times are the range of three runs, each the best of 100 rounds. Instructions are by callgrind.

| | `c24f6d1` | With the checks |
|---|--:|--:|
| Put, 10,000 objects | 807–918 ns, 5,950 instructions | 807–931 ns, 6,230 |
| Lease and release, 10,000 objects | 358–431 ns, 2,660 instructions | 397–480 ns, 2,950 |
| Put, a million | 2,490–2,520 ns | 2,370–2,750 ns |
| Lease and release, a million | 1,080–1,220 ns | 1,180–1,320 ns |

So a read costs about 40 ns more, where a relayed operation takes a node over 10 µs. It was 3,080 instructions until a lease with nothing due stopped rewriting itself. No whole node was timed.

## Wrong guesses

- That a node with no etcd could close a partition by calling it not ready. A listing and a concession take that to mean an empty joiner, and would have said "missing". It is suspended instead.
- That every partition of the shard should be reported. With one copy, 107 that had never taken a write were then counted as lost.
- That a growing table should exit on a new slot that is not blank. No restart clears those, so the node would have exited for ever. It compares the segment's count with its own.

## Tests

`simulate --damage` restarts nodes with damaged slots among the other faults, and excuses no miss. 1,000 seeds passed. With an editor that ignores the report, 5 of 200 failed P6.
That was before reads were counted at the head. Then seed 240 of the first 300 failed, before any damage: both copies restart with two counts unacknowledged, and one is older than the log. The filter of counts ended that.

## Not covered

The indexes and free lists in the process's own memory have no checks, and one in 256 wider changes to a lease passes its parity. A view of the dropped object may change, since its extents cannot be trusted; its stamp
does, so its check fails. Damage to the header, the notes or a table's marks still has the segment refused.
