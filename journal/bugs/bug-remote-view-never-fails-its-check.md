# A view by TCP never failed its check

**Found by** a model tester of the node's core.

**How it showed.** After its node died or its lease lapsed, leaving `with` raised nothing. The bytes were right.

**Cause.** The check skipped private copies.

**Fix.** It checks the lease and the node's stamp for every view.

**Test.** `Leases.AViewFailsItsCheckOnceItsNodeHasDied`.

**Cost.** A round trip for each check of a remote view, which can now fail though its bytes are right.
