# A drain was repeated though its undo had been lost with it

**Found by** a model that read the code.

**How it showed.** etcd was emptied after a drain and its undo. The command that still waited drained the node.

**Cause.** It gave its order again, and only etcd knew of undos.

**Fix.** The command only asks whether its order stands. If not, it fails, and says that the drain was undone or lost.

**Tests.** `operator/drain_and_undo_that_etcd_loses_drain_the_node`.

**Cost.** A drain that etcd loses before it has begun must be ordered again.
