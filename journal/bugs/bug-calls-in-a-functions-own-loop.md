# Three more rules of `aio.call` stopped at a function's own event loop

**Found by** a model tester, trying [the fix for its cancellation](bug-cancel-misses-an-inner-loop.md). None takes a fault.

| How it showed | Cause | Fix | Test, in `python/` |
|---|---|---|---|
| Tasks that had not begun their puts went on after the cancellation, and replaced about 170 of 200 later puts | Once one task had had its error, every task counted as cleaning up | Each task has its own first error | `cancelled_functions_other_tasks_go_on_writing` |
| A nested `aio.call` was given a consumed value again | Its reads passed to the outer call, which later lookups did not consult | A lookup or a refused put counts the reads of outer calls too | `nested_aio_call_reads_a_consumed_value_again` |
| An awaited put was `Full` of values that its function had read | Only a blocking put counted them and tried again | Both do | `awaited_put_is_full_of_its_functions_own_reads` |

**Cost.** A task that learns of the cancellation from another task, as through `gather`, has its own next call raise too. The second try of a put blocks the function's loop for up to 0.25 s.
