# A removal missed what a load had just stored

**Found by** a model tester. Both came with the [change](bug-removal-is-unknown-to-a-save-or-a-load.md) that lets a removal end a load.

| How it showed | Cause | Fix | Case in `save/` |
|---|---|---|---|
| A `remove_prefix` during a load returned, and left some keys. A save put those in place of the good one | The removal locks only once its first surveys have found keys. It never saw what the load stored in between, and it removed `~loading` | A node that recalls a load within the prefix says so in its answer to the lock. The removal then walks the prefix again. So it does if no node has answered | `removal_during_a_load_leaves_a_fragment` |
| A load that a removal had ended asked for room for 32 s | The node answered `Busy`, and the load took every failure for a lack of room | The node answers `LeaseInvalid`, and the load gives up at once | `load_that_a_removal_ends_waits_out_its_timeout` |

The first fix also covers a load that ends between the surveys and the lock, where both calls used to return and leave a fragment.

**What failed.** `LeaseInvalid` from the node was not enough, since `Load::plan` tried again.

**Rejected.** A lock before the first survey. Every removal would pay for it, and the nodes would take one that failed before its first remove for a whole one.

**Cost.** The removal of a prefix that has been loaded walks it a second time, when it is empty.
