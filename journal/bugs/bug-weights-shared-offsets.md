# A tensor named `offsets` that occurred twice could not be fetched into two

**Found by** a model tester of the connectors.

**How it showed.** `fetch` said that the published weights had no such array.

**Cause.** Such a tensor is stored once, for jagged tensors' sake, and was looked up only by its first path.

**Fix.** It is found by each of its paths.

**Test.** `test_offsets_that_are_stored_once_fill_each_of_their_names`.
