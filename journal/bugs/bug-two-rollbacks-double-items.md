# Two rollbacks at once doubled a queue's items

**Found by** a model tester.

**How it showed.** Both succeeded, with up to 40,000 items for 20,000.

**Cause.** Only a key kept loads apart, and a load with `replace` took none.

**Fix.** Every load takes a lock in the nodes' memory, which also covers overlapping prefixes. See [the decision](../store/guarding-a-load.md).

**Tests.** The case `two_rollbacks_at_once_double_the_items`, `test_a_rollback_shuts_out_those_of_overlapping_prefixes` and `prefix_locks_test.cc`.

**Cost.** After a loader's death, the next load or save waits for up to 5 s.
