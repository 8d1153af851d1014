# 33,000 gathered calls aborted the process

**Found by** a model tester of the clients.

**How it showed.** `asyncio.gather` of 40,000 gets ended in SIGABRT, with no fault.

**Cause.** Each call got a stack at once. A stack is two mappings, the kernel allows 65,530, and a
failure was a broken invariant.

**Fix.** An executor begins at most 4,096 calls, and the rest wait in line. Calls with a `wait` have
their own allowance, up to 20,480 in the process, so that they cannot keep out the puts that would end
their waits. A task whose stack cannot be mapped stays in line.

**Test.** `test_more_calls_than_a_process_can_have_stacks_wait_their_turn`.

**Cost.** A call's `timeout` and `wait` count from its beginning, so those in line end later.

**An idea that was dropped.** Stacks without guards merge into one mapping, but split again as they
are freed, and nothing would bound their memory.
