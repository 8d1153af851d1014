# An emptied etcd is not refilled while members stay away

**Found by** a model tester of the operator's tools, in three ways: containers of one rebooted machine, a rebooted machine that starts first on a backup, and long-replaced members after one restart.

**How it shows.** Every key is `Unavailable` until the members return or are forgotten.

**Cause.** The vote cannot rule out that the missing members took writes. It was then [made stricter](bug-old-map-is-put-back.md), which widened this.

That change did mend the first two ways, but the second now counts a loss though every key is there.

**Open.** No fix was tried for that, or for the third. Members that hold nothing may be safe to leave out.

**Tests.** `etcd/containers_of_one_machine_keep_etcd_unfilled` passes. `etcd/rebooted_machine_on_a_backup_keeps_etcd_unfilled` and `etcd/replaced_members_keep_etcd_unfilled_after_one_restart` are expected to fail.
