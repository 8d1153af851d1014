# The put path

## The problem

No client may write to the arena, since a stalled writer could wake and damage reused memory. So a
same-host put costs at least two copies, and a put that is refused must not leave the node holding its
bytes.

## What was chosen

- **One byte stream for both transports.** The client's request ring is its staging area: a frame, the
  value, then its digest. The node runs the same code on a ring as on a socket. There is no separate
  commit, so a late commit cannot exist: a writer that stalls part way has its connection closed, and
  its room goes back.
- **One operation for each frame.** A batch is many frames. That removed the batch-completion state
  which replicated puts would have needed, for 16 bytes an operation.
- **Room first, slot last.** The value goes into bare extents with no lock held, and gets a slot only
  when it is whole. A half-written object has no state to recover.
- **The digest comes after the value**, so that the client checksums each slice as it sends it.
- **Optimistic below 4 MiB.** The bytes follow the frame at once, and a refusal wastes them. Larger
  puts, and those that wait, reserve room under the write's identity on every copy first.

## Copying into the arena

GB/s for one thread, and for twelve in all, from a cached source to cold memory, on a busy machine.

| | 12 KB | 64 KiB | 12 KB, twelve threads | 64 KiB, twelve threads |
|---|--:|--:|--:|--:|
| `memcpy` alone | 9.0 | 8.7 | 37 | 43 |
| `memcpy`, then CRC-32C (the baseline, `a63d8f8`) | 7.3 | 8.8 | 35 | 45 |
| One pass, ordinary stores | 8.7 | 14.1 | 42 | 48 |
| **One pass, streaming stores** | 15.1 | 22.4 | 55 | 71 |

Streaming stores do not first read the line that they overwrite. For reads, from cold memory to a cached
buffer, one pass with ordinary stores gave 13.5 GB/s at 64 KiB, against 11.7 for two passes and 15.1 for
a bare `memcpy`. Software prefetch did nothing either way.

## Huge pages

Shared memory gets no huge pages by default, but `MADV_COLLAPSE` makes them whatever the system's
setting. For 2 GiB on one thread, reserving and touching took 5.9 s with small pages and 0.96 s with
huge ones, and a second mapping's first pass took 140 ms against 12 ms. It also shrinks each reader's
page tables for a 400 GB arena from 800 MB to under 2 MB.

## Not built

- `process_vm_readv` would save one copy. It needs the right to trace the client, which containers and
  Ubuntu withhold, and a client's page fault would block a control thread.
- Receiving from the socket straight into the arena would save a cached copy, but lose the streaming
  stores, and need a second code path.

[relay-speed.md](../speed/relay-speed.md) has what was tried on the whole job.

## The exact rules in 0.4.0

Until the acknowledgement comes, the head holds up a read, write or wait of that key, or turns it to the other copy. Where 64 writes wait so, it sends only the last of a run of unconditional puts, and the others succeed with it, as overwritten.

A writer on one of a pair's hosts sends a placed value or a queue's item of up to 1 MiB to both nodes at once. The last copy takes room for it, but stores it only at the head's order, which comes once for a batch. If those bytes are late or find no room, the head sends them.

A put of 4 MiB or more, or one that waits, reserves room on every copy first. If it is over 1 MiB, each node then passes it on while it arrives. Up to eight large puts of a batch travel at once.
