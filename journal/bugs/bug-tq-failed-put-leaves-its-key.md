# A `kv_put` that failed left its key listed

**Found by** a model tester.

**How it showed.** After a put was `Full`, `kv_list` had its key, and a read of the listed keys raised.

**Cause.** TransferQueue makes the key before it stores anything.

**Fix.** The ledger leaves a key out of listings until a put or a tag has taken effect.

**Rejected.** Clearing the sample when its put fails. Another put or tag of the same new key would then fail, or be lost.

**Test.** `transfer_queue/tq_full_put_leaves_its_key`.

**Cost.** A listing passes over the keys twice. Such a key keeps its index until it is put or cleared, or its partition is.
