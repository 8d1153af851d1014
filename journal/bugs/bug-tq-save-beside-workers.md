# A checkpoint saved beside running workers gave other samples

**Found by** a model tester of the clients and connectors.

**How it showed.** 160 of 512 keys read as another sample after a load, and 416 of 512 with a default checkpoint.

**Cause.** The samples are listed after the controller's snapshot. An index that was cleared and reused in between was saved with the later sample.

**Fix.** The snapshot now holds each cell's [put id](bug-tq-torn-sample.md), and a row from [before the load](bug-tq-late-put.md) with another id raises `StorageKeyNotFoundError`.

**Tests.** `test_an_index_that_is_reused_during_a_save_gives_no_other_sample` in `python/tests`, and `tests/bugs/cases/transfer_queue/checkpoint_beside_workers_swaps_samples.py`.

That left the cleared samples missing from a default checkpoint. So a save now pauses the job's puts and clears, by a key with a `ttl`, from before
the snapshot until the copy is written. A clear tells the controller before it removes rows, so one that slipped past the pause is of no sample that the
snapshot has as ready. Every row is therefore trusted without its id. The copy is written again if a put that was under way has landed meanwhile.
`test_a_save_that_stalls_for_longer_than_writes_wait_fails` and `test_a_copy_has_the_whole_of_a_put_that_was_under_way` cover those ends.

**Cost.** Writes stop for the length of a save, and for up to 20 s after a saver dies. Each put and clear makes one more lookup. This was not timed.
As with the built-in backend, a sample that was being put or cleared at the snapshot is listed after a load, but is not ready.

**Not chosen.** Dropping such samples at the load would silently lose one whose successor was put after the snapshot. Having a clear set
rows aside needs room, which only clears make.

**Attempts that failed.** A second model tester broke my first fix in three ways, each now with a test:

| What broke | Why | Now |
|---|---|---|
| 50 of 300 samples of an idle job were lost by a load | Two puts of a sample can reach the controller in another order than their rows. I had taken that for rare | Rows are trusted |
| A `BatchMeta` from before two loads read an overwritten value | A read looked only in the present generation and the recorded one | It takes the newest of all |
| A copy restored nothing after a load without storage from the same folder | State that was carried from one half of a load to the other went stale | The controller's load finds the copy beside its file, and there is no such state |

Two listings alone, with no ids, would have to leave out every sample that was put during the first.
