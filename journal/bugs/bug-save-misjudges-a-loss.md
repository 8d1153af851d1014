# A save missed one loss, and imagined another

**Found by** a model tester.

| How it showed | Cause | Fix |
|---|---|---|
| After `recover` on a lone node with damaged keys, a save replaced the good one by what was left | Only a new id counted as such a node's loss | Its segment counts the partitions that `recover` has opened, and its answer to a ping has that count |
| After an upgrade that kept all objects, every save to the job's folder was `Unavailable` | Only the first start after segment format 1 counted as an upgrade | A new segment has a mark in its header, which older ones lack. Noting a migration did not do, since the last release needs none |

**Tests.** `save/save_after_a_lone_nodes_recover_replaces_the_good_one` and `save/upgraded_job_cannot_save_to_its_folder`.

**Cost.** None.
