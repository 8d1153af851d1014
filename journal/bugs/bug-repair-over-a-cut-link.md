# A repair over a cut link kept puts failing

**Found by** a model tester, on real processes.

**How it showed.** With three of four nodes cut from each other, a third of the puts still failed after 25 s.

**Cause.** It came with the rule that a last copy stays in. The first node to go was repaired across the other cut link, so both its ends kept a last copy.

**Fix.** A stand-in that has been cut from its source for 5 s is replaced by a member that is not.

**Tests.** `repair_over_a_cut_link_keeps_puts_failing`.

Puts over that link still waited for the first node's repair, until [chains went round cuts](bug-cut-pair-takes-no-puts.md).
