# A slow node cut a cancelled publish's tidying short

**Found by** a model, when `weights/cancelled_publish_leaves_its_claim` failed once on a busy machine.

**How it showed.** The publish left its claim, mark and slot, and the next one waited 2.5 s.

**Cause.** The tidying no longer heard of the cancellation at once, but any call of it that took 20 ms still polled for one.

**Fix.** Nothing interrupts the tidying for 2.5 s, after which the claim runs out anyway.

**Cost.** While a node is silent, a cancellation or Ctrl-C of a publish takes that much longer.

**Test.** `weights/slow_node_cuts_a_cancelled_publishs_tidying_short`.
