# A cancelled function that had read much lost its oldest reads

**Found by** the model that fixed [the plain case](bug-cancelled-function-uses-reads.md).

**How it showed.** Under `aio.call`, a function got a `reads=1` value of 17 MiB, and was cancelled as it waited for another. The value was gone.

**Cause.** Past 1,024 values or 16 MiB, each lookup counted the oldest reads, so that a function could consume for ever.

**Fix.** Those whose values the function still has are spared. That is known from the references to an object that the call made, and for a
caller's buffer from whether a later value has been read over it. A function may keep more than the cluster holds, and then waits for a key that
has no room. So while one with spared reads gets nothing, a thread asks the nodes (`_room_watch.py`). If one has no room for a put, the function's reads count as they did before.

**A first rule** also wanted that node to store nothing, or to be mostly leased, so that reads stayed spared on a busy, full cluster. A model tester
starved a function's producer with it: small puts still got in, and kept objects were most of the memory (`python/aio_call_that_keeps_its_values_starves_its_producer`).
Nothing tells the client whose put is waiting, so where puts wait for room a cancellation still loses the oldest reads.

The same tester found that fresh slices of one array, from `allocate`, were taken for dropped. Memory that its object does not own is now followed as a buffer is.

**Tests.** `test_a_cancelled_function_uses_no_read_of_a_value_that_it_still_has` and `python/cancelled_aio_call_that_read_much_loses_reads`.
`test_a_function_that_lets_go_of_its_values_holds_few_reads` and `test_a_function_that_goes_on_reading_frees_what_it_has_read` guard the fix.

**Cost.** A function holds as much of the nodes' memory as it keeps of its own. If that fills a node, puts are held up for some tenths of a second,
once, and one with no `wait` is `Full`. A loop that keeps every value and is cancelled leaves all of them for the next reader. A function with spared
reads asks for the nodes' statistics every second while it waits. Up to 16 MiB of values that it has dropped stay in its process a while longer.

**Not chosen.** Holding every read until the nodes need the room. An endless consumer on a large cluster would renew millions of leases, and its
ordinary cancellation would leave hours of used rollouts behind, kept for ever.

**Open, and no fix exists** for a function that keeps only what it made of its values: `python/cancelled_aio_call_that_converted_much_loses_reads`.
`[json.loads(c.get(k)) for k in keys]` and an endless `train(json.loads(c.get(k)))` make the same calls and drop the same objects, so the client
must treat them alike. The first wants no read to count before the end, and the second can go on only if they do. Nor is there one for a function
that keeps more than the cluster holds: it can finish only if earlier values are freed, and may be cancelled just before it does. Putting values
back at a cancel would bring back what was consumed. `get_many(keys, decode=json.loads)` is safe, since the client sees what that gives.
