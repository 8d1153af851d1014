# A busy `AsyncClient` never gave up a dial that got no greeting

**Found by** a model tester of recorded requests.

**How it showed.** After a connection was accepted and then went silent, every call to a healthy node
ended as `Unavailable`, for as long as calls overlapped.

**Cause.** Only a connection in its pool was asked whether its dial was hopeless, and one with a call
waiting on it never went back there.

**Fix.** `Reactor::find` closes a stale dial before it hands the connection out.

**Test.** `test_a_busy_client_gives_up_a_dial_that_is_never_greeted`.

**Cost.** None.
