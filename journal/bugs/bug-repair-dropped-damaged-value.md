# One flipped bit and a drain lost a kept key

**Found by** a model's review, and shown by a model tester of clocks and faults.

**How it showed.** One bit of a value flipped on one node, and the node with the intact copy was drained. Half of such keys were then plain
misses, with no loss counted.

**Cause.** Only a chain's last whole copy fills a joiner. If the joiner refused a value for its checksum, the sender dropped it as if
evicted, and the fill counted as done. A restore did the same. A damaged value that the chain sent again was refused for ever, and held up its key.

**Fix.** The sender asks each other holder in turn for the damaged chunks, and writes one in place if it has the stored checksum. If none has it,
a value that must be kept goes on with checksums that no reader accepts, and the loss is logged and counted in `damaged_values`.

**Tests.** `Damage.RepairMendsAValueFromItsOtherCopy` and `Damage.AValueThatNoCopyHasIntactIsCountedAndNeverMisses`.

**Cost.** One more message between nodes, and one more field in a copied value. Damage that no repair meets is still found only by readers.

**Ruled out.** Having the head send its value down the chain needs a copy that holds a version to replace it, and does nothing for a restore.
Holding the fill until the value is mended would leave the whole partition with one copy.
