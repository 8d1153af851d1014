# A `kv_put` that waited replaced a newer tag

**Found by** a model tester.

**How it showed.** A put with no tag waited for room. Another set the key's tag, and the first then put the old one back.

**Cause.** TransferQueue reads a key's tags, merges the given ones in, and writes all of them. Waiting for room widens that race to a minute.

**Fix.** The backend notes which tags were given, and the ledger merges only those.

**Rejected.** Sending what differs from the tags that were read. A tag that is set to its old value would not be written.

**Test.** `transfer_queue/tq_waiting_put_replaces_a_newer_tag`.

**Cost.** Two more of TransferQueue's methods are wrapped.

**A bug of the fix.** A model tester appended to a list in a retrieved tag, and that was taken for no change. The tags are now also compared in pickled form, which costs two passes over them. The case is `transfer_queue/tq_tag_edited_in_place_is_lost`.
