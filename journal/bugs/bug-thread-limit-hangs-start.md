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

That fix was a part of one. The case failed once in CI, and then in 9 of 72 runs on a busy machine. Stacks showed two more causes.

- **gRPC's event engine** lives only as long as some channel does, whatever `grpc_init` has counted. A node that dropped its silent channel ended the engine and began another, whose threads could not start.
  `serve` now holds a channel that never dials. `operator/outage_of_etcd_ends_a_nodes_threads` fails in 6 of 6 runs without that, and passes with it.
- **gRPC's executor**, which is still open. It counts a new thread before it starts it, and queues work for it even if the start failed. In a hung node it counted two threads and had one.
  It adds a thread only under a backlog, so this took a load of over 100, and showed in 2 of 208 runs. The first case is marked for it, and still fails if a node exits.

No public call of gRPC 1.51 sizes that pool or turns it off. Declaring its private `Executor::SetThreadingDefault` here would tie the build to one version's insides.
Ending a node whose cancelled call does not return would turn the hang into a crash, which can cost a last copy that still serves. Neither was built.
