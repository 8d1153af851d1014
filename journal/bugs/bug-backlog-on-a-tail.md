# A backlog on a tail's host could not be repaired

**Found by** model testers of replica sets.

**How it showed.** Writers on the tails' hosts filled four pairs to 75%, and a node was lost. Its items kept one copy, though the rest had room. Small items also filled four shards' slots, so that other keys were `Full`.

**Cause.** Each tail [headed four partitions](../cluster/replica-sets.md#tails-that-headed-nothing-slowed-the-queue), so that its host's items would cross the network once. A whole backlog then lay in four units of repair.

**Fix.** That speed trick is undone, with the rule that served a tail's takers in turn. A tail heads nothing. Writers and takers on its host use the head of its set, whose items are spread over all of the set's partitions.

| Option | Verdict |
|---|---|
| Keep the four, and spill to the head once they are large | It needs the size of each partition at every writer, and a second path. Not built |
| A tail heads more | It only moves the bound, and costs every batch of keys more messages |
| **A tail heads nothing** | Chosen. It removes code, and a restart needs no handover |

**Test.** The cases `backlog_on_a_tail_is_not_repaired` and `backlog_on_a_tail_fills_four_shards`. `hosts_of_tails_get_no_fair_share` and the planner's tests are again as they were before the trick.

**Cost.** Where samplers run on the nodes' own hosts and the links are the limit, a queue is about a third as fast: 2,000 items a second against 6,400 on 8 hosts, as measured when the trick came in. It was not measured again. Remote clients never used the four.

**What it broke.** A save took half of the heads for half of the nodes, so a few tails that had missed a removal's end refused it. A model tester of the fix found that (`finished_removal_refuses_saves_after_a_cut`).
