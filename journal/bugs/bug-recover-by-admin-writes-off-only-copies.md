# `recover` by `admin` wrote off only copies

**Found by** a model that read the code.

**How it showed.** Three nodes were back from a start on wrong paths. The order wrote off the wrong segments, which alone had the puts made meanwhile, and 4,096 more partitions were lost.

**Cause.** A node at a member's address and machine proved that the member's segment was gone. Only the command checked further.

**Fix.** The planner decides. A successor that has objects of its own shows no reboot, so it replaces a member only if running nodes have all of that member's data. The merge waits until those members are started or forgotten.

**Tests.** `operator/recover_by_admin_writes_off_only_copies`.
