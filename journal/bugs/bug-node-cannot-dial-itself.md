# A node behind a NAT removed no job

**Found by** a model tester.

**How it showed.** `remove_job` never ended, and the prefix refused puts for good.

**Cause.** A node removes jobs as a client of its cluster, and dialled itself at the address that it advertises.

**Fix.** That client reaches its own node where it listens.

**Tests.** The cases `jobs/node_that_cannot_dial_itself_removes_no_job` and `jobs/member_that_cannot_dial_itself_removes_no_job`.

**Cost.** None.
