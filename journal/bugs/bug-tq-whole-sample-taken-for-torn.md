# A whole TransferQueue sample was taken for torn

**Found by** a model tester of the clients and connectors.

**How it showed.** A read through the `BatchMeta` that a put had returned waited for 70 s and raised, with no put under way.

**Cause.** The order of two puts was guessed from the ids in the `BatchMeta`, which may be of different times.

**Fix.** Readers use [the writers' rule](bug-tq-put-undoes-a-later-put.md): a sample is torn if a row is older than one whose put wrote it too.

**Test.** `transfer_queue/whole_sample_is_taken_for_torn`.
