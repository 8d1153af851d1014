# A save replaced a better one, and a load succeeded without lost values

**Found by** models that read the manual, and a model tester. The manual described the first two as the design.

| How it showed | Cause |
|---|---|
| A job started again on other machines and saved before it had loaded. Its checkpoint was gone | Nodes that shared no address, cluster or client with the save's makers were taken for a new run |
| After a machine with `copies=1` values rebooted, the next save replaced their only other copy | `Losses` counted only ordinary partitions |
| A load exited with 0, and 515 of its 9,000 items of one copy were missing | The same |

**Fix.** One rule replaces the guesses about addresses and clients: a save is replaced only from nodes that made it or have loaded the prefix, and have lost nothing of the prefix since.
Clients now get the map's `lost_singles`, and the era is the old hash plus that count. So no format changes, and a prefix that never had such values can ignore the count.

**The other option** was to write the new save and keep the old one beside it. No job would then stop. But `load` would give the worse of the two without a word, and the kept files would have no bound.

**Tests.** `save/job_on_other_machines_saves_over_its_checkpoint`, `save/save_without_lost_one_copy_values_replaces_the_good_one` and `save/load_succeeds_though_one_copy_items_were_lost_during_it`.

**Cost.** A new run cannot reuse a folder until its save is removed. A job with values of one copy must load, or use a new folder, after any machine is lost, even one that had none of its values.
A cluster that lost such values under 0.4.0 is refused once in the same way, since that release's saves do not have the count.
