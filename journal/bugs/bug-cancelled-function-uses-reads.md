# A cancelled `aio.call` used up reads

**Found by** a model's reading of the journal, and shown by a model tester of field use.

**How it showed.** A function got one `reads=1` key and waited for a second. `wait_for` timed out, and
the first value reached nobody: 10 of 10.

**Cause.** Each call of the function counted the reads of the call before.

**Fix.** `CallScope` holds all of a function's reads until it is awaited, and gives them back at a
cancellation. To hold them without bound would stall a function that consumes for ever, and hide from
a function its own reads. So they count sooner if it looks the key up again,
[is refused room](bug-cancelled-function-that-wrote-loses-reads.md), or holds over 1,024 values or 16 MiB.

**Test.** `test_a_cancelled_function_uses_none_of_its_reads`, and
`test_a_function_that_goes_on_reading_frees_what_it_has_read` for the bound.

**Cost.** A running function holds up to 16 MiB more of the nodes' memory. One that is cancelled in a
loop of gets leaves its last values for the next reader, though it may have used them.

**An idea that was dropped.** Counting a read once the function lets go of its value would lose
`json.loads(c.get(key))`.
