# What Python does now that the count decides

**Problem.** A head used to withhold a `reads=k` object while other readers' leases could use its last reads. So a reader had to say which leases were its own,
and the binding guessed that: it walked asyncio's callbacks, wrapped `ensure_future`, passed leases between tasks, and suspended awaited gets for blocking ones.
Four known issues came from it, and a model tester found that `eager_task_factory` broke 10 of 36 patterns. Now a head grants freely and the count says who was in time,
so all that has gone. But two promises rested on counting *after* the value had been handed over, and the count's answer is now needed *before*:
Ctrl-C and a cancellation use no read. A count cannot be undone, since the object may be gone and others may have missed it.

## Ctrl-C

The interpreter may run a signal handler between a call's return and the instruction that stores its result. The old binding waited to see, by a trace hook and the frame's
instruction, whether the result had arrived, and only then counted. The options below were judged by reading CPython's loop. Only the last was built.

| Option | Verdict |
|---|---|
| Count afterwards, as before | The value on the interpreter's stack cannot be turned into `None` |
| Run the handlers after the count, and raise their exception later | It leaves the time from that check to the interpreter's own. A test sends signals at just that moment |
| Block the signals in the main thread | Another thread takes the signal, and Python still handles it in the main one |
| Put the value back if it is dropped | It could overwrite a newer value, or undo a remove |
| **Displace the C handler of each signal that Python handles, from the count until the result is stored** | Chosen. A pending call, which the interpreter runs just after its handlers, puts them back and sends the signals again |

It replaces the trace hook, the `sys.monitoring` tool and the reading of bytecode. A signal that comes as a get returns now finds the value stored and counted, where it used
to find it dropped and uncounted. Either way the object is gone only if the caller has it.

The first version had a fault, which a test found. A signal that is sent again is handled at the interpreter's next check, and `time.sleep(50)` began before that, so Ctrl-C came 50 s late.
To send it later, from a thread, would let it arrive after the program had put the default action back. So it is sent at once, and 2 ms later an ignored signal ends whatever call has begun to block.

**Cost.** A one-byte `reads=1` get by shared memory took a median of 10.0 to 12.8 µs on the main thread, and 8.3 to 9.9 µs on another, which holds no signals: four turns of 3,000 each, at -O1 on a busy machine.
The old binding, at -O3, took 9.0 to 9.3 µs and 8.6 to 9.5 µs. A get of a plain object holds nothing.

## Cancellation

| Option | Verdict |
|---|---|
| Count on the client's thread, and await that | `task.cancel()` has returned true by the time the count wins. `asyncio.wait` and then cancelling the rest, or a nested `wait_for`, would lose the value. `python/cancel_during_a_count_drops_the_value` shows both |
| The same, but deliver the value and cancel later | The same callers never look at the result |
| Reserve the read first, and confirm it on return | Others must wait for the reservation, which is the withholding again |
| **Count in the step of the task that returns the value** | Kept. The loop waits one round trip, or a failover. That stays a known issue |

## A late key

A late read may be of a version that was overwritten, so the key is looked up again, and is not simply a miss. If the call has used no read, that is an ordinary run, which can wait and
be cancelled. If other keys of its batch have counted, nothing may end the call any more. So the late keys are read at once, with no wait and with signals held, and an exception from `decode` fails only them.

## `aio.call`

Its function sees values before they count, and may build anything from them.

| Option | Verdict |
|---|---|
| Count as the function reads | A cancellation loses values. That is `aio.consume` |
| Return the result though a read was late | A reader too many |
| Run the function again | It may have had effects |
| Always raise | `aio.call(tensors.get, ...)` would raise where a get misses |
| A miss if the function returns just what its last get gave, and `LeaseInvalid` otherwise | Built first. Four processes then raced in step for 6,000 objects, two of them with `[c.get(k) for k in keys]`. None went twice, but 120 reached a caller only in an error's `results` |
| **A miss if it returns a get's value or a list of such values, and `LeaseInvalid` otherwise** | Chosen. In the same race, none did |

A function that raises `LeaseInvalid` should use none of its other reads, but no count covers several keys. Counting them all at once would lose the rest whenever one had gone while the function ran.
So the binding first looks the keys up, and counts those that have gone, which can lose nothing. It then counts the lowest key, which decides between two functions that read the same keys, and then the rest.
That is up to three more round trips, only for a function with several reads that returns something made from them. A rival can still win one of the rest within those. The error then carries the result.

## What a tester found in that

A model that wrote none of this showed that `None` was the wrong answer for a late value under `aio.call`. Each of the first three passed on the release before.

| Find | Cause | Now |
|---|---|---|
| Three consumers awaited `aio.call(tensors.get, ..., wait=10)`, and two missed after 0.5 s | All three were given the first value, and `None` ignored their `wait` | The get is made again, with what is left of its `wait` |
| 9 of 30 keys that never ceased to exist missed, after an overwrite and a drain | The new head does not have the old version, so its count is late | The same: the get finds the newer value |
| A batch that named a `reads=1` key twice had `None` for the repeat, so `dict(zip(...))` lost the value | Two reads of one object raced each other | A late repeat of a version that the same caller has counted keeps its value |
| `[c.get(k) for k in keys]` raised if two values were the same byte | Python has one object for both | The order of all the gets tells them apart |

`test_a_key_that_a_batch_has_twice_is_read_once` had demanded the `None`. It now demands the value in both places, as the C++ test does, and that the object has gone.

Running the function again was still no option, but running its *get* again is: the result holds the value just as the get gave it.
Such a list still raises `LeaseInvalid` if it also has a plain object's value from a get of its own. To know that value, the binding would have to keep every plain value alive for a while, however large.
