# A load gave a value that was overwritten before the checkpoint

**Found by** a model tester of the clients and connectors.

**How it showed.** A resumed job put 2 over 1, saved without storage, put 3 and loaded. Reads gave 1.

**Cause.** The checkpoint listed and trusted the earlier generation's row, which showed again once the load had removed the changed one.

**Fix.** A checkpoint has only the rows that a read would find.

**Test.** `transfer_queue/load_gives_a_value_from_before_the_checkpoint`.
