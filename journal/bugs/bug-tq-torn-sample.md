# An overwritten TransferQueue sample mixed two puts

**Found by** a model tester of the connectors.

**How it showed.** 7 of 3,967 reads beside an overwrite had fields of two puts, and 22 of 600 pairs of concurrent puts left such a sample for good.

**Cause.** Each field is an object, put and leased by itself.

**Fix.** A put stamps each row with a random id and the fields that it wrote, in bytes of the header that were always zero. The controller records the id with each cell. A read whose rows differ from that record looks for a put that is only partly there, and waits for it. A put of several fields compares versions afterwards, and [writes again](bug-tq-put-undoes-a-later-put.md) those that it lost to an earlier put.

**Tests.** `test_a_read_does_not_mix_the_fields_of_two_puts`, `test_two_puts_that_cross_leave_one_of_them_whole` in `python/tests`, and `tests/bugs/cases/transfer_queue/overwrite_tears_a_sample.py`.

**Cost.** A put of several fields makes one more round of lookups, every put one more small get, and the controller holds about 17 bytes for each cell. This was not timed.
An overwrite that fails half way leaves a sample that raises, where the built-in backend keeps the old one.
Field numbers are taken modulo 56, so with more fields a stale `BatchMeta` can make a read wait and raise in vain.

A second model tester read half of a put through the `BatchMeta` that an earlier put had returned, which had no ids. A put now writes its id there too.

**Designs that I dropped.**

| Design | Why not |
|---|---|
| Rows that never change, named by the controller's record | A `BatchMeta` from before an overwrite names a row that has gone, and nobody knows which rows a clear must remove |
| The same, with a log of commits for each sample, appended by `if_absent` | A `ttl` makes holes in the log, and without one a crashed job's logs stay. It also adds three round trips |
| A lock for each sample | It has no fence, and a writer that waits for room under it blocks the readers that would make the room |
