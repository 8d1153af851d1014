# A TransferQueue put wrote again over a later one

**Found by** a model tester of the clients and connectors.

**How it showed.** A worker overwrote two fields of a batch. Another saw that, and put one of them. The first then undid it: 30 of 30, with no fault.

**Cause.** A put took any sample of which it owned only some rows for [two puts that had crossed](bug-tq-torn-sample.md).

**Fix.** A sample's rows are in one partition, so their versions tell which landed first. A put writes again only a row that is older than one of its own.

**Tests.** `test_a_put_does_not_write_again_over_one_that_began_after_it_had_landed`, and `transfer_queue/put_writes_again_over_a_later_put`.

**Cost.** A put that finds others' rows reads their headers. Each process asks once for statistics, to learn whether groups are on. If they are off, versions
tell nothing, and rows are torn only if each one's put wrote the other too.

**Not chosen.** The tester suggested that last rule for all clusters. It would still undo a later put of both fields that was half way in.
