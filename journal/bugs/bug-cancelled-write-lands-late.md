# A cancelled put replaced a later put that was confirmed

**Found by** a model tester of the clients.

**How it showed.** A coroutine got `CancelledError`, put the key again, and then read the cancelled
value. With a pause of 0.3 s that happened to 4 of 640 keys. It rose to 38 once
[a cancel no longer closed the connection](bug-cancel-closes-shared-connection.md).

**Cause.** The two puts went by different connections, and nothing shut out the first.

**Fix.** A client remembers the writes that were interrupted after they had been sent. Before it puts
or removes such a key again, it has the head raise the fence that a retry would, by a `Recall` with no
`first_floor`. The head raises none for a write that has landed, since many fences hold up other writers.

**Test.** `test_a_cancelled_put_does_not_land_on_a_later_write`.

**Cost.** One more round trip for that write, and a new meaning of `Recall`.

`remove_prefix` could not see a key whose only put was still on its way. It now ends by removing the remembered keys that have the prefix.

**What remains.** Another client's write does not fence it. As after `Unavailable`, it may land after that, which is linearizable.
