# Ctrl-C as a read returned lost the object

**Found by** a model tester of Python versions, and in part by a model's review.

**How it showed.** About 2% of signals in a loop of reads left a `reads=1` object counted and its
value dropped: under a lease on every version, in any get on 3.10, in a child forked by a thread, and
as `aio.call` returned.

**Causes.** A lease's `__exit__` released before the binding had judged the read. 3.10 runs pending
calls after unwinding, with the frame still at the call. The main thread was fixed at import.
`aio.call` counted, and then made one more call.

**Fix.** The drop is seen as it happens: see [the reads that never counted](bug-returned-reads-never-count.md).
A read under a lease pins it until it is judged, so a release waits. The main thread is noted at each
fork. `aio.call` ends with one native call that gives the result and hands its reads over.

**Test.** The tests with "cut off" or "ctrl_c" in their names, in `python/tests/test_returning_reads.py`.

**Cost.** A pin for each whole read of a counted object under a lease.

**What remains.** Once a value has reached the caller, it has counted. Ctrl-C can still drop it in the
caller's own code, as at the return of a function that wraps the get. `python/ctrl_c_in_a_wrapper_drops_a_counted_value` shows that.

No fix exists. A read must count at some instruction, and Python may raise at a later one, before the program has done anything that lasts.
Only the program knows when that is. To follow the value one frame further only moves the instruction, and to hold the signal back needs the same knowledge.
A program says when it is done with a value by releasing a lease, or by a queue's `done`.
