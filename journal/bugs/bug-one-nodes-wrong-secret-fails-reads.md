# One node's wrong secret failed reads that other copies could serve

**Found by** a model tester of the operator's tools.

**How it showed.** One node of four was restarted with a wrong secret. 106 of 400 gets were `Unauthorized`.

**Cause.** That error ended a call at once, whichever node gave it.

**Fix.** A call that is refused at a handshake pings up to three other members. If one accepts the secret, the first node counts as unavailable, so the call turns to another copy and to the new map. This lies under every kind of request.

**Cost.** A client whose own secret has become wrong dials up to three more nodes before it says so.

**Test.** `operator/node_with_a_wrong_secret_fails_reads_of_other_copies`.
