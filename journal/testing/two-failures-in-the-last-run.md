# Two failures in the last whole run

A whole `make test` at `248825f2` failed two tests that had passed in every whole run of that day. They ran within a few minutes, on the same pool of four cores. A model looked into both. Neither the product nor the tests were changed, so both can fail again.

## A crashed reader's objects stayed kept

In `store/crashed_readers_many_rollouts_stay_past_the_ttl`, about a fifth of 400,000 objects were still kept 40 s after their reader was killed.
Twelve more runs on shared cores passed. Of four in which the node was paused for 1.2 s near the leases' expiry, one failed with the same message. So did one of eight with no pause beside those, on crowded cores and with the wait cut to 16 s.

A node that stalls for a second around a claim's lapse does not count it (`is_in_doubt`), since a release may be waiting in its sockets. That is the safe side, and the likely cause here.
The node does not log it, so [the earlier cause](../bugs/bug-claims-of-a-huge-batch-died-with-their-reader.md) of that message is not ruled out. It now [reads the waiting releases first](../bugs/bug-claims-that-lapse-in-a-stall.md), and then counts the rest.

## A job was full at 55 of 64 values

`test_a_job_fills_its_share_of_every_node_and_its_save_loads_elsewhere` puts 99 values in one placed batch, of which 64 fit the job's limit, and expects at least 56 to be stored.
The number varies, and its lowest values reach the test's bound:

| Build | New clusters | Values stored | Under 56 |
|---|--:|--:|--:|
| `548a9009` | 48 | 55 to 64 | 1 |
| `5f1b319e` | 51 | 56 to 64 | 0 |

So it is not new. Why a batch leaves some of the job's room unused was not traced.
