# A node logged in before each call to an etcd with no users

**Found by** a model that read [an earlier fix](bug-user-never-refills-an-empty-etcd.md). On real nodes, 30 polls came with 44 logins.

**Cause.** An empty token meant both that none had been asked for and that none was needed.

**Fix.** The empty token is kept like any other, until etcd refuses a call. So one call fails when authentication comes on.

**Test.** `etcd/node_logs_in_for_each_call_to_an_etcd_with_no_users`.
