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
count was made before, once the value has arrived. It lets go of the GIL and runs no signal handler. Ctrl-C used to end it early, which handed over a value that had not counted. It now takes effect afterwards.

If no head takes the count for the whole `timeout`, the reader cannot know whether it was taken. Failing the call could lose the object, so the call returns, and the client goes on sending.
While that lasts, leases from before it get one attempt each. Otherwise a thousand that are dropped in turn would each wait for the same dead node.

## Event loops

While a count cannot be taken back, only two of these three can hold:

| Design | The loop is free | A cancellation uses no read | Counted on return |
|---|---|---|---|
| **Block** | No | Yes | Yes |
| Await the count, and put a cancellation off (not built) | Not in `with lease:` | No: `for task in pending: task.cancel()` drops the value, with no fault at all | Yes |
| A task of the client waits, and the loop's end waits for it (commit "Count an event loop's reads in the background, and wait for them at its end") | Yes | Yes | Sent on return |

We blocked at first, then chose the last, and have gone back. A process that ended inside its loop while a node failed had its objects delivered again
(`python/exit_inside_an_event_loop_forgets_reads`), and a fault may cost time but not an answer. The price is that a node which fails between a read and its count holds the loop until the failover, or for the `timeout`.
The case that forbade this, `a_count_blocks_the_event_loop`, required a get to return while its only node was paused, which is the fault itself. The new case makes the same pause in the same four ways, and requires the opposite.

Blocking for 50 ms and then awaiting was not built: a cancellation during a failover would lose the object, which is worse than delivering it twice.
Nor was a replicated reservation before the hand-over. If it lapses into a count, a cancelled reader that exits loses the object. If it lapses into nothing, it has changed nothing.

The background design was no faster, since the loop had to wait for another thread to write the count. With a wait of 1 ms, 16 of 75 processes that called `os._exit` straight after a get left their object; with 50 ms, none did.
On four busy Zen 5 cores, 64 tasks got 5,600, 16,300 and 10,900 objects a second with it, against 8,700, 15,100 and 12,100 when blocking, and 9,700, 44,400 and 23,100 in 0.3.0, which did not wait.

## An outage that outlasts the timeout

A reader sends its count and hears nothing. Either the count was lost, or it was taken and the answer was lost, and the two look the same to it.
If the call fails, the second case has consumed an object that nobody saw. If it returns, the first has handed over a value that has not counted.
More messages only move the doubt to the last of them. So no call that ends in bounded time can rule out both.
Waiting for ever would hang any program whose cluster has gone, even in a destructor. The call therefore returns its value, which at worst is delivered again.

## A lease that failed while etcd had no leader

It had a `timeout` of 1.5 s, and said that another reader may have had the last read. A lookup waits up to 1 s for such a reader. That wait was cut to three quarters of the `timeout`, but counted from the
first refusal, so a call that had already lost 0.5 s ended before its wait did. This was found by reading, and `reads/wait_for_another_reader_outlasts_the_call` gives the same error. What held the recorded call up is not known.
The wait is now cut to three quarters of the time that is left, and is always followed by an attempt. No promise rests on its length any more, since a read that has ended has counted.

## The loop is freed after all

Holding the loop through a failover stalled every other task of a program, heartbeats included, which 0.3.0 never did. The wait now has two parts.
For 0.1 s the loop's thread waits, as before. A healthy chain answers in that time, so without a fault nothing can come between a count and its caller.
After that a thread makes the rest of the wait, and the coroutine awaits it. Later counts for the same node skip the first part, or 64 tasks would hold the loop for 6 s.

The table above still holds, and this is its second row, confined to faults. A cancellation that comes in the second part is put off: the call returns its value, and the task is cancelled at its next `await`.
`wait_for` and `timeout` thus give the value. **A program that cancels a task in that part, and never looks at its result, drops a value that has counted.**
Only a count that can be withdrawn would end that. It needs a replicated reservation which every lookup, listing and conditional put waits for, and was not built.
A probe of the chain before a blocking count was rejected: it passes the test, but leaves a window as wide as the one that it closes.

`with lease:` and a dropped lease cannot await, so they block. `async with lease:` is new. `a_count_blocks_the_event_loop` is back: only another task wakes the paused node, and the value may not come before that.

The first form of this lost reads on Python 3.10. After the count it jumped over the late wait, and 3.10 runs signal handlers at a jump. `py310_ctrl_c_as_aio_call_returns_loses_read` lost 89 of 241 interrupted calls.
The usual case now falls through to its `return`, and three runs lost none of 82.

## And it is held again

The section above is undone, in the commit "Hold the event loop for a count again, since a cancellation dropped the value". Its loss was wider than it says: asyncio itself cancels tasks and never looks at their results.
With a node paused for 1 s between a read and its count, on Python 3.11:

| The program | With the loop free | With it held |
|---|---|---|
| `wait_for(get)` or `timeout` ends, or Ctrl-C meets a plain `await` under `asyncio.run` | Has the value | Has the value |
| A task that is in `wait_for(get)` is cancelled, or an outer `wait_for` ends | **Lost** | Has the value |
| `wait([task], timeout)`, then `task.cancel()` | **Lost** | Has the value |
| `wait_for(gather(get))` ends | **Lost** | Has the value |
| Ctrl-C meets `wait_for(get)`, or `run_until_complete` | **Lost** | Has the value |

A fault may cost time but not a value. `cancel_during_a_count_drops_the_value` checks that, and `a_count_blocks_the_event_loop` is an open bug. `async with lease:` has gone with the wait that it was for.

No design frees the loop and keeps both promises. While a count is unanswered, it may have been taken. If other tasks run then, one can cancel the reader or end the loop, and the value is dropped.
If the get returns first, its process can end before the count has arrived. A count that could be withdrawn needs the same silent node to hear the withdrawal.
The same holds for Ctrl-C, which therefore waits too.

## A count that no node has need not hold it

That argument is about a count that may have been taken. But a node often dies while its reader is still decoding, and the count then reaches nobody. The loop was held for those too, for the whole `timeout`.

Now an awaited get whose counts have all been refused or unsent for 20 ms gives its leases back, as if it had come too late, and awaits another get. Nothing has counted, so a cancellation loses nothing.
It costs a second copy of the bytes, in a fault. In `python/count_that_reaches_no_node_blocks_the_event_loop` the loop was held for 20 s and the get failed. It now returns once the node is back.

The loop is still held if a count is unanswered, if part of a batch has counted, for a lease, and for a function that builds its result from its values. None of those can be made again.

| For an unanswered count | Why it was not built |
|---|---|
| The client keeps a cancelled get's value for its next get | Other readers lose it, and so does this one if it never asks again |
| The client puts it back | A key would return after a miss, or after a remove |
| A count that can be withdrawn until its reader commits it, and that stands if it lapses | It would work for gets. But it is a second write down the chain for each awaited read, and a reader that exits holds up its key until the lapse. Every tally would need a ledger, and a merge, which takes the longer list, would undo a withdrawal. `with lease:` cannot await, and would block as before |
