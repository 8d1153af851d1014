# Bugs found on a single node

| Bug | How it was found | Fix and test |
|---|---|---|
| A window's 32-bit count wrapped after 2^32 unreleased grants, and the next release freed the object under its holders. It needs a skew bound of minutes or an empty pool, and a hot key that nobody releases. | Reading the code for limits, then a unit test that starts the count at its maximum | The count sticks at its maximum and the window expires. `ACountThatWouldWrapIsLeftToExpire` |
| One flipped bit in the header's "formatted" word made a node wipe a used segment without a word. | Flipping a bit in each byte of the header in turn | Such a segment is refused as damaged. `NoDamageToTheHeaderGetsItWiped` |
| Among small kept objects, a put evicted everything evictable and was then refused, because its room had too many pieces. | Reading the bound on extents, then a test with every other object kept | The bound is one extent for each 16 bytes, up to a million. `APutThatCannotFitAmongSmallKeptObjectsEvictsNothing` |
| A get of under 4 MiB never renewed its lease, so on a slow link it expired, retried and expired until its timeout. | A proxy that slows a 3 MiB fetch past the TTL | A slow fetch renews, whatever its size. `AGetThatTakesLongerThanTheTtlRenewsItsLease` |
| A put-if-absent took its room before it looked for its key. On a full node it evicted that very key and then overwrote it. | Reading the put path, then a test on a full node | It looks first. `APutIfAbsentThatFindsItsKeyNeedsNoRoom` |
| In one batch, a write that waited for room landed after a later write of the same key. | Reading the client's retry loop, then a test | The later write waits. `TheLastWriteOfAKeyInABatchWinsThoughAnEarlierOneWaited` |
| A get added its `wait` to the time before checking it, so the largest duration overflowed. | UBSan, on a test of the longest times | It is clamped first. `TheLongestTimesWorkAndLongerOnesAreRefused` |
| `eviction_candidates` counted only successful claims, so it always equalled `evictions`. | Reading the evictor | It counts every attempt. No test tells the two apart |
| The protocol page lacked a field that the map had gained, and did not say how to fetch a value of more than 4,096 extents. | A small client that spells out every field as the page has it | The page says both. `ProtocolPage` fails on any further drift |

Random operations against a map (480 runs of 5,000 steps), 18,000 kills inside the store's own code,
the 200 kills of a real node under load, and ThreadSanitizer found nothing. The bugs came from reading the code,
and from cases aimed at a limit.

## Can the tests fail?

Fourteen bugs were planted in the node and client, one at a time, and run against `tests/promises`.

| Planted bug | First caught by |
|---|---|
| The reader ignores the stamp; the node never changes it (two bugs) | **Nothing at first.** Now `AReadOfFreedMemoryFailsEvenBeforeItIsReused` |
| No liveness word | `P5_AnOldLeaseFailsWhetherOrNotTheNodeIsBack` |
| No checksum; every release counts as verified (two bugs) | `ASecondReadPath` |
| No deadline at the reader | `AnExpiredOrReleasedLeaseNeitherReadsNorRenews` |
| No duplicate guard; no token signature (two bugs) | `AReleaseCountsOnceFromAnyClientAndADamagedOneNever` |
| No sealing | `P3_ALeakedLeaseEndsOnItsOwnTimeHoweverBusyTheObjectStays` |
| A restart forgets expiries | `ReissuedMemory` |
| Puts pass the queue | `SmallPutsDoNotStarveALargeOne` |
| No check of the client's proof | `AProofIsGoodForOneConnectionOnly` |
| A reply backlog 512 times larger | `UnreadReplies` |
| A forked child uses its parent's connections | `Fork` |

The stamp escaped because the test reused the memory, and then the checksum fails the read too.

## Tests that were wrong

- One expected `Unauthorized` for fetch and peer roles on the local socket, which takes only control
  connections and says `Invalid`. It now tries each role where that role exists.
- One passed the largest duration as a timeout, which is rightly refused. It now checks both sides of
  the 50-year limit.
- `Fork` hung under AddressSanitizer while another thread was starting. We take that to be the
  sanitizer's own locks, but took no stack. With no such thread it passed 16 of 16 runs there, and the
  optimised build, which keeps a busy thread, passed 200 of 200.

## Known gaps

- A slot's check covers its key, size, flags, checksums and extents. Damage to a version or to
  retention terms goes unnoticed, and a slot whose state is damaged to "free" looks like a removal.
