# With etcd down, one node's restart stopped the whole cluster

- **Found by** a model tester of failures in the field.
- **Showed** as 1,000 of 1,000 keys `Unavailable` in a cluster of five, until etcd was back. Had the node stayed dead, the rest would have gone on.
- **Cause:** only a silent member can be left out of vouching, and the new process at its address answered, with a no.
- **Fix:** that of [pings](bug-pings-prove-to-anyone.md). A call is for one process, so its successor counts as silence.
- **Test:** `ControllerTest.WithoutEtcdTheRestGoOnWhenOneOfFiveRestarts`.
- **Cost:** none.
