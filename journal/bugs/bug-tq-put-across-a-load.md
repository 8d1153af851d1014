# A TransferQueue put that spans a load replaces another sample

**Found by** a model tester of the connectors. It was fixed later, by [a ledger in the controller](../python/transfer-queue-ledger.md).

**How it showed.** Three workers put keys of their own while the job loaded a checkpoint of three samples. After 33 of 150 loads, a restored key read a worker's value.
TransferQueue's built-in backend did so after 1 of 50.

**Cause,** by reading. A put gets its index from the controller before the load, and first reaches the backend after it. Nothing in a `BatchMeta` says which state of the controller gave it.

**A fix would** wrap every call of TransferQueue's client that gives out indexes, and carry the job's generation through each way of slicing and joining a `BatchMeta`.

**Test.** `transfer_queue/put_across_a_load_spoils_a_restored_sample`.
