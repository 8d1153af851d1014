# A fetch never tried the intact copy of a shard

**Found by** a model tester of the clients.

**How it showed.** With one bit flipped in the copy on the sampler's host, every fetch raised after 100
attempts.

**Cause.** Each attempt began with this host's copy.

**Fix.** A read that fails its check leases the failed shards from the other copies in turn, and reads those.

**Test.** `Mirror.AReaderOfWeightsPassesOverEitherCopyOfAShardThatIsDamaged`.
