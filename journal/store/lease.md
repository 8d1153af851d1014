# The lease: one expiry, one watermark, one count

## The problem

A hot object has up to 10,000 holders, some of which crash, stall, or repeat a release. A record for
each holder is exact but grows with them. The folded lease keeps three fields instead. The question
was what else those fields need before they keep P1 (never free early) and P3 (never hold late).

## Method

`tests/model` runs a design through a random schedule beside an oracle with one record for each
holder. A schedule has about 400 reads on four objects, one of them busy for two TTLs. After every
event, and twenty times in each skew bound, the oracle asks whether each object is held.

- **Early:** free while an unreleased holder is within TTL + skew/2 of sending its request.
- **Late:** held while every holder has released or is TTL + skew past its own grant.

```
build/tests/model/lease_property_test --gtest_also_run_disabled_tests --gtest_filter='*Table'
```

## The options

Failing schedules out of 1,000, with TTL 30 s and skew 1 s. Each fault meets 2% of reads. No design
fails without faults. All four are in `tests/model/lease_designs.cc`.

| Design | Duplicate release | Stall before the lock | Stall at any step | Leak |
|---|---|---|---|---|
| Plain: the token is the deadline, read before the lock | 920 early | 756 late | 405 late | 979 late |
| Unsealed: sequence tokens, once-only release | 0 | 0 | 309 late | 979 late |
| Stretching: those, sealed after skew/2 | 0 | 0 | 0 | 0 |
| **Real:** those, sealed after skew/4, expiry fixed at opening | 0 | 0 | 0 | 0 |

The plain pattern's three failures:

1. A duplicate inside an open window is above the watermark, so it takes another holder's count.
2. A grant that waited for the lock carries a deadline that the watermark has passed. It raises the
   count, but its release is ignored.
3. One leaked lease keeps the count above zero, and each later reader pushes the expiry out.

A wrong guess: we expected sequence tokens to cure every stall. They cure only the wait for the lock.
A reply that stalls past the TTL is a leak by another name, and needs sealing.

## Why the expiry is fixed when a window opens

Both sealed designs are right, so cost decided. A stretching window must remember when it opened. If
the expiry is fixed at opening, it tells the window's age itself.

| | Stretching | Real |
|---|---|---|
| Bytes in each object | 32 (by layout) | 24 |
| Expiry changes in 40 million grants over 40 s, one hot key | one for each grant (by construction) | 159 |
| Longest hold after the newest live grant, in the schedules above | 30.995 s | 30.749 s |
| Left of the skew bound for the timer to notice | nothing | 250 ms |
| Sealed records at worst | 61 (by arithmetic) | 122, of 32 bytes |

The eight bytes are 120 MB at 15 million objects. The expiry is what the evictor reads and what a
timer is filed under, so a hot key moves four times a second, whatever its rate. The third row
matters most: stretching uses the whole bound, so any real timer would break P3 for a leak early in
a window. The price is twice the records, and a lone leaked lease lasts 30.75 s instead of 30.5 s.

On one hot key at a million grants a simulated second, the peak number of sealed records was the same
with 10, 1,000 and 10,000 holders: 1 with no leaks, and 122 with 1% leaked. Records follow the number
of quarter-skews in which some holder remains, not the holders. So ten holders can never need more
than ten, and no number needs more than span / window. A grant and a release together took 22 to 32
ns (one AMD EPYC core on a busy machine, no lock, no signing).

## Why the spent bits are a deque

A fixed ring must be sized for one very hot key, on every shard, since any shard may get that key.
Blocks of 8,192 bits that are dropped once their leases have expired follow the rate instead. Heap use
of one shard, measured with `mallinfo2` over 40 simulated seconds:

| Grants a second on the shard | Peak | A TTL after the load stops | Fixed ring |
|---|---|---|---|
| 0 | 2 KB | 2 KB | 38 MB |
| 1,000 | 5 KB | 5 KB | 38 MB |
| 312,500 (10 million over 32 shards) | 1.2 MB | 23 KB | 38 MB |
| 10 million | 40 MB | 0.7 MB | 38 MB |

A node at 10 million grants a second pays 40 MB however they are spread, against 1.2 GB for 32 rings.
The price is one allocation under the lock for every 8,192 grants. The deque still has a limit, past
which a token is forgotten and left to expire.

## How far the real code was checked

- 110,000 schedules passed, over four timings and eleven mixes of faults: stalls at each of four
  steps, clock steps both ways, duplicate, reordered, late and damaged releases, renewals, slot reuse,
  restarts, and one crash on a busy object (`--gtest_filter='Under*' --gtest_repeat=100`).
- With a pool of three records, or a spent set of one block, it holds late but never frees early.
- Thirteen bugs were planted, one at a time, and the property test caught each: no duplicate guard, no
  sealing, no watermark check, a watermark not raised by the oldest window, one raised by a middle
  window, an expiry not pulled back, no stretch on overflow, renewal of a released token, a short
  span, an inherited window with no holder, a clamped clock, no signature check, and early trimming.
- `tests/model/claim.pml` has two readers with two grants each, duplicates, a clock and an evictor.
  Spin finds no error in its 3.1 million states. If the evictor claims on its unlocked read, or a
  release can count twice, spin finds a reader whose stamp changed under a live lease. Spin assumes
  sequential consistency, which is enough because the claim rereads under the lock.

## Limits that the tests showed

- A backward clock step hides the time since the last reading, so each one can hold a lease late by
  one timer period. The spare quarter of the skew bound pays for that: four steps in one lease, with
  the clock read every skew/20, stay inside P3.
- A forward step is elapsed time as far as a node can tell. Steps that add up to more than skew/2
  within one lease can end it before its reader thinks so. The stamp check then fails the read.

## The exact rules in 0.4.0

A token is a sequence number, with the node's incarnation, the object's slot and stamp, and a keyed check. A sealed window that still has holders is one small record.
