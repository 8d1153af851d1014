# A function under `aio.call` holds the room that its producer needs (no fix exists)

**Found by** model testers of the Python client.

**How it showed.** On near-full nodes, a function gathered `reads=1` values, and the put of the next one was `Full`.

**Why no fix exists.** `aio.call` promises that a cancellation uses no read. So until the function has been awaited, the nodes must keep all that it has read, and if that leaves no room, the put must wait.
Any room that is freed sooner is an object that a cancellation loses. The client could put the values back then, but the producer has taken their room, and the process may be ending.
An earlier release counted early when it guessed that room was short, and [lost values so](../python/aio-call-holds-its-reads.md). `aio.consume` makes the other choice.

**Tests.** `python/aio_call_holds_the_room_that_its_put_needs` shows it. The two cases that showed it first now check `aio.consume`.
