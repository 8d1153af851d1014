# A counted get waited 11 s for a last copy that it could not hear

**Found by** a model tester.

**How it showed.** After a one-way cut from the tail to one client, its gets took their `timeout`.

**Cause.** The check of a twin's node looked only at writes with a lasting effect, and a count is sent as one with none.

**Fix.** It looks at every request that can have a twin.

**Test.** `replication/counted_get_waits_for_a_tail_that_it_cannot_hear`, where the get now takes 1.4 s.

**Cost.** None.
