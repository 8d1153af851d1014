# A low limit on threads hung or aborted a member's start

- **Found by** a model tester of the operator's tools.
- **Showed** as a silent hang or an abort for most limits from 14 to 38.
- **Cause:** the thread pools of cpp-httplib and gRPC do not unwind when a thread cannot start.
- **Fix:** a member first starts as many threads as it will need, and refuses with the limit's name if it cannot.
- **The first fix raced:** the metrics server made its pool on its own thread, while the node's trial held every thread. One start aborted
  on a busy machine. The pool is now made before the trial.
- **With a limit of 2 to 4** that pool itself still hung or aborted. The metrics server now has a pool of its own, which unwinds.
- **Test:** `thread_limit_hangs_or_aborts_start` in `tests/bugs`.
- **Cost:** it asks for a few more threads than it uses.

## A limit that a running node meets

By reading, this was thought to abort the node. On real processes it hung every call to etcd for good, after etcd's next outage. Dropping the last connection shut gRPC down, which waited for a thread that had never started.
`serve` now keeps gRPC running. `operator/thread_limit_hangs_a_running_node` shows it.
