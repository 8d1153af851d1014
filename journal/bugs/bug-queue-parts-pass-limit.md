# Items of parts went far over the `limit`

**Found by** a model tester.

**How it showed.** Three nodes held 1.2 to 1.3 times the limit.

**Cause.** A node admitted its even share without asking, though others had borrowed it.

**Fix.** A borrower's census tells every node. Each then admits only writers that have asked the rest, until one of those finds that no other is over its share.

**Test.** The case `items_of_parts_go_far_over_the_limit`.

**Cost.** While a node is over its share, the first put of each item asks every node.
