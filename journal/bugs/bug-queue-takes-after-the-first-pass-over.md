# Takes that followed a node's first passed over older items

**Found by** a model tester.

**How it showed.** 48 of 48 takes got their own host's new items, while another had items 3 s older.

**Cause.** Only the first take was told that no adverts had come.

**Fix.** For 0.5 s, so is each take that the node has items for, until it has asked the others.

**Test.** The case `takes_after_the_first_pass_over_older_items`.

**Cost.** Those takes each ask every node.
