# A checkpoint saved beside running workers gave other samples

**Found by** a model tester of the clients and connectors.

**How it showed.** 160 of 512 keys read as another sample after a load, and 416 of 512 with a default checkpoint.

**Cause.** The samples are listed after the controller's snapshot. An index that was cleared and reused in between was saved with the later sample.

**Fix.** The snapshot now holds each cell's [put id](bug-tq-torn-sample.md), and a row from [before the load](bug-tq-late-put.md) with another id raises `StorageKeyNotFoundError`.

**Tests.** `test_an_index_that_is_reused_during_a_save_gives_no_other_sample` in `python/tests`, and `tests/bugs/cases/transfer_queue/checkpoint_beside_workers_swaps_samples.py`.

Listing both before and after the snapshot needs no stamps, but must leave out every sample that was put during the first listing.
