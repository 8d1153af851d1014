# A put evicted, and was then refused for its record, its slot or its copies

**Found by** a model tester.

**How it showed.** Refused puts of 16 B emptied a node whose records were full. A put of 48 MiB evicted most of each copy and was then `Full`, with long keys or a full `/dev/shm`, or `Unavailable` with one of two nodes down. A repeated part of 5 MiB was `Full`.

**Cause.** Room was taken first. A slot was promised whenever the shard had any evictable object, whatever its record, and by the geometry, whether or not the table could grow.

**Fix.** `Shard::could_create` says, without evicting, whether a slot and a record of that size can be had. It grows the table to find out. Promises, puts and `Shard::create` all ask it. A node checks its role, its copies and whether a part is a repeat before it gives room.

**Tests.** `store/tiny_refused_puts_empty_the_node`, `store/put_with_too_few_copies_evicts_and_fails`, `store/large_put_on_a_full_file_system_evicts_and_is_refused`, `replication/large_put_with_a_long_key_evicts_and_is_refused`, `training/repeated_large_part_needs_room` and `VictimsOfRandomPuts`.

**Cost.** A put of a job, or on a full node, takes its shard's lock once more.

## A value in very many pieces

The record was reckoned for a value in one piece. So where long keys nearly filled a shard, a put of 8 MiB evicted 33,024 small objects, and then had no room to list its pieces.
The first fix reckoned a value of 1 MiB or more at twice what pieces of the mean size would take. Its victims could be far smaller than the mean, and smaller values were not covered.

Each shard now counts its evictable pieces by their sizes (`PieceSizes`), and a value that finds no hole is reckoned as if the node's smallest were its victims.
The tests are `store/put_in_many_pieces_evicts_and_finds_no_record` and `store/put_whose_victims_are_tiny_evicts_and_finds_no_record`.

**Cost.** One more counter is written as an object joins or leaves a queue. Where long keys fill a shard of a full node that has many tiny objects, a large put can be refused although its actual victims would have been few enough.

**Left.** Up to 64 pieces still count as one if over 1/64 of the shard's entries can be evicted: counting them would have each put of such a shard read all its slots. If no two of those entries lie together, the put can evict and be refused. Other keys can also take the record's room while a value arrives.
