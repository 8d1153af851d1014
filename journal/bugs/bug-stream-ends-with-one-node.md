# A stream of a replaced set ended with one node

**Found by** a model, in a run under faults before release.

**How it showed.** A sampler read a stream while the trainer published the next set. One node then failed, and the iterator raised `Unavailable` with half of the model loaded, although every shard had had two copies.

**Cause.** The stream leased one copy of each shard. The publish freed the other. A `fetch` begins again with the newer set, but a stream has handed out tensors already.

**Fix.** A stream leases every copy (`Snapshot::hold_every_copy`), and a read that fails at one goes on at the next.

**Test.** `weights/stream_of_a_replaced_set_ends_with_one_node` failed before. `test_a_stream_outlives_a_node_but_never_goes_on_in_another_version` required the error. It now requires the whole set, and still requires the error of a stream that has only one copy.

**Cost.** Up to two more lookups for each shard when a stream opens, and up to 2 s if a node is silent then. A lone sampler keeps both copies of a replaced set, not one.

## A stream that found one copy

**Found by** a model, by reading. A set that was replaced between the two rounds of lookups, or opened while a copy was missing, still hung on one copy.

**Fix.** A stream whose set was replaced as it opened begins again with the newer one, up to twice. One that lacks a copy looks for it again before its reads, with a fresh map.

**Cost.** Those searches take up to a tenth of the time of a stream that lacks a copy.

**Test.** `weights/stream_that_found_one_copy_ends_with_one_node`.

**What is left.** If the set is replaced before the stream has found a repaired copy, the publish frees that. A second failure then ends the stream, as the manual says.
