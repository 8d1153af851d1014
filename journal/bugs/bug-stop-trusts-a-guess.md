# `stop` ended the only copies of kept objects

**Found by** a model tester, on real processes.

**How it showed.** Without `--force` it lost kept objects in four ways: a node behind "host unreachable", a paused source of a repair, a deleted segment file, and puts that came after its check.

**Cause.** Only the command checked, once, and it took errors, silence and settings for evidence.

**Fix.** Each node decides when it has adopted the stop, and so takes no more writes. If its segment is not at its path and it keeps objects, it stays and is readmitted. The command's own check now goes by the complete copies that answer, and only a refused connection counts as an exit.

**Tests.** `stop_takes_a_cut_off_node_for_gone`, `stop_during_a_repair_loses_a_paused_nodes_objects`, `stop_trusts_a_segment_that_was_deleted` and `stop_loses_objects_kept_after_its_check`.

**Cost.** In the race, the nodes that have nothing to lose still exit. A vote before the stop would avoid that, but a silent node could not take part in it, and writes would stay frozen if etcd failed between its two edits.
