# A job's secret

**The problem.** Every holder of the one secret could erase any other job, give orders and act as a node.

**The secret is derived,** as an HMAC of the job's nonce under the cluster's secret. A stored one would lie in etcd and in each segment's saved map.
It carries the epoch of its job's creation, so a node that is behind says `Busy`, and not that the job has gone.

**One function judges every request** before any handler sees it, and refuses what it does not list. Checks within the handlers would have allowed whatever someone forgot.
A job's request is so decoded twice. Other connections pay two tests of a pointer.

These would have passed a check of each request's key. All were found by reading.

| Way round | What stops it |
|---|---|
| Lookups that follow one another are taken as a run, past the dispatcher | Handlers see only the frames that were judged |
| A client changes a frame in its ring after the check | They see a copy |
| A fetch names addresses | The node looks up whose stamp follows them |
| A reader stops reading until its lease has ended. What was queued by reference, for a fetch or with a grant, is then another job's | A job's bytes are copied, 64 KiB at a time for a fetch, and the stamp is checked afterwards |
| A range tombstone's key has only a hash of its prefix | The remove says the prefix |
| Mirrors are named by hashes, and anyone could fill one | The node adds the job to the name |

Signing each grant's extents was the other design for fetches. It would have changed every kind of grant, and would not have stopped the slow reader.

A client's report that it cannot reach a node is allowed, though it moves heads. Without it, a cluster whose clients are all jobs would not route round such a node.

## Cost

From the run in [tls.md](tls.md), on busy cores, without TLS. Times are in µs.

| | Cluster's secret | Job's secret |
|---|--:|--:|
| Get of 4 KiB | 29 (28 to 33) | 28 (15 to 29) |
| Get of 27 KB | 24 (18 to 37) | 24 (17 to 38) |
| Put of 27 KB | 24 (18 to 37) | 24 (17 to 38) |
| Get of 4 MiB | 987 (759 to 1,053) | 1,184 (1,011 to 1,629) |
| Put of 4 MiB | 1,060 (784 to 1,328) | 1,355 (824 to 1,376) |

A large put takes the same path with either secret, so its row shows the noise. The main job was not run with a job's secret.
