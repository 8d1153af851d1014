# The name of an item that expired with no head was free

**Found by** a model tester.

**How it showed.** 300 unfinished items expired while the cluster was stopped. Repeats of their parts brought all of them back.

**Cause.** Only a head remembered that it owed a receipt, and a node that starts heads nothing yet.

**Fix.** Every copy in sync remembers, also one that is starting or in a layer. It forgets when the receipt comes, when the name is freed, when it falls out of sync, or after 10 minutes.

That memory ends with its process, so the name was still free if every copy restarted between the expiry and the receipt. That is usually one tick, but lasts as long as the partition cannot be written. With a stopped cluster whose nodes each ran alone for a moment, 300 of 300 items came back. Now the store keeps an expired part, unreadable, while its item awaits a receipt, and the head removes it as it does any ended item's parts.

| Option | Verdict |
|---|---|
| Read it from the part's tombstone | A remove leaves the same, and a lone node leaves none |
| Store a marker with each part that has a `ttl` | One more write for each item, though few expire |
| Keep the part in the store, and drop it from the queue's index | The head would not remove it, so it could outlast a `clear()`, and end the next item of that name after a restart |
| **Keep it in both** | Chosen, and the only one built |

**Tests.** The cases `name_of_an_item_that_expires_during_a_stop_is_free` and `name_of_an_expired_item_is_free_after_restarts`.

**What is left.** Without its excuse for expired items, `simulate --parts` passed 2,499 of 2,500 seeds. In seed 1949 the only copy in sync was wiped, and the part expired on an old copy, which later became the head. An old copy cannot tell whether the name has been freed and used again, and ending the wrong item would lose data. So that case stays, and the excuse with it.

**Cost.** An expired part's memory comes back one write later, or after up to 10 minutes while its partition cannot be written. If the table has no slot for the receipt, one part still goes first.
