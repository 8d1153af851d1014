# A lost lookup let its call pass another reader

**Found by** a model, by reading.

**How it showed.** A get's request was lost while another reader's grant was on its way. After 1 s both had the `reads=1` object.

**Cause.** The client guessed that its lost request had been granted, and the node took the other reader's lease for that grant.

**Fix.** A call that asks again makes no guess, since the node releases exactly what it granted to that call. That now covers a key that a batch has twice.

**Cost.** If the node has forgotten the lost grant, the call waits for its expiry like any other reader.

[Later calls](bug-grant-lost-as-its-call-ends.md) make none either.

**Test.** `reads/lost_lookup_lets_its_client_pass_a_reader`.
