# The read path

## The problem

A leased batch woke each of its nodes twice, for the lookups and for the releases. A value over 64 KiB, which most batches of rollouts have, added a fetch, and one over 128 KiB a second for its stamp.
A value that came with its grant was copied five times, and cost two allocations. In a profile of `relay`, 58% of the readers' time was the kernel's.

## The design

| Change | Rule | Not chosen, by reasoning |
|---|---|---|
| Values come with their grants | Up to 512 KiB for each run of lookups, sent from the arena with the stamp behind them. The client checks and copies them from where they were received | More would hold a control thread for a millisecond. By reference, the stamp could be read before the bytes. Receiving into the caller's buffer would run its code, and take the GIL, for each reply |
| Releases ride ([since removed](#why-releases-no-longer-ride)) | Only those of gets by TCP, within 0.1 s of a grant that found half of a member's memory spare, in a client whose last get was under 50 ms before. The janitor sends what is left after 0.1 to 0.2 s | A hold of 3 ms needs a timer, which cost the model more than it saved with thin reads |
| Reads go to the tail | Unless the last key that began alike had three readers, or was large. A new client spreads, so a broadcast does too | A table of hot keys cannot hold a large hot set |
| Counts | The tail answers them. A claim that has not left is dropped | They cannot ride, since [their call waits](../replication/a-get-waits-for-its-count.md) |

The sliding limit on inline values and the gathering of lookups are gone. `ClientCosts` holds a leased batch to no allocation or clock reading, and two locks, for each key.
A node that released a lease itself still copied the value first. [It now holds that lease until a large value has left](what-reads-can-still-save.md).

## What each gains alone

`bench relay` by TCP on 16 nodes at 8,000 a second, with 8 writers and 2 readers, before fixed pairs. It ran on four Zen 5 cores that compilers shared, so differences of CPU under 15% mean nothing.
The switches were in the client: even "none" sends from the arena, and does not gather. Each cell has two seeds. Nothing was wrong or lost.

| | CPU for each object, µs | Messages | Switches | Read p99, ms |
|---|---|---|---|---|
| None | 368, 287 | 5.8, 5.1 | 4.7, 3.6 | 233, 262 |
| Values to 512 KiB | 364, 324 | 6.3, 4.9 | 5.3, 3.3 | 29, 160 |
| Riding releases | 367, 328 | 4.6, 4.5 | 3.4, 3.0 | 168, 363 |
| The tail | 321, 285 | 5.1, 5.1 | 4.0, 3.5 | 331, 367 |
| All three | 332, 284 | 5.0, 4.3 | 4.0, 2.7 | 33, 184 |

The guess was that values with their grants would save messages. They shorten the call instead, and readers that keep up make smaller batches.
With 24 readers at 5,000 a second, none cost 559 and 455 µs, all but riding 429 and 402, and all three 460 and 381. So riding shows no gain for thin reads.

On a lone node, `hot` by TCP went from 51,000 and 49,000 reads a second to 104,000 and 86,000, together with the changes to the store and the connections.
Its `relay` gave 45,000 and 48,000 before, and 49,000 and 29,000 after. A lone node lets no release ride. The p99 of `squeeze` beside a relay was 5.8, 0.9, 6.8, 4.2 and 3.5 ms before, and 4.7, 5.7, 5.8, 0.4 and 1.1 after.

## Why releases no longer ride

Memory must serve a put within 5 ms of its last release. A large put can need the half that was spare at the grant, and a process that ended by `os._exit` left its leases until their TTL (`reads/exit_straight_after_gets_leaves_leases`).
A hold of 3 ms would mend only the first. Riding saved about one message in five above, and no CPU that those runs could show, though it saved the model a fifth at 100,000 objects a second.
It is in the commit "Send values with their grants from the arena, let releases ride, and read at the tail".

## What was missed

**`reads=` costs about 20% more CPU than plain puts:** 479 µs against 401, and 482 against 398. Each node of a batch takes three more messages, and the reader waits for them.

**Large rollouts are no faster.** On six nodes, with a median of 4 MiB, the profile's largest parts were:

| Work | Share of those listed |
|---|--:|
| The kernel's one copy for each crossing | 48% |
| The benchmark's own comparison | 22% |
| The clients' checksums | 15% |
| The nodes' copy into the arena, with its checksum | 10% |
| Pinning the writer's pages | 6% |

Senders copy nothing already, and in one run `bench large` read 4 MiB values at 1.24 times the rate of plain TCP streams. Only the last two rows could shrink without dropping a check or TCP. That was not tried.

## The exact rules in 0.4.0

Over TCP, up to 512 KiB of a node's values come with their grants, straight from the arena, or up to 4 MiB if the network's round trip is long. A value of 2 MiB or more uses two connections. Every get, read and view goes through one function, with the check inside it.
