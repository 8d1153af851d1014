# A hello that came byte by byte was never timed out

**Found by** a model tester of the node's core.

**How it showed.** One byte every 2 s held one of the gate's places for hours.

**Cause.** The 10 s were a limit on silence.

**Fix.** They count from the accept.

**Tests.** `tests/bugs/cases/cluster/slow_hello_is_never_timed_out.py`.
