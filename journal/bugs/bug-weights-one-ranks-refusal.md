# One rank's bad state left the others waiting

**Found by** a model tester of the connectors.

**How it showed.** One rank's shard lay outside its array. The others waited out `timeout` in `publish`, and
the group's own timeout in `fetch`.

**Cause.** The state was checked before the ranks met.

**Fix.** A rank that refuses its state still meets the others, with the refusal as its offer or its vote, and
all raise.

**Test.** `test_one_ranks_refusal_is_every_ranks`.

**Cost.** In `publish` the refusing rank raises only once the others have come, or after `timeout`.
