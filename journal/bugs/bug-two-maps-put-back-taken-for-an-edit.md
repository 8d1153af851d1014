# Two maps that were put back were checked as an edit

**Seed.** `--etcd-losses --seed 1808` at `6a975f43`: "survivors did not keep their order". A model traced it. The checker was wrong, and a user would see no fault.

**Cause.** The members were cut from etcd as epoch 3102 was stored, so only a new node read it. They put 3101 back as 4125, and etcd lost that before any node saw it.
Then 3102 was put back, as 4126. `check_step` knew such a map only by its jump in epochs, so it held 4126 to the rules for an edit of 4125.

**Fix.** It asks the lineage. One more step passes: from a map that was put back to another that does not descend from it.
One fewer does: a jump in epochs by a map that was not put back. Reads are checked as before.

**Test.** `Votes.MapsThatArePutBackInTurnAreNotCheckedAsAnEdit`, which failed on both counts before.
