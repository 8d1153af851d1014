# A cancelled function that has written loses its earlier reads

**Found by** a model that fixed the plain case.

**How it showed.** Under `aio.call`, reads count at the function's first write, or past 1,024 values or 16 MiB. A later cancel loses those
values.

**Cause.** Reads that were held across writes, and without bound, would make a get-then-put stage wait for its own memory.

**Open.** No design has been found that avoids both.

**Test.** `python/cancelled_aio_call_that_wrote_loses_reads` in `tests/bugs`, which is expected to fail.
