# A moment without threads or files did lasting harm

**Found by** a model tester of the clients, and a model's review.

**How it showed.** If an `AsyncClient`'s first call found no free descriptor, each later call took 2 s.
If a thread could not start, the caller was left with every signal blocked, and got an exception that
is not one of the client's.

**Cause.** The executor did not check its `eventfd`. The signal mask was restored only on success.

**Fix.** The executor polls until it can make its `eventfd`. The mask is restored either way. A call
whose thread cannot start fails as `Unavailable`, and the next tries again.

**Test.** `test_calls_are_prompt_again_after_the_process_was_out_of_files` and
`test_a_thread_that_cannot_start_fails_one_call_and_blocks_no_signal`.

**Cost.** None.
