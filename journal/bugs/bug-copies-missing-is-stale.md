# `copies_missing` was 0 just after every node had restarted

**Found by** a model tester, whose harness took the cluster for whole.

**How it showed.** For 3 s, each node's own figure was 0, though one had come back empty. `leasehold stat` was right.

**Cause.** The map still listed the earlier processes as up, and a node that is not yet a member pings none of them.

**Fix.** A node counts no copy of an earlier process at its own id or address. The figure is then above 0, but still too low until the map changes.

**Test.** `ControllerTest.ANodeThatRestartsDoesNotCountTheCopiesOfItsLastProcess`.
