# Sound items were set aside after a joiner restarted

**Found by** a model that read the documents.

**How it showed.** One copy was away, its joiner had no room and restarted, and the head was lost. Items that no taker had had were set aside.

**Cause.** The joiner's segment kept only each partition's highest count of deliveries, and [the merge gave it to every item there](../queues/deliveries-through-a-merge.md#a-third-fault).

**Fix.** The segment has a table of the 1,024 highest such counts, each with its item's partition and a hash of its version. An entry is one word, so a crash cannot tear it, and an older segment has zeros there.
Only a count that finds no place raises its partition's highest. Items that keep failing are thus named, and raise no others.

**What cannot be had.** A node with no room cannot keep any number of counts, and to stop deliveries until it has room would stop the queue that fills it. So past 1,024, a partition's other items get the highest count that was left out.
That is 1, unless over 1,024 items have each been delivered twice.

**Test.** The case `joiner_that_restarts_sets_sound_items_aside`, and `CountsInTheSegment`.

**Cost.** 8 KiB of the segment's state, which were spare, and a pass over them for each word on an item that a joiner lacks.
