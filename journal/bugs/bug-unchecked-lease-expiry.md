# A slot's lease expiry and its mark of an unconfirmed write had no check

**Found by** a model, reading the project's own notes on 0.2.0.

**How it showed.** One flipped bit, a restart and a fill overwrote an open view's bytes. A cleared mark had a write that was in flight taken
for one that every copy had.

**Cause.** Both change after an object is sealed, and were outside the seal.

**Fix.** The expiry has a check in the top 9 bits of the watermark. One that fails is taken for the latest that a lease could have, so the
damage costs one TTL of that object's memory. The mark is now a bit of the seal, with a share of its check, and changes in one store.

**Cost.** Two more stores when a window opens or ends. A process can issue 2^55 tokens for each shard, which is 67 years at its top rate.
What release 0.2.0 wrote has no check until the first start of this one.

**Tests.** `Damage.ToAnyByteOfASlotOrRecordIsRefusedOrChangesNothing`, which used to skip the expiry and ignore the mark, and the case
`store/one_bit_in_a_slots_expiry_spoils_an_open_view`.
