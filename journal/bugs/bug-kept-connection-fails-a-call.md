# The first call to a peer that had restarted always failed

- **Found by** a model tester of the operator's tools.
- **Showed** as a healthy node that was left out of vouching for good, and as a drain that was accepted because a peer's kept bytes counted as 0.
- **Cause:** `PeerCaller` kept a connection for each address, and took its failure for the peer's.
- **Fix:** a kept connection belongs to an incarnation, and a call that fails on one dials again within its time.
- **Test:** `Identity.ACallToAPeerOutlivesTheConnectionThatWasKeptForIt`.
- **Cost:** none.
