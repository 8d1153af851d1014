# A whole item whose seal had no slot was hidden

**Found by** a model tester.

**How it showed.** As the table filled, about one item in each shard was acknowledged, and was in no take and no count.

**Cause.** Its last part had taken the last slot for new keys.

**Fix.** A seal may use the slots that are kept for overwrites. Each follows a part that found an ordinary slot, so few ever do. An item counts as `unfinished` until it is sealed.

**Test.** The case `whole_item_with_no_slot_for_its_seal_is_hidden`.

**Cost.** None.
