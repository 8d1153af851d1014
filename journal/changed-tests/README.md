# Changed tests

Where a test was changed or replaced, a model that had not made the change judged whether it is as strict.

- [Tests and promises that changed for 0.3.0](test-changes-0.3.md)
- [Tests that changed with the last copy's answers and the list of counts](test-changes-chain.md)
- [Tests that changed with the client's connections](test-changes-client.md)
- [Tests that changed with the fixes of cuts, handovers and merges without room](test-changes-cuts-and-handovers.md)
- [Checking deltas and streams](test-changes-deltas-and-streams.md)
- [Tests that changed with failover on evidence](test-changes-failover.md)
- [Tests that changed with `init` and with damage as a crash](test-changes-founding-and-damage.md)
- [Tests that changed with shared heads, spilling, packing and shares](test-changes-heads-spilling-and-packing.md)
- [Tests that changed with jobs, saves, items of parts and the last work on speed](test-changes-last-features.md)
- [Tests that changed with the fixes of the last known losses](test-changes-last-losses.md)
- [Tests that changed with one copy, sponsors and several readers](test-changes-one-copy-and-sponsors.md)
- [Tests that changed with the fixes that brought protocol 5](test-changes-protocol-5.md)
- [Tests that racks and replica sets changed](test-changes-racks.md)
- [Tests that changed with the read path](test-changes-reads.md)
- [Tests and promises that changed with the fixes of removals and holders](test-changes-removals-and-holders.md)
- [Tests that changed with the rules for reopening](test-changes-reopening.md)
- [Tests that changed with default segments and `aio.consume`](test-changes-stop-and-aio.md)
- [The store: a second look, and the tests that changed](test-changes-store.md)
- [Changed tests of weights, TransferQueue, queues and notes of absence](test-changes-weights-and-queues.md)
- [Tests that their own authors changed](test-changes.md)
- [Tests that changed as readers began to wait for each other, and older loosened ones](test-changes-waiting-readers.md)
- [Tests and promises that changed as the count began to decide](test-changes-the-count-decides.md)
- [Tests and promises that changed with the last recorded runs, and the release's bug cases](test-changes-last-recorder-and-bug-cases.md)
- [A job's fill on four nodes](test-a-job-fills-its-share.md)
- [Tests that changed with absent copies and the one judge](test-changes-absent-copies-and-the-judge.md)
- [Tests that changed with the fixes of queues, saves, the upgrade and the Python client](test-changes-queues-saves-and-clients.md)
- [The test of a copy that keeps stalling](test-changes-stalling-copy.md)
- [Changed tests of b07090d0 and c622bcdb](test-changes-unconfirmed-reads.md)
- [Tests that changed with the fixes of overload, counts and removals](test-changes-overload-and-removals.md)
