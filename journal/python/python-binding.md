# The Python binding

Python is how RL jobs will use Leasehold, so the binding had to add little time and no new way to
lose data. The figures are [at the end](#speed). "Idle" below is a 32-core VM running nothing
else; "busy" is the same kind with a load average of 40 to 110.

## Failures in a batch

A batch gives a result for each key. The question was what stands in a failed key's place.

| Option | Trouble |
|---|---|
| `None` or `False` | A failed get looks like a miss |
| An exception object in the list | `c.put_many(rollouts)` as a statement drops refused puts in silence, and an exception is truthy, so `all(results)` passes |
| Raise at the first failure | The other results are lost. With `reads=1` those objects are already consumed |
| **Raise after all are done, with the list on `error.results`** | Code that wants the list inline has to say `return_exceptions=True`, as with `asyncio.gather` |

The raised error is a fresh object. Raising the one in the list would make a cycle, and the leases
in that list would stay held until the garbage collector ran.

## Dropping a lease releases it

The other choice, leaving it to expire, turns each forgotten `release()` into 30 s of pinned memory:
the very stall that the project exists to end. Releasing is safe, because every read goes through
the `Lease` or a `View`, and a view holds its lease. `abandon()` plays the crashed reader.

## What keeps a view alive

Leaving `with` must let the lease go even though the variable lives on, yet an array made from the
view must never point at unmapped or reused memory. Counting buffer exports, the textbook answer, is
not enough, because consumers keep different things:

| Consumer | Keeps | So |
|---|---|---|
| `memoryview`, `np.frombuffer`, `np.asarray` | The export (NumPy only if the type has a release slot) | The type has an empty release slot |
| `torch.frombuffer` | Only `Py_buffer.obj` | Each export's `obj` is a second view, which nobody can close |
| `np.ndarray(buffer=view)` | Only the object passed in | Its request (`PyBUF_ANY_CONTIGUOUS`) makes that object hold on until it is destroyed |

Returning a plain `memoryview` fixes the third row and breaks the second. One test runs all of them
while the node overwrites its whole memory.

## One copy or two for a small get

The plan was to allocate the `bytes` once and copy once. But the size is known only mid-call, so the
allocation takes the GIL a second time. Both were built, and run alternately on the idle machine
(4 KiB gets, three runs each):

| | One thread, k/s | Four threads, k/s | Beside a busy Python thread, ms a get |
|---|---|---|---|
| Allocate mid-call, one copy (`082269e`) | 249 to 304 | 56 to 59 | 8.0 to 10.0 |
| Up to 8 KiB on the stack, two copies (`104c8d7`) | 259 to 334 | 78 to 87 | 5.1 to 5.3 |

The second stays. Larger values and batches still allocate mid-call, once a round. The same table
shows that threads do not speed up small calls: four of them reach a quarter of one thread's rate,
as each call hands the GIL over. Use batches or processes.

Buffers were first pinned with a `memoryview` each, which is two collectable objects for every item
of a batch. They now use a bare `Py_buffer` (`14a23ff`). The gain was not measured apart.

## Blocking, Ctrl-C and asyncio

- A Python exception never unwinds through the client. A callback that raises stores the exception
  and reports "interrupted", and it is raised when the call has returned.
- Before 3.14, Python ends a daemon thread with `pthread_exit` when it asks for the GIL during
  shutdown, and unwinding through a C++ destructor aborts. The binding parks such a thread.
- `aio.call` runs a function in a thread, and cancels through the hook that Ctrl-C uses. Calls with a
  `wait` get their own pool, or enough waiting gets would take every thread from the puts that they
  wait for. The threads are daemons: `ThreadPoolExecutor` made the interpreter wait for them at exit.
- Wrong guess: deleting the future in a `finally` would free a lease granted to a cancelled call.
  The traceback also keeps the frame of `asyncio.wait`, which holds that future. A test caught it,
  and results now travel outside the futures.

## asyncio without a thread for each call

A thread and a connection for each call meant that 1,024 waits used up a limit of 1,024 descriptors.
A client written for the event loop would have been a second read path. Instead each call is three
steps (pin the arguments, run, make the result), and the middle one runs as a fiber on one thread of
the client's. That thread never takes the GIL, or a busy loop would stall every call. It wakes the
loop through an eventfd, and a get of over 8 KiB sleeps until the loop has allocated its `bytes`.

Thousands of gets a second by TCP from one loop, on one node (one run each, on a busy machine):

| | 4 KiB, 1 task | 4 KiB, 256 tasks | 32 KiB, 1 task | 32 KiB, 256 tasks | Cancelling a wait |
|---|--:|--:|--:|--:|--:|
| A thread for each call (`2c1c336`) | 4.5 | 7.0 | 5.4 | 5.6 | 83 ms |
| Fibers | 7.6 | 42.6 | 4.6 | 26.0 | 0.6 ms |

A lone large get gains nothing, as it crosses between the threads four times. Reading it aside and
copying on the loop would save two, but stall the loop for as long as the value is large. Not built.

## When a read counts

An object put with `reads=1` is freed by the release that follows a whole read, and a get released
inside the C++ client. So anything that came between that and the caller lost the object: a cancelled
asyncio wait lost 15 of 20 rollouts. A test for each way failed in 21 of 26 cases. Gets now keep
their leases (`get_leased`), and one owner, `HeldReads`, gives them back unless it is told that the
values arrived. An exception therefore needs no code of its own (`2c1c336`).

**Ctrl-C.** The interpreter looks for signals as each call returns, and drops the result if a handler
raises. A timer raised `KeyboardInterrupt` at a random moment in a loop of gets, 1,000 times. Values
lost, on a busy machine:

| | Shared memory | TCP |
|---|--:|--:|
| Release inside the client | 950 | 992 |
| Look for signals, then release | 112 | 236 |
| Look for signals, and release in a pending call | 44 | 14 |
| The same, with the look moved after the call's clean-up | 36 | 17 |
| The same, and after the pending call is queued | 14 | 4 |

I had expected the second row to be near zero, but the release is a large part of a small get. A
pending call (`Py_AddPendingCall`) runs just after the interpreter's own look, and the next look comes
after the result has been stored. What remains is the return through nanobind. Closing that too
would mean guessing, from frames or reference counts, whether the interpreter kept the result. A wrong
guess would leave a delivered object kept for ever, so it was not built.

**A batch that raises.** Its values are on `error.results`. Counting them loses data for a caller who
retries the batch, and not counting them leaks kept objects for one who uses `results`. So using
`results` is what counts them. My first version kept the leases in the exception. An exception that
leaves an asyncio task is in a cycle, so a test saw those leases held until the garbage collector
ran. They are now given back at once, and `results` reads the same versions again to count them.

**`aio.call`.** It runs any function, and cannot know what that did with a value. Holding every read to
the end would let a long function's leases expire. Only the reads of its latest call are held, since
making another call shows that the earlier values arrived.

## Values come back in their own types

`tensors.put` took any subclass for its base, and trusted that every dtype survives as bytes. An empty
`np.str_` was accepted and could not be read. Types are now matched exactly, and each one that is not
plain has a codec that reduces it to plain ones (`299da9c`). The stored format only gained kinds.

| For a user's named tuples, dataclasses and enums | Trouble |
|---|---|
| Give back a tuple or an int, as before | `step.reward` fails in another process, long after the put |
| Refuse them | `Transition` is the first class in most RL code |
| Pickle | Any writer could run code in every reader |
| **Store the name, and look among loaded modules** | The reader must have imported the module. If not, the get fails and the read does not count |

Traps that the tests now cover: `np.longlong` equals `np.int64` but is another type; NumPy drops the
trailing NULs of a string scalar that passes through an array; JSON joins two lone surrogates, and
refuses an int of over 4,300 digits; jagged tensors can be multiplied only if they share one offsets
tensor, so that sharing is kept. A run on PyTorch 2.5.1 with NumPy 1.26 found one attribute that was
too new.

`Tensor.numpy()` marks a storage unresizable for good, which broke FSDP2's `reshard()`. DLPack avoids
that, but older NumPy gives a read-only array from it. `__array_interface__` over `data_ptr()` works in
every version. It trusts the pointer, so freed storage, meta tensors and wrappers are refused first.

## Publishing weights

A set is many objects, and the store has `if_absent` but no compare-and-swap. Shards go under a
random id, and one put of a manifest makes them current. The hard part is freeing old sets.

| Option | Result |
|---|---|
| Free the set that the previous manifest named | Leaks kept memory for good when publishers overlap or crash |
| A lock around publishing | A crashed trainer blocks its successor for the lock's time |
| List the name's shards, and free the sets that are unclaimed and not current (until `36eedee`) | Correct, but a listing walks every object. A tiny publish took 2 ms on an empty node and 145 ms beside a million objects; Kestrel has 900 million |
| **Record each set in one of 64 slots, taken with `if_absent`** (`082269e`) | 0.3 to 0.7 ms with or without the million |

I had assumed that one listing for each publish was cheap, since jobs call `remove_prefix` every
step. Only the measurement beside a million objects showed otherwise.

### A manifest that lands late

A publisher frozen for over a minute between its last check of its claim and its put of the manifest
could name a set that another publisher had freed. Readers then got `Unavailable` until the next
publish. I had written that closing this needs a conditional put. It does not, if the put stops being
the decision. A test freezes the publisher before each of its calls in turn, and kills it up to six
calls later. It failed in all seven forms, and showed a second fault: shards put after the freeze had
no slot, and were kept for ever.

| Option | Result |
|---|---|
| A put that is conditional on a version | The simplest client, but a change to the protocol and to every copy's write path. Not built |
| The publisher checks afterwards, and publishes again | Readers fail meanwhile, and for good if it dies. Not built |
| Never free a set whose publisher has begun to commit | A crash at that point keeps a whole set for ever, in a cluster sized for two. Not built |
| **One verdict for each set, put with `if_absent`** | Confirming and condemning race for one key. Readers who find the manifest's set condemned or gone take the confirmed set with the highest version |

Readers confirm a set that has no verdict yet. If they only read it, a slow collector could condemn it
afterwards, and the next fetch would go back in time. That also takes in the sets of release 0.1.0.
A fetch costs two more small lookups.

My first version held a verdict valid only while the set had its slot. A collector frozen between
reading a slot and removing it can remove the next set's record, which used to leak that set and would
now have hidden it. Each set therefore has a mark of its own as well. The leak is still there, and
does need a conditional removal.

## Measuring

The same code gave ratios from 0.6x to 37x against memcached for small single calls, by the state
of the machine alone. Idle, the peers wait about 100 µs a call for sleeping virtual cores. Busy,
their calls take 20 µs, while Leasehold's polling stops paying and about 70% of its gets sleep
(counted as voluntary context switches). At a load near 30, gets of 64 B and 4 KiB were 5x to 8x,
puts 2.5x, and 32 KiB gets 1.1x. So the docs give both ends. The binding is not the cause: an empty
batch call takes 0.2 µs, beside 2.7 µs for a small get by shared memory, so there is little to trim.

On the busy machine, batch shares of C++ ranged from 46% to 413%, and the same cell moved from 285%
to 46% between runs. Those runs say nothing, and only the idle one is published.

Two later runs by TCP, at load averages of 26 and 80, gave Python 81% or more of C++ in every cell but
one. That was `get_many` of 32 KiB, at 362% and then 38%. Its rate is near 105 thousand a second or near
35 in either language, probably by whether glibc returns a freed batch to the kernel.

## Speed

These runs predate the removal of stations, which halved the rate of many clients' single small gets on a crowded host.
They were measured on 32-core AMD EPYC VMs with Python 3.11, one node on the same host, and checksums on. Rivals
take turns, and each figure is a median.

### Single calls

`python bench/python/single_calls.py --seconds 0.2`: one process with one call in flight, in
thousands of calls a second, over five runs. The peers are memcached 1.6.18 (pylibmc, text and
binary, and pymemcache) and Valkey 9.1 (valkey-py with its C parser), on Unix sockets.

| Call | Shared memory | TCP | Best peer | Ratio |
|---|---|---|---|---|
| get 64 B | 314 | 58 | 12.0 | 26x |
| get 4 KiB | 291 | 42 | 10.2 | 29x |
| get 32 KiB | 226 | 41 | 9.4 | 24x |
| get 1 MiB | 17.2 | 4.1 | 2.0 | 8.6x |
| put 64 B | 368 | 66 | 11.7 | 32x |
| put 4 KiB | 213 | 45 | 9.8 | 22x |
| put 32 KiB | 125 | 34 | 8.5 | 15x |
| put 1 MiB | 7.7 | 2.4 | 2.0 | 3.8x |

This table is at `502ad0a`. Small calls gain from polling, which needs a free core. Beside 80 busy loops, at `591502c`, gets
and puts of 4 and 32 KiB ran at 14 to 50 thousand a second by shared memory. That was **0.5x** to 3.0x the best peer, with a
median of 1.0x over three runs of 0.5 s. The idle machine flatters Leasehold, since waking an idle virtual core
makes each of the peers' calls take about 100 µs.

With `--processes 8 --threads 8 --runs 3`, at `104c8d7`, shared memory gives 1,552 and 655 thousand gets a
second at 4 and 32 KiB, and 817 and 386 thousand puts: 5.8x to 16x the best peer.

### Batches beside C++

`python bench/python/batches.py build/python/native_batches --seconds 0.2 --runs 3`, after building the
target `native_batches` with `-DLEASEHOLD_PYTHON=ON`. Thousands of objects a second from Python, in
batches of 64, and the share of the C++ client's rate, at `f62cd13`.

| Call | 64 B | 4 KiB | 32 KiB | 1 MiB |
|---|---|---|---|---|
| `put_many`, shared memory | 790 (83%) | 681 (100%) | 246 (97%) | 9.9 (101%) |
| `get_many`, shared memory | 1,167 (106%) | 953 (113%) | 357 (117%) | 1.3 (110%) |
| `get_many_into`, shared memory | 940 (98%) | 962 (99%) | 361 (94%) | 15.3 (89%) |
| `put_many`, TCP | 609 (86%) | 244 (105%) | 100 (110%) | 3.8 (114%) |
| `get_many`, TCP | 714 (86%) | 326 (102%) | 106 (102%) | 1.2 (105%) |
| `get_many_into`, TCP | 728 (89%) | 306 (105%) | 112 (103%) | 3.9 (92%) |

Shares above 100% are no gain of Python's: runs vary by 30% or so, and `get_many` depends on
whether the allocator returns memory to the kernel between batches. For large values,
`get_many_into` with reused buffers avoids that cost.
