# A load succeeded though its node was wiped

**Found by** a model tester.

**How it showed.** A lone node restarted empty during a load, which reported 20,000 objects with thousands missing.

**Cause.** The load went on with the new process, and ignored that its mark had gone.

**Fix.** At its end a load checks its mark, the lone node's id, and the cluster's count of lost partitions.

**Tests.** The case `load_succeeds_though_its_node_was_wiped`, and `test_a_load_fails_if_its_prefix_is_removed_meanwhile`.

**Cost.** None.
