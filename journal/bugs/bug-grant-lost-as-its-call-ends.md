# A grant that was lost as its call ended shut out other readers

**Found by** a model tester.

**How it showed.** A get heard no answer and failed. Its client lived on, and the `reads=1` object was `Unavailable` to others for the TTL.

**Cause.** Only a later attempt of the same call named the lost grant to its node.

**Fix.** The client names it in the background, with a `Contains`, until the node answers. Its later calls no longer guess that another reader's lease is that grant.
The node remembers a grant while it is in force, and not only among its last thousand, since the cut may be long.

**Cost.** One request for each lookup that had no answer, and a sweep that looks at each counted grant about twice.

**Left to expiry.** The grants of a client that exits before the node answers, of a shard with over 8,192 in force, and the lost grant of a key that a batch has twice, if its other arrived.

**Test.** `reads/grant_lost_as_its_get_ends_shuts_out_readers`. The simulator now takes such a `Contains` for a release, as it did such a lookup, and forbids a count under that grant.
Its seed 195 then showed that a node remembered only one grant of a key that a batch has several times. Node and simulator now keep them all.

## A cancelled get's grant was never named

**Found by** another model tester. A get was cancelled on a stalled link, which was then reset. Others were `Unavailable` for the TTL.

**Cause.** An interrupted lookup was left to its connection's late reply, as was one at a node that was passed over as slow. Nothing named it if that connection died.

**Fix.** A key that fails names every request that it had no answer to, whatever ended it. That costs one request for each lookup that is cancelled in flight.

**Test.** `reads/cancelled_get_whose_grant_is_lost_shuts_out_readers`.

## A client that exits while it is cut off (open, no fix)

Take two clients whose links fail just after their grants have left the node. The first never gets its grant, and exits. The second gets it, and is reading. The node has heard the same from both, and has seen the same connection break.
To free the first's object before the TTL gives the second's to one reader more. A grant that counted only once its client had confirmed it would move that doubt to the confirmation.

**Test.** `reads/lost_grant_of_a_closed_client_shuts_out_readers`, expected to fail.
