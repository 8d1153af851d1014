# Checking what changes in a slot

## The problem

A slot's 16-bit check covered only what never changes. A test that damages each byte of a slot and its
record, in each state, showed that release 0.1.0 started without a word after damage to the version or
the state, and after a slot or a table's marks were cleared. The terms had no check either. So a removed
value could come back, and a kept one could vanish.

These fields were left out because they change while the object lives, and a kill between changing one
and changing the check would look like damage. Refusing a sound segment is as bad as the fault.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Write the checks at a clean stop | The restart that matters follows SIGKILL |
| Give the states codes that are far apart | 5 of 255 wrong bytes still pass, and it does nothing for the version or terms |
| A second copy of the terms, with a check in each | Records grow, so a full 0.1.0 segment could not be migrated in place |
| Note the slot that is being changed in the shard's state | Another cache line on the read path |
| **State and check in one word, with a value that means "being changed"** | |

Packing the key's size with the flags made room for a 24-bit check beside the state. Its three parts
are joined by exclusive or, so a change of state needs no CRC, and damage done while the node runs is
not sealed in by the next change. Random damage passes about once in 8 million, since two values are
accepted. The version and terms of a slot that was being changed at the kill go unchecked.

## Cost

The store alone, on one thread with warm caches, the best of 9 runs of 300,000:

| | `9552bd5` | `36eef9b` |
|---|--:|--:|
| Put | 296 ns | 325 ns |
| Lease and release | 142 ns | 142 ns |
| Lease and release of an object with `reads` | 153 ns | 204 ns |

A relayed operation takes the node over 10 µs, so this is under half a percent.

## The header's format stays 1

Clients of 0.1.0 refuse to map any other, and nothing that they read has changed. So the tables have a
format of their own. The state stayed in byte 61, with its top bit set. That tells a migrated slot from
an old one with no cursor to keep in step, and makes a 0.1.0 node refuse the table instead of misreading it.

## Testing a kill at any instruction

The window in which a wrong order would show is a few instructions, which random kills rarely hit. The
tests single-step a child with `ptrace`, and restart on a copy after each instruction that changed the
shard. Each takes under 2 s.

## Left unchecked

The write logs, the three numbers of each partition, and the lease expiry. `docs/reference/segment.md` says what
damage to each can do.

## Filing once

A restart put each object on a timer, filed it when that rang, and moved it again to restore the
eviction order. It now sorts by age and files once. `bench census` at 15 million objects on 8 cores, one
run each: 1.94 s at `9552bd5`, and 1.64 s at `36eef9b`, with the new check included.
