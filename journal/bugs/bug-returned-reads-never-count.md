# A read that returned normally did not count

**Found by** a model tester of Python versions, and in part by a model's review.

**How it showed.** A `reads=1` object was delivered again, and nodes filled. On 3.14 it took a get
with a keyword argument; on 3.10, `with lease.view()`; on 3.13 and later, any get in a child that a
thread had forked. On every version, `out.extend(map(c.get, [good, 5]))` did it too.

**Cause.** A signal handler may raise between a call's return and the next instruction, and the value
is then dropped. The binding took a result as dropped if its frame had moved on before a pending call
ran. When pending calls run is private to the interpreter, and differs in each of those cases.

**Fix.** A read now counts unless the drop is proved: an exception from a signal handler, seen at the
call's own instruction. It is seen through a trace function before 3.12, and `sys.monitoring` from
then on. The pending call only makes the count prompt. Where it does not come, a thread counts the
read within 2 ms. `make test-other-pythons` runs these tests on 3.10 and 3.15.

**Test.** `test_a_read_counts_though_its_caller_blocks_at_once` and its neighbours in
`python/tests/test_returning_reads.py`.

**Cost.** One more thread in a process whose main thread reads counted objects. From 3.12, one tool id
of `sys.monitoring`, and a C callback for each frame that an exception reaches. With both spare ids
taken, reads count at once, and Ctrl-C in that microsecond can lose one.

**Ideas that were dropped.** The result's reference count cannot tell a drop from a quick use. A
wrapper in Python with `try` leaves the same gap at its own return. I also believed that a child
forked by a thread ran its signal handlers late on 3.14. It runs none until something asks, and my
probe's `print` was asking.
