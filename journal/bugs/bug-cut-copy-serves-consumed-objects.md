# A copy that was cut off delivered what its crashed partner had consumed

**Found by** a model tester of the core.

**How it showed.** One copy was cut off. A consumer read 200 `reads=1` objects at the other and closed, and that was killed. When the network returned, all 200 were delivered again.

**Cause.** [A revived copy asks the old ones](bug-two-crashes-revive-consumed-objects.md), but only a new process took itself for revived.

**Fix.** Any process that the map has listed as down does so, even if it never saw that map. It stops asking once it has been in a whole chain for 1.5 s, in which the others tell it
their news again.

**Tests.** `BackFromACut.*` in `src/cluster`, and the case `reads/cut_copy_serves_what_a_crashed_one_consumed`.

**Cost.** If a node is marked down while its partner is away, their `reads` objects are `Unavailable` until that is back, or its `--rejoin-wait` is over.

**Not chosen.** Asking after any lapse of membership. A slow etcd and one crash would then stop those reads for a minute.

**The same with three copies**, which that tester also found. The revived copy waited for the absent one, but a copy that it had filled did not, and served 200 of 200. Now every
copy asks about a value from before the map's `layered_in`. The tests are `ReadCounts.ACopyThatWasFilledFromARevivedOne...` and `reads/third_copy_rejoins_and_serves_consumed_objects`.
