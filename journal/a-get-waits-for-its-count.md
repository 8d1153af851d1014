# A get waits for its count

## The problem

A read's count left as a release does, and only `close()` waited for it. Workers of `multiprocessing` end by `os._exit` or SIGTERM, so they close nothing.
If the head had just crashed, or the batch was too large for the connection, their `reads=k` objects were delivered again.
The two cases `reads/exit_straight_after_*` show both.

## The design

Whatever makes a read count returns once the count is acknowledged: a get, the release of a lease that was read whole, or the end of its last view.
The first attempt that nobody awaited is gone, and with it the connections' way to hear such replies.

None of these was built:

| Option | Why not |
|---|---|
| Wait only until the count is in the socket | A head that dies with it unread loses it, which is the reported fault |
| Hook `os._exit`, or the finalizers of `multiprocessing` | `Pool.terminate()` sends SIGTERM, and C++ has no such hook |
| Count with the grant | A lost reply or a failed checksum would lose the object |
| Count first, and let a cancelled call take its count back | An object could be missing, and then come back |
| A process that outlives the reader and sends its counts | It ends with the container |

An earlier entry rejected waiting, because a get that is cancelled during the wait loses its value. So the wait cannot be cancelled. In Python it is made where the
count was made before, once the value has arrived. It lets go of the GIL and runs no signal handler. Ctrl-C only ends it early.

If no head takes the count for the whole `timeout`, the reader cannot know whether it was taken. Failing the call could lose the object, so the call returns, and the client goes on sending.
While that lasts, leases from before it get one attempt each. Otherwise a thousand that are dropped in turn would each wait for the same dead node.

## Event loops

At first an awaited get blocked its loop for that wait, failovers included (`python/a_count_blocks_the_event_loop`). While a count cannot be taken back, only two of these three can hold:

| Design | The loop is free | A cancellation uses no read | Counted on return |
|---|---|---|---|
| Block (commit "Wait for a read to count before its call returns") | No | Yes | Yes |
| Await the count, and put a cancellation off (not built) | Not in `with lease:` | No: `for task in pending: task.cancel()` drops the value, with no fault at all | Yes |
| **A task of the client waits, and the loop's end waits for it** | Yes | Yes | Sent on return |

The last fails only by delivering twice, and only if the process ends inside its loop while the first attempt fails. `asyncio.run` closes asynchronous generators after its last task, so one of those does the waiting, and no task is added to the program's.

The loop does wait for the client's thread to write the count, for at most 50 ms. With 1 ms, 16 of 75 processes that called `os._exit` straight after a get left their object; with 50 ms, none of 75 did, as in the last release.
The hand-off is slower than that release's direct write. On four busy Zen 5 cores, 64 tasks got 5,600, 16,300 and 10,900 objects a second (with a 60 µs spin, since removed), against 8,700, 15,100 and 12,100 when blocking, and 9,700, 44,400 and 23,100 in the release. A batch shares one hand-off.

## A lease that failed while etcd had no leader

It had a `timeout` of 1.5 s, and said that another reader may have had the last read. A lookup waits up to 1 s for such a reader. That wait was cut to three quarters of the `timeout`, but counted from the
first refusal, so a call that had already lost 0.5 s ended before its wait did. This was found by reading, and `reads/wait_for_another_reader_outlasts_the_call` gives the same error. What held the recorded call up is not known.
The wait is now cut to three quarters of the time that is left, and is always followed by an attempt. No promise rests on its length any more, since a read that has ended has counted.
