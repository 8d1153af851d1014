# `drain` left every copy on one machine

**Found by** a model's review, and shown by a model tester. With hosts A, A and B, a drain of B's node succeeded, and the loss of A then took everything.

**Cause.** The check counted the nodes that would be left.

**Fix.** It also [counts their machines](bug-one-machine-counted-as-two.md), and refuses.

**Test.** `test_a_drain_that_would_leave_every_copy_on_one_machine_is_refused`.

**Cost.** An operator who means to shrink to one machine stops the other's nodes and forgets them. Puts wait between those two steps.
