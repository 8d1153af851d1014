# `aio.call` holds its reads, and `aio.consume` does not

**Problem.** A function under `aio.call` may return what it reads, or be a consumer that never returns. The first must use no read if it
is cancelled. The second must free memory as it goes. The binding guessed which it had: from reference counts, from buffers that were read
over, from refused puts, and from a thread that polled the nodes. Each `bug-cancelled-function-*` entry mends one wrong guess. One could not be
mended: a function that kept `value.decode()` of 17 MiB looked like a consumer, and its cancellation lost the value. The second try of a refused
put also sent the earlier value of a batch's key after the later one.

| Option | Verdict |
|---|---|
| Guess better | The two kinds of function make the same calls until one is cancelled |
| Count at once, as `asyncio.to_thread` would | `wait_for(aio.call(tensors.get, ...))` loses a value that arrives as it times out |
| Hold without bound | A consumer fills the nodes, and waits for ever with no error |
| **Hold up to a bound, raise there, and give consumers a call of their own** | Chosen. It is not a keyword, since all of those go to the function |

**The bound.** The old 1,024 values and 16 MiB would refuse functions in the tests, which gather 3,000 values or 60 MiB. A fixed 1 GiB
is never reached on a node of 256 MiB. So it is also half of the smallest node, which the map gives. Nodes that other objects
have nearly filled can still stop a producer first. Its put then waits or is `Full`, and nothing is lost.

**Looking a key up again** used to count the whole call that had read it, and a listing counted everything. That lost values too.

| Option | Verdict |
|---|---|
| Let the function find the object again | It gets a `reads=1` value twice |
| Refuse the lookup | `for info in c.scan(): c.get(info.key)` fails on its second page |
| **Hide a version once the function holds as many reads as it has left** | Chosen |

No node can wait for a newer version while the old one is there, so that wait raises. A remove, or a put with `if_absent`, needs the node to agree that
the object has gone. A remove counts that one key's reads first, since the function has asked for its end. At first so did the put, and a cancellation
during its wait for room left neither value. Through a second client, it found the old value there and stored nothing. It is now refused, whichever client makes it. A plain put in its place could overwrite another writer's value, and the protocol has no put
that depends on a version.

**Two more early counts** turned up on the way: an error's `results`, and an inner `aio.call` that raised. Both now pass to the outer call.

**A function that raises** still counts its reads, as it would on any thread: it can catch its own exception, but not the loss of its result.

**Cost.** Each counted read now keeps its key, in place of a hash. A one-byte `reads=1` get took 6.7 to 9.3 µs, against 4.9 to 8.6 µs before,
in five runs each. The machine was too busy to tell them apart.
