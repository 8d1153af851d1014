# A cancelled function that had written lost its earlier reads

**Found by** a model that fixed the plain case.

**How it showed.** Under `aio.call`, a function got a `reads=1` key, made a put, and was cancelled. The value reached nobody.

**Cause.** Any call but a read counted all earlier reads, so that a stage that gets and then puts would not wait for its own memory.

**Fix.** A call counts only the reads of keys on which its answer depends. A put waits with the reads held. Only if it is then
refused do they count, and it is tried again for 0.25 s.

**Tests.** `test_a_cancelled_function_uses_no_read_whatever_it_did_next`, `test_a_stage_that_is_cancelled_as_it_waits_for_room_leaves_its_large_input`
and `python/cancelled_aio_call_that_wrote_loses_reads`. `test_a_function_is_not_refused_the_room_that_its_own_read_holds` guards the fix.

**Cost.** A put that needs the very room of its function's reads takes its whole `wait`. `weights.publish` is not tried again, and is `Full`.
A loop of gets and puts that is cancelled leaves up to 1,024 inputs for the next reader, though it has put their results.

A function that reads much is [another matter](bug-cancelled-function-that-read-much.md).
