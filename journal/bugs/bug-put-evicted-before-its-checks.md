# A put evicted, and was then refused for its record, its slot or its copies

**Found by** a model tester.

**How it showed.** Refused puts of 16 B emptied a node whose records were full. A put of 48 MiB evicted most of each copy and was then `Full`, with long keys or a full `/dev/shm`, or `Unavailable` with one of two nodes down. A repeated part of 5 MiB was `Full`.

**Cause.** Room was taken first. A slot was promised whenever the shard had any evictable object, whatever its record, and by the geometry, whether or not the table could grow.

**Fix.** `Shard::could_create` says, without evicting, whether a slot and a record of that size can be had. It grows the table to find out. Promises, puts and `Shard::create` all ask it. A node checks its role, its copies and whether a part is a repeat before it gives room.

**Tests.** `store/tiny_refused_puts_empty_the_node`, `store/put_with_too_few_copies_evicts_and_fails`, `store/large_put_on_a_full_file_system_evicts_and_is_refused`, `replication/large_put_with_a_long_key_evicts_and_is_refused`, `training/repeated_large_part_needs_room` and `VictimsOfRandomPuts`.

**Cost.** A put of a job, or on a full node, takes its shard's lock once more.
After a search of a shard's records that finds nothing, such puts are refused for half a microsecond a slot. A fixed 250 ms made a model tester's put that late after a release.

## A value in very many pieces

The record was reckoned for a value in one piece. So where long keys nearly filled a shard, a put of 8 MiB evicted 33,024 small objects, and then had no room to list its pieces.
A value of 1 MiB or more that finds no hole is now reckoned at twice what pieces of the mean size would take. The test is `store/put_in_many_pieces_evicts_and_finds_no_record`.

The worst case, a piece for each 16 bytes, was not chosen: it would refuse every large put in such a shard. So a put whose victims are far smaller than the mean can still evict and be refused.
