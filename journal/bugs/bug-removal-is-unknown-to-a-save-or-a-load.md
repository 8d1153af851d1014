# A save or a load did not know of a removal

**Found by** a model tester. In all but the last, a fragment replaced a good save.

| How it showed | Cause | Fix | Case in `save/` |
|---|---|---|---|
| After a stall of 50 ms, a save did not wait for a removal | The remover told no node, since all seemed slow | It leaves nodes out only while most are prompt | `removal_after_a_hiccup_is_saved_half_way` |
| A removal that was cut from half of the nodes failed, and a save was accepted | A save needed most of the nodes that had been up | The remover says how many it has reached, and most of those are enough | `removal_cut_from_half_of_the_nodes_is_saved` |
| A load returned while an earlier removal took its keys | Their locks did not shut each other out | A load is refused beside a live removal of its prefix, and ends one that has lapsed. A removal ends a load. The nodes refuse the writes of either | `load_succeeds_inside_a_removal` |
| A merge removed a killed rollback's `~loading` | The rollback's own range tombstone covered it | The nodes are told before that is written, and the key is put again | `merge_removes_a_killed_rollbacks_mark` |
| A node that had been paused while it removed a job stopped every save of the next | Its late lock was taken for a new removal | A job's removal takes no lock. Its state shuts out saves, and another node finishes it | `paused_reaper_stops_the_next_jobs_saves` |

**Rejected.** A removal that fails unless some node has answered in time. It would always fail on a slow link.

**Cost.** A load waits up to 5 s after a removal that was killed. A removal that reaches three quarters of the nodes or fewer tells them twice. While half are silent, it waits 250 ms for them in each 0.75 s.

**What stays.** The record is lost if half of the nodes that have it are down at the save, or leave before any other has come up.
`save/killed_removals_fragment_is_saved_while_a_node_is_down` shows the first, and is expected to fail.

On two nodes, one that has missed a removal's end passes its record to the other when that has rebooted. Saves are then refused (`save/finished_removal_refuses_saves_after_a_reboot`, expected to fail).

Both come from one rule: most of the nodes decide, since a node that missed the end has the same record as one that saw the remover killed. Believing fewer would refuse more sound saves, and believing more would accept more fragments.
