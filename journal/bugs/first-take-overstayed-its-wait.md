# A client's first take overstayed its wait

**Found by** a model tester.

**How it showed.** A take with `wait=6` and `timeout=2` began 3 s before its node did, and raised `Unavailable` at 8 s.

**Cause.** The first request asked the node to hold it for the whole wait, however long the map and the connection had taken.

**Fix.** The wait is worked out as the request leaves.

**Test.** `queue/first_take_overstays_its_wait_and_fails`.
