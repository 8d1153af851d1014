# Repair, drains and loads misjudged a table whose records differ in size

**Found by** a model tester of the operator's tools.

**How it showed.** Repair filled a table with the large records of objects with many `reads`, beside small plain ones, and a `drain` that could not fit was accepted.

**Cause.** The planner's figures, promises of slots and loads each multiplied a count of objects by the mean record.

**Fix.** `Places` sums the records of what is evictable, of each job's part of that, and of what is held. `Shard::vacancy` and `kept_share_of_table` go by those sums.
Only `Shard::could_create` knows of holes and of the file system, since it has to grow the table to find out.

**Wrong guess.** The first version summed by place, and so left out pinned objects. A node that sends a repair pins up to half of its table.

**Tests.** `Vacancy.*` in `src/store`, and `operator/repair_fills_the_table_with_large_records`.

**Cost.** Each move between places reads the object's record. That was not measured.
