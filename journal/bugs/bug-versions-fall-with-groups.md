# Versions fell when groups came on

**Found by** a model tester of the operator's tools: a quarter of the tagged keys got a lower version than they had had.

**Cause.** Groups move a tagged key to another partition, whose term may be lower.

**Fix.** The edit that turns groups on raises every term above the highest.

**Test.** `Grouping.RaisesEveryTermAboveAllEarlierOnes`. The fix costs nothing, since no node serves then.
