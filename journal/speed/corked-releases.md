# Corked releases and claims

**Every release leaves at once.** [A hold of 1 ms](releases-ride-for-a-millisecond.md) was later tried too. Corked claims were taken up again once [quiet cores had shown their gain](what-reads-can-still-save.md).

## The problem

A leased batch wakes each of its nodes again for its releases. With `reads=`, it sends a claim and then a count. [Holding releases in the client](the-read-path.md#why-releases-no-longer-ride) weakened the 5 ms, and lost them at `os._exit`.
Bytes that are sent with `MSG_MORE` are corked: they wait in the client's kernel for the next request, the socket's close, or about 0.2 s.

## Options

| Option | Outcome |
|---|---|
| Cork every release | Timed below with a preloaded `sendmsg`, as a bound on the gain. It breaks the 5 ms |
| The same, and a node that needs room sends a byte to draw them out | Not built. It would rest the promise on how a kernel treats incoming segments, and fail through a proxy. A socket that is closed with that byte unread is reset, which drops the release |
| Send at once, and let `SO_RCVLOWAT` keep the node asleep | Not built. It can keep the promise, since the node has the bytes. But small requests need padding, and every thread must read its sockets before any put waits or is refused. It saves the wake-up and not the packet |
| End the lease of a carried value on the node, as a small `get` does | Not built. The caller of `get_leased` may read again, and the benchmark's leaked leases would no longer be held |
| Cork only the claim of a lease that has been read whole | Built: "Leave a claim in the kernel until its count follows". No promise of time rests on a claim. Reverted, since no gain in CPU was shown. It has no test |

## Figures

`bench relay` by TCP on 16 nodes of 128 MiB, with 4 writers and 2 readers, for 3 s, on four Zen 5 cores. Each cell is CPU µs (messages) for an object, of one run. Nothing was wrong or lost.
**No run had a quiet machine.** A compiler ran on other cores in the first row, and the whole test suite shared the cores in the rest, more heavily in each.

| Puts a second | Plain | Releases corked | `reads=` | Claims corked |
|--:|---|---|---|---|
| 14,000 | 95 (3.6) | 97 (3.7) | 106 (3.5) | 106 (3.3), preloaded |
| 7,000 | 151 (5.1) | 133 (4.1) | 163 (5.7) | 165 (5.4) |
| 7,000 | 104 (3.3) | 109 (2.9) | 149 (4.6) | 139 (4.4) |
| 7,000 | 107 (2.9) | 105 (2.9) | 151 (3.7) | 143 (3.7) |

The guess was a fifth of the CPU, as the model had saved. Only one pair came near a tenth. A reader that falls behind makes full batches, and on 8 tails a release then already covers 8 objects.
So these runs cannot decide the question for 60 nodes. Time the bound there, on quiet cores, before building the third option.
