# A machine that was lost twice in one repair counted as two

**Found by** a model, in a recorded run: 415 partitions were closed as having lost their newest copies, though only one machine had lost anything.

**How it showed.** The machine comes back empty, and its partner crashes before it has refilled it. The new node then has the only whole copy of the newest writes, and is lost again.

**Cause.** The map forgot which machine had spent a partition's margin, unless another member was on it at that moment. The node that came in its place was not yet a member.

**Fix.** The map remembers the machine until the partition is whole.

**Tests.** `cluster/machine_lost_twice_in_a_repair_counts_twice` and `Safety.AMachineThatIsLostAgainInItsRepairIsOneLoss`. The simulator has the fault `lose_again`, and no longer excuses a second loss of one host: two of 1,200 seeds failed without the fix.

**Cost.** After a machine's loss, a partition keeps its stand-ins' writes and its tombstones until it is whole, as it does while a node is only down.
So a last copy that is cut from every other node now cannot record a miss or a listing after a loss either, and those wait.

**Changed test.** That showed in `replication/listing_omits_a_put_that_the_last_copy_answered`, whose stall of 3 s had become endless: its put outlasts the timer that was to end it. The stall now has a timer of its own.
