# Overload took running nodes out

- **Found by** models that ran 60 and 250 machines, and one that reviewed the design.
- **Showed** as 150 failovers of running nodes in one collapse, and as nodes left out for waits of tens of milliseconds. Reads of their `copies=1` values failed.
- **Cause:** four steps of the planner each judged alone, and a late answer passed for a cut.
- **Fix:** [one judge](../cluster/one-judge.md). A peer that answers a health check and is at work draws no complaint. A slow node goes only for waits of 2 s.
- **Tests:** `src/control/membership/lateness_test.cc` and `slow_members_test.cc`.
- **Cost:** see that page.

## Two more, of the same judges

| Bug | Cause | Fix | Test |
|---|---|---|---|
| A node that had run out of files had its healthy neighbour marked down | Any quick failure of a ping counted as a refusal | Only a refused connection does, or another process at the address | `cluster/watcher_without_files_marks_a_healthy_node_down` |
| One edit could leave out both copies of a partition | Whether each could be spared was asked once, before either went | It is asked at each step | `Planner.TwoSlowMembersThatShareAPartitionAreNotBothLeftOut` |
