# A replacement said `ready` with no copy made

**Found by** a model tester of the operator's tools. A rolling replacement that waited for `ready` lost a third of the kept keys.

**Cause.** The new node ended no `--rejoin-wait`, if it joined before its predecessor was marked down, or had the address of a member that held nothing. A repair that was put off did not count against readiness.

**Fix.** Both cases end the wait, and a new node is not ready while any repair is put off.

The first fix let a predecessor whose repair had just ended use up the next replacement, which then waited out the whole `--rejoin-wait`. Only one that still has copies to make now counts.

**Tests.** `operator/ready_too_early_when_replacement_beats_the_failover` and `operator/ready_too_early_at_a_reused_address`.

**Cost.** A new node's `ready` may wait out another's `--rejoin-wait`.
