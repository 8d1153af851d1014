# The name of an item that expired with no head was free

**Found by** a model tester.

**How it showed.** 300 unfinished items expired while the cluster was stopped. Repeats of their parts brought all of them back.

**Cause.** Only a head remembered that it owed a receipt, and a node that starts heads nothing yet.

**Fix.** Every copy in sync remembers, also one that is starting or in a layer. It forgets when the receipt comes, when the name is freed, when it falls out of sync, or after 10 minutes. That memory ends with its process, so the name is still free if every copy restarts between the expiry and the receipt, which is usually one tick. Closing that would need the store to keep expired parts until a head has spoken, against the promise that memory is back at the `ttl`.

**Test.** The case `name_of_an_item_that_expires_during_a_stop_is_free`.

**Cost.** None.
