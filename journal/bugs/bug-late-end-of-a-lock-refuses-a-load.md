# The late end of a lock refused the next load

**Found by** [the recorder](../testing/recorded-runs-with-exact-counts.md).

**How it showed.** A load that began 0.4 s after a paused node woke was refused, "since another load has begun". The last load had ended during the pause.

**Cause.** A load took a lock that was renewed, or that ended early, for a live rival, on the word of any one node. A woken node does both to an old lock, as it reads what has queued up.

**Fix.** A load that is blocked asks all nodes, without taking the lock. Only a lock on most of them shows a rival. One on fewer is waited out, for up to 10 s.

**Tests.** The case `late_end_of_a_lock_refuses_the_next_load`, in which three loads of three were refused before.

**Cost.** Of two loads that begin together, the second may now run after a very short first one, where it was refused. They never overlap.
