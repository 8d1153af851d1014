# A load stored consumed values again

**Found by** a model tester of the operator's tools.

**How it showed.** A loader was cut off with puts in flight, and a trainer read the `reads=1` values that had appeared. If all nodes restarted meanwhile, or took three million other writes, the load stored those values again. Up to 6,721 of 60,000 were read twice.

**Cause.** `put_all` repeated every put that ended in `Unavailable` as a new write, also one that the nodes could no longer tell about.

**Fix.** A put with `reads` that may have happened is never repeated. If its key is there, the load goes on. If not, it fails, since nothing tells a consumed value from one that never came. A loader that must confirm its lock now waits for that as long as its puts may, so that they keep their ids and the log can answer.
Items are still repeated, since their receipts shut that out. So are keys without `reads`: one that somebody removes in just that interval comes back, as if it had been loaded after the removal.

**Options not built.** Withholding reads during a load ends when its lock lapses, which is the very case. A flag in each node's record of the lock, set by any count under the prefix, would spare loads that have no readers, but adds work to every count.

**Test.** `save/load_stores_consumed_values_again`.

**Cost.** A load of `reads` values can fail if all copies of a partition crash while its puts are in flight, even with no reader.
