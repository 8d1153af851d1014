# TransferQueue: failed puts, lost samples and later versions

**Found by** model testers. Each case is in `tests/bugs/cases/transfer_queue`.

| How it showed | Cause | Fix | Case |
|---|---|---|---|
| On 0.1.12 and 0.2, importing the backend made every `kv_clear` raise, with any backend | Its replacement of `async_kv_clear` lacked their `fields` | It passes on whatever it is given | `tq_kv_clear_raises_on_later_versions_with_any_backend` |
| A clear returned and cleared nothing, and later samples were never delivered | The controller's tables end at the last written sample, and it swallows the `IndexError` of a clear beyond them | The ledger grows the tables first | `tq_clear_after_a_full_put_hides_later_samples` |
| After a `Full` put, a partition was never all produced or consumed | The client makes a put's samples first, and nothing took them away | A failed put withdraws the unwritten samples that it made. A key's sample stays if another `BatchMeta` of it is out, since that may be a second writer's | `tq_full_put_leaves_samples_that_never_come`, `tq_full_put_leaves_a_key_that_only_the_listing_hides` |
| With a `ttl`, a checkpoint left out lost samples and succeeded | Any `ttl` excused every missing row | A put's id has its time, and only rows that are old enough are excused | `tq_save_with_a_ttl_leaves_out_lost_samples` |
| With eager tasks, every put raised `CancelledError` | The sender ran before its message had a call | It yields once first | `tq_calls_are_cancelled_on_a_loop_with_eager_tasks` |

The first form of the third fix also withdrew the keys of a `BatchMeta` that the caller had made. A second tester found that such a put could not be repeated, and that it took away another put's fields. Now only `kv_put`, `kv_batch_put` and a put with no `BatchMeta` withdraw anything.

**Left.** If a reader asks for a new key while its first put waits, that key's empty sample stays after the put fails. Rows of an earlier release have no time, so a `ttl` still excuses them.

**Cost.** A row's key has nine more bytes, and a message to the ledger waits for one more turn of the event loop.
