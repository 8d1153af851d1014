# A whole, valid slot in the wrong place went unnoticed

**Found by** a model that read the code.

**How it showed.** With another object's slot written over a key's, a listing by prefix left the key out. With a free slot there, a restart saw nothing
amiss, and a kept key missed. With the slot's own bytes from before a remove, a restart brought the key back.

**Cause.** A seal shows that a slot was valid somewhere, at some time. Nothing said which seal a slot should have now.

| Option | Verdict |
|---|---|
| Mix the slot's number into its seal | Free, but an earlier image of the same slot passes, and every slot was once free |
| One sum of all seals for each shard, in 8 spare bytes | A restart learns that something is wrong, but not where. It must drop the shard, or serve a removed value after `leasehold recover`. A running node still needs a copy of each seal |
| Two such sums, which locate one wrong slot | A stale page has 64 |
| **A copy of each seal, in a part of the segment of its own** | Chosen. One comparison serves the running node and the restart, and names each wrong slot. It costs 4 bytes for each slot, and a new format |

Only the last was built. The copy's address follows from the slot's number, so its cache miss overlaps the slot's. A change adjusts the copy by the same bits as the seal,
so confirming a write cannot make a wrong slot valid. A segment with two slots alike used to be refused, and now loses only the overwritten one.

**Not covered.** Damage that takes back a slot, its record and the copy together is a snapshot of the segment, which [has its own defence](bug-segment-snapshot-is-believed.md).
An earlier image with the same seal differs only in its lease and links: a view may then fail its check after a restart.

**Tests.** `WrongSlot` in `src/store/damage_test.cc`, and the case `valid_slot_in_the_wrong_place_goes_unnoticed`.
