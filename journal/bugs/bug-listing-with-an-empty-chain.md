# With two of three nodes down, `ls` listed nothing

**Found by** a model tester of the operator's tools.

**How it showed.** About 2,000 keys could be read, and a listing timed out with none.

**Cause.** With too few nodes up, a partition whose copies are all down gets no new chain. The client took that for an error, and tried again.

**Fix.** Such a partition's page is empty and partial. `remove_prefix` still waits for it.

**Test.** `Listing.WithNoNodeLeftToStartAChainGivesTheRestAndIsPartial`.

**Cost.** None.
