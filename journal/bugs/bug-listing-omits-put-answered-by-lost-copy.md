# A whole listing left out an acknowledged key

**Found by** a model tester.

**How it showed.** The last copy answered a put and was lost, while the head's links stalled. 60 of 92 listings lacked the key.

**Cause.** The head had the put only staged, and listings pass over staged puts, since the last copy is asked too.

**Fix.** A copy that has a matching put staged since an earlier term tells the listing to ask again.

**Test.** The case `listing_omits_a_put_that_the_last_copy_answered`.

**Cost.** After a change of chain, a listing waits for the puts that were then in flight.
