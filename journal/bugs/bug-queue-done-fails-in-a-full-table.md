# `done` fails while items fill the table and a node is down

**Found by** a model tester.

**How it showed.** Long after a failover, about 1,000 of 43,700 items were finished in 50 s. The other calls raised `Unavailable`.

**Cause.** An inherited item leaves a receipt. On a joiner that lacks the item that is a new key, and its full table refuses it.

**Fix.** Two nodes cannot hold receipts for what filled three, so no reserve would do. [A confirmed item now leaves none](bug-queue-full-of-receipts.md), whichever copy heads it.

**Test.** The case `done_fails_in_a_full_table_while_a_node_is_down`.

**Cost.** That of the other fix.
