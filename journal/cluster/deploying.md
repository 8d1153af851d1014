# Starting, and running in containers

## Limits

Each limit was tried on a node before anything was changed.

| Limit | Before | Now |
|---|---|---|
| `ulimit -f` | Killed by `SIGXFSZ`, with no word | Named at start |
| `ulimit -n 64` | "invariant broken: epoll_ctl" | Named, with the number needed |
| `ulimit -u` | "Resource temporarily unavailable" | Named |
| `ulimit -v` | "Cannot allocate memory" | Named |
| A cgroup's memory | Not tried: reserving past it wakes the OOM killer | Checked before reserving. Tested with fake cgroup files |

The memory check subtracts only anonymous and shared memory from the limit. `MemAvailable` is the obvious figure,
but it leaves out caches such as ZFS's that would give way, and a false refusal has no remedy.

A node could reserve all its tables at start, and never meet a full `/dev/shm`. But by default they allow an object for
each 64 bytes, so they are larger than `--memory` itself. It reserves enough for objects of 32 KiB, and says so when it
cannot have more.

`--advertise` is refused only when it is certainly wrong. Dialling it would catch more, but a proxy may start after the
node, and NAT often does not lead back from inside.

## NUMA

Nothing here was measured: every machine to hand has one socket. `MPOL_INTERLEAVE` is the usual advice, but it
interleaves by page offset, and a huge page is made here by reserving its first small page and collapsing. Every such
offset is even, so by our reading of the kernel all of the arena would land on one socket of two. Instead each
reserving thread keeps to its share of the allowed cores. That needs no NUMA call, and leaves `numactl` in charge.

## The socket in a folder

An abstract socket belongs to a network namespace, so a pod cannot reach its node's. A second socket now lies in
`/dev/shm`, so sharing that is enough and no option is needed. It has two costs.

- **A killed node leaves it behind.** To probe old sockets by connecting would disturb live nodes, and would race
  with one that has bound but not yet listens. Each lies in a subfolder that its node keeps locked, and the next node
  removes those that it can lock. `leasehold up` makes none.
- **Namespaces no longer stand in for hosts.** For some minutes the benchmark over namespaces reached every node by
  shared memory, and the fault tests would have too. They now pass `--socket-dir none`.

A user id means nothing across user namespaces, so the welcome gives the socket's device and inode, and the client
connects through a descriptor that it has checked. See [the handshake](handshake.md).

Shared memory alone was not enough. A client finds its own node by host name, and a pod has a name of its own, so it
would have ignored that node's mirrors and sent to it through the agent. Clients now read `LEASEHOLD_HOST`, as nodes do.

## The order of a fetch's reads

The stamp must be read after the bytes, and both were parts of one `sendmsg`. POSIX orders the parts, and x86 keeps
loads in order, but Arm need not. Ending the call before the stamp, with a fence, doubles a small fetch's system calls.
Copying the bytes in the server would need unbounded memory for a large one. So the call is split everywhere but on
x86. The split is tested on x86; nothing has been run on Arm.
