# An empty or half-loaded prefix replaced a good save

**Found by** a model tester.

**How it showed.** A load was killed, and the periodic save then replaced 20,000 keys by 766. A lone node restarted empty during a save, which began again and saved nothing.

**Cause.** A save compared only the prefix's name with that of the last save.

**Fix.** A save refuses a prefix that has a load's mark in or around it. It waits while the prefix is being loaded or removed, does not begin again after a loss, and never replaces something by nothing.

**Tests.** The cases `half_loaded_prefix_replaces_the_good_save` and `save_replaces_the_good_one_after_its_node_restarts`, `test_no_part_of_an_unfinished_load_is_saved` and `test_an_empty_prefix_replaces_only_an_empty_save`.

**Cost.** A job that has really become empty needs another folder.

## After a loss

Model testers found four more ways to lose a good save, and one wrong refusal.

| Way | Cause |
|---|---|
| A new client saves after a lone node was wiped | Only the client's id tied the node to the save |
| A part of the prefix is loaded, and the whole is saved | Any overlapping load counted |
| The save is of format 1 | It names no source |
| A job resumes on a new cluster, which loses partitions | The folder did not know of that cluster |
| The nodes restart after a load, and every save is refused | Only their memory had the load |

**Fix.** The folder records who made its save and who has loaded it, with their addresses. [One rule](../../docs/guides/save.md#after-a-loss) reads that.

**Rejected.** Refusing every save from nodes that have not loaded the folder. No program that starts its own nodes could then run twice with one folder.

**Tests.** The cases `new_clients_save_after_a_wipe_replaces_the_good_one`, `loading_a_part_lets_a_save_replace_the_whole`, `resumed_jobs_save_is_replaced_after_a_loss` and `restart_forgets_the_load_and_refuses_every_save`, and `test_nodes_that_started_empty_replace_no_save_of_format_1`.

**Cost.** A new run at the old addresses must remove the old save, or use another folder.

## A removal that was killed

**How it showed.** The next save replaced 20,000 keys by 11,099.

**Fix.** A removal tells every node before its first remove, and again when it is whole. A save that it would have emptied is refused while most nodes recall it as unfinished.

**Rejected.** A key as the record, as a load has. A removal would then need room, and listings would show the key.

**Test.** The case `killed_removals_fragment_is_saved`. A model tester found that a part which had since been loaded whole was refused too: `load_after_a_wider_removal_cannot_be_saved`.

**Cost.** Up to two more requests to each node for each `remove_prefix`. The record [outlasts restarts](bug-restart-forgets-loads-and-removals.md).
