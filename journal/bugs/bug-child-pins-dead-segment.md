# A forked worker kept a killed node's memory in use

**Found by** a model tester of the clients.

**How it showed.** After a node without `--segment` was killed, all of its memory stayed allocated under
a `DataLoader` worker. On a small `/dev/shm`, the node could not start again.

**Cause.** The child inherited the parent's mapping and descriptor, and no thread there watched them.

**Fix.** At a fork, the child lets go of each segment that no open view points into. It maps the
segment anew if it calls that node.

**Test.** `test_a_child_inherits_a_nodes_memory_only_for_an_open_view`.

**Cost.** A lock and an allocation for each zero-copy view. A child that inherits an open view still
keeps that node's memory for as long as it lives. The kernel keeps a whole file while any page of it is mapped, and the child may yet read the view.

**Ideas that were dropped.** `MADV_DONTFORK` would crash a child that reads an inherited view. A check
by the child's own janitor would miss a worker that never calls the client.
