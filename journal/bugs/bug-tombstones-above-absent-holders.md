# Open: with every complete copy down, new keys end as `Full`

**Found by** a model that read the manual. Both holders of a partition stay down. Each key that is then put and removed leaves a tombstone, and at three quarters of a shard's slots new keys are refused.

**Cause.** The holders may have an older value of any such key, and it must not come back.

**No fix exists** in bounded memory. The chain does not know the holders' keys. Once more keys have come and gone than it can tell apart, two histories leave it in one state, though some key was removed in only one of them.
When a holder returns with that key, serving it breaks P6 in one history, and dropping it breaks P4 in the other. What is left is to refuse, which loses nothing. `forget` gives the old keys up, and frees the tombstones.

**Test,** expected to fail: `cluster/new_keys_above_absent_holders_end_as_full`.
