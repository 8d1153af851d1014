# A release that was handed to a stalled agent never went another way

**Found by** a model tester of the clients.

**How it showed.** 16 of 16 objects were still leased 10 s after their release.

**Cause.** A release has no reply, and only a call that waits notices a stall.

**Fix.** The janitor pings a node that has not confirmed a release within a second. Whatever that reply does not confirm is sent again.

**Test.** `HostAgent.AReleaseThatItHoldsUpGoesAnotherWay`.

**Cost.** One ping to a node that a client has left alone for a second after a release.
