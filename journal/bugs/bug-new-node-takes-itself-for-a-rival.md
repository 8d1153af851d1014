# A new node took itself for a rival, and exited

**Found by** a model, which ran `queue/waiting_queue_put_misses_room_on_other_nodes` on overloaded cores.

**How it showed.** As 60 nodes started, one exited with "node ... is running at 127.0.0.1:12033; check --advertise". That was its own address.

**Cause.** A node that finds its address in the map, under an entry that is not its process's, pings itself. If that fails, it pings the
entry, and exits if that answers. But a node that joins four or more is first listed as a candidate, with no incarnation, and a ping of such an
entry reaches any process with that id. So one ping that timed out, and one that did not, ended a healthy node.

**Fix.** A node does not ask its own entry while that is a candidate's. It pings itself again.

**Test.** `SuccessionTest.ACandidateThatOnceMissesItselfIsNotItsOwnRival` failed before. The exit was seen once on real processes, and not repeated there.

**Cost.** None.

**Failed attempt.** A test in the simulated cluster passed without the fix, since its new node never pinged itself as a candidate.
