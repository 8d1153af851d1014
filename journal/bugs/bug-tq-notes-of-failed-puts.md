# TransferQueue's notes of failed puts leaked, or were never written

**Found by** a model tester of the connectors, in [the fix for torn checkpoints](bug-tq-save-keeps-half-an-overwrite.md).

**How it showed.** An overwrite that was cancelled, or refused on a node with no room for its note, failed every later save. And each refused put of several
fields left a kept key that checkpoints carried on: after 20,000 of them, an empty checkpoint took 23 s to load.

**Cause.** A put wrote its note as it failed, which is when it has no room and no time. Nothing ever removed one.

**Fix.** The note is turned round. A put of several fields writes an empty key before its rows, and removes it however it ends, which needs no room. A save waits only
for puts that have such a key. The key has a `ttl`, so a writer that dies no longer fails saves for good either.

**Tests.** `transfer_queue/overwrite_that_raised_fails_every_later_save` and `transfer_queue/refused_puts_leave_kept_keys_for_ever`.

**Cost.** One more put and one remove for each call that puts several fields, whatever its number of samples.

**A bug of the fix, which is open.** Another model tester found that the announcement is a new key, so an overwrite of several fields is `Full` where kept objects fill the table:
`transfer_queue/overwrite_is_full_when_the_table_is`. To go on without it would let a save keep half of that put, unnoticed. The refusal was kept: it is clear, it stores nothing,
and such a job can put no new sample either.

Each put now stores its rows under new keys, and the ledger then switches to them, so it is the rows that find no slot. A sample may have any number of fields, and its old rows must stay until all the new ones are there. So no reserve of a fixed size takes every such overwrite. To lend the slots that are kept for overwrites has not been tried.
