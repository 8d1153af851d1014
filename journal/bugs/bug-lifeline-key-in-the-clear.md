# A relay could sign a lifeline's close

**Found by** a model that read the code.

**How it showed.** It was not shown on real processes. A relay that had read the handshake could pass for a node's death, which skips the fence.

**Cause.** The key was a number in the handshake.

**Fix.** The key is an HMAC of that number under the cluster's secret. Failover is as fast as before. With no secret, such a relay can act as any node, so a fence would protect nothing.

**Tests.** `Lifelines.ACloseByOneWhoHasOnlyReadTheHandshakeProvesNothing`.
