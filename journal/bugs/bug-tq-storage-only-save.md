# A save of storage alone gave up an earlier checkpoint's samples

**Found by** a model tester of the clients and connectors.

**How it showed.** After a checkpoint without storage, the low-level `save_storage_checkpoint` into another folder made `tq.close()` remove all 16 samples.

**Cause.** A save of storage took itself for the second half of the last save, and removed that one's marker.

**Fix.** The marker is remembered with its folder. My first rework of [loads](bug-tq-refused-load.md) also ignored a copy that was loaded after its controller; that order works again.

**Tests.** `test_the_two_halves_of_a_checkpoint_may_be_saved_apart_and_loaded_in_either_order`, and `tests/bugs/cases/transfer_queue/storage_only_save_drops_a_checkpoints_hold.py`.
