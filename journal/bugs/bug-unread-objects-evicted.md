# Unread `reads=k` objects were evicted

**Found by** model testers of the clients, the node's core, clocks and field failures, by the one that checked a record of requests, and by a
model's review. Each trigger has a file of its own, which points here.

**How it showed.** A cancelled get before a close lost 640 of 640 objects, a broken connection 10 of 10, and a restart of the other copy 99 of 209.

**Cause.** The count rose at the grant, and fell only if a take-back reached every copy. So every failure counted as a read, and a count that could fall
could not be merged between copies.

**Fix.** A grant counts nothing. A lease counts on its reader's word, and a tally only rises.

- A client claims a lease when it gives it to a caller. The granting node alone knows of open claims, as two bits for each token and one count for each object.
  A claim that expires adds to the tally. One under which the node may have missed a release adds nothing.
- A get claims nothing. It ends in a verified release or, in a client that never releases, in a claim that counts at once.
- A renewal withdraws the old token's claim, and the client claims the new token once it has it.
- A lease on a `reads` object renews itself from its grant until it is handed over.
- In a segment of an earlier release, an object keeps every read that was not verified, unless it was evictable already.

**Tests.** `Claims.*` in `tests/promises`, `ReadCounts.*`, and `Reads.ALeaseThatIsGivenBackWhileTheOtherCopyRestartsLeavesItsObjectKept`.
The simulator allowed an eviction after k grants. It now requires k values or leases that reached a program and were not given back.

**Cost.** One more message for `lease()` on such an object, and for a read by a client that never releases. None for a get. Protocol 3 has a new field in `Release`, and a
client that neither releases nor claims leaves objects kept. A reader that dies inside a get, or whose node fails under its lease, [leaves the object](bug-read-objects-stay-after-a-hiccup.md) for the next reader.

**What failed, or was left unbuilt.**

| Idea | Why not |
|---|---|
| Reset every old count to `verified` | Objects whose readers never released pile up as evictable until a node is full. The upgrade would have made them all kept |
| Keep open claims in the segment | Their readers cannot give them back to the next process, and are about to ask again |
| Let `abandon()` of an unread lease count at once | Its token may still be released by `Client::release` |
| Withdraw the old claim from the client, after a renewal | If that word is late, one reader counts twice |
| Lapse a claim exactly at its expiry | The timer files the object first, so it was kept for a moment too long. Claims lapse a quarter of the skew bound earlier, after every reader's own deadline |

The first version lost a claim when a lease was handed over during a renewal: the janitor threw the new token away, and the node had withdrawn the old one's claim.
A renewal that is under way now always reaches its holding.
