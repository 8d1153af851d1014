# A load mixed a writer's item with the save's, or erased it

**Found by** a model tester of the operator's tools.

**How it showed.** In each case the load succeeded.

1. A sampler redid 20 saved items during the load. The trainer got its new tokens with the saved rewards.
2. A writer put 20 items under names that the save had as finished. All puts gave true, and none was delivered.
3. While the loader stalled, readers got 20 items that had only a writer's new part, and those then expired. The saved parts were never stored.
4. A node that was cut off as the load ended withheld its items for 30 s, and a last reader's `done` freed nothing there.

**Cause.** The load took a writer's part for a repeat of its own, and had stored the additions already. It put a receipt wherever the seal's key was free, and an item with readers has no seal. The receipt of an expired item never said that readers had had it. A node waited 30 s for a silent loader.

**Fix.** [An item belongs to whoever stored its part first](../queues/writers-during-a-load.md#a-second-round). The load takes its additions back, and leaves out its tickets and its receipt. An item that expires with tickets counts as read.
An item with a ticket has all of its saved parts, so it may end at once, and be given out after the lock's 5 s. Only first tickets wait for 30 s, or for 5 s on a node that has been down since the load's last word. Tickets that a head has issued take over the saved counts of deliveries.

**Tests.** `save/load_puts_a_saved_reward_beside_another_attempts_tokens`, `save/load_removes_items_that_a_writer_put_meanwhile`, `save/stalled_load_succeeds_without_items_that_expired_meanwhile`, `save/node_that_missed_a_loads_end_withholds_items` and `save/stalled_load_forgets_which_items_were_set_aside`.

**Cost.** Each redone part takes the load one get, and one round of removes. A rollback surveys its emptied prefix once more, for the receipts of items that ended during its removal.

**Still open.** A node that misses the end, and yet stays up, gives out no new item for 30 s: `save/node_that_missed_a_loads_end_withholds_new_items`.
