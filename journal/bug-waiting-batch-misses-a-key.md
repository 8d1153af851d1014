# A waiting batch missed a key that was there during its wait

**Found by** the model testers of the node's core and of the clients.

**How it showed.** A key with a `ttl` of 0.6 s came back as a miss, 5 times of 5. So did the last of 1,025 keys, which was there at the start.

**Cause.** A batch looked again only when every watch had ended, and did not begin a window until the one before was complete.

**Fix.** It looks all its keys up before it waits, and the first key to appear ends the wait. The other watches stay on their nodes for up to a second. Until they end, its rounds last 20 ms plus 0.2 ms for each missing key, or watches would pile up. A key that lives for less than one such round can still be missed, as can one that goes before its lookup arrives.

**Test.** `Waiting.ABatchReadsEachKeyAsItAppears` and `ALongBatchReadsItsLastKeyWhileItWaitsForItsFirst`.

**Cost.** More lookups while keys trickle in: at most about 5,000 a second for each waiting batch of up to 5,000 keys.
