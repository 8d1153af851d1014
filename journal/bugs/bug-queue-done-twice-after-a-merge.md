# Two `done` calls succeeded after a merge

**Found by** the simulator, in 1 of 800 seeds.

**How it showed.** A head removed an item and was cut off before a copy had heard. A stand-in delivered it again, and that `done` succeeded. After the merge, the first taker's retry succeeded too.

**Cause.** The retry was answered from the head's log, though the merge had overruled that removal.

**Fix.** A receipt names the write that left it, and only a retry of that write can succeed beside it. An item always leaves a receipt once it has changed heads.

**Test.** `LateWrites.ARetryOfADoneDoesNotSucceedBesideAnothersReceipt`.
