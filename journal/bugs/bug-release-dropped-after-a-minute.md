# A release that could not leave for a minute was dropped

**Found by** a model tester of the node's core.

**How it showed.** With a TTL of 10 minutes and a cut of 63 s, the memory stayed leased, and a `reads=1` value came again.

**Cause.** The client gave up on a release after 60 s, whatever the TTL.

**Fix.** It gives up 60 s after the longest TTL that the node has granted.

**Test.** `ReleasesOfAnEndpoint.AreKeptForAsLongAsTheirLeasesMayLast`.

**Cost.** A client dials a dead node for longer.
