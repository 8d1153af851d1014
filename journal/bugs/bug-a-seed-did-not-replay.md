# A seed of the simulator did not replay

**Found by** the test `a_seed_replays`, once other fixes had changed what its seeds do.

**How it showed.** About one seed in 150 gave different events in different processes.

**Cause.** A node answered the watches that had run out in the order of a hash table, which differs in each process.

**Fix.** Watches are kept in order, on the node and in the client. Then 1,200 seeds, run four times each, all replayed.

**Wrong guess.** The client's set of watched keys. Ordering that alone left three seeds of 600.

**Cost.** A tree in place of a hash table, while keys are watched. It was not timed.
