# Tests that failed when a thread stalled

**Found by** CI, once, and then by a model. It ran each test while a random third of the threads of its processes were held, for up to 0.4 s at a
time, on a core that a real-time spinner had. A spinner alone shows little, since the kernel moves threads away from it.

In each of these the system was right, and the test had assumed more than is promised.

| Test | Cause | Repair |
|---|---|---|
| `Reads.WordOfALastReadDoesNotQueueBehindWrites`, and every raw lookup, take or inspection | A member that has not run for 0.1 s says `kBusy` of `reads` objects until its peer has confirmed them. One whose map has lapsed refuses everything | `Raw::insist` asks again while nothing was done, as clients do |
| `Reads.LeasesThatAreNeverReleased…` | A client had no map yet when its only seed was stopped | Clients connect first |
| `Reads.ALeaseAfterAFailedChecksum…`, `Reads.AMachineThatIsLostBefore…`, `SlowCopy.IsPassedOver…` | After one slow reply, a client asks the other copy for a second | They check which copy granted, or wait until it has forgotten |
| `QueueAcrossNodes.BringsTakersAndItems…` | A done that overtakes the writer's confirmation leaves a receipt, and so does a put that takes 0.2 s | It waits for the confirmation, and allows receipts only after a call that took so long |
| `Streams.OnlyALargeReadOpens…` | A read that is held up for 0.2 s opens a connection to ask for the map | It counts those for fetches |
| `LargePuts.KeepTheirPlaceOnAFullCopy…` | Its rival's room lapsed in a stall of 0.5 s | The timeout and the wait are both four times as long |
| `HostAgent.ReleasesGrantsThatComeAfter…` | When another node was slow, the one that it stopped was not asked, or was asked directly | It begins again until a grant has come late through the agent |
| `SlowCopy.IsPassedOver…`, `Overload.ABusyCopyKeeps…` | They took all connections less the peers' for the client's, and a peer's closed between the two listings | They list their own |
| `Restart.OfOneNodeAndThenTheLossOfAnother…` | The repair that it must interrupt took 2 s, and a start may too | It takes 8 s |
| `Restart.APrefixIsRemovedFromEveryPartition…` | A new client had 1 s for 4,096 partitions | It has 5 s. The one that does not answer takes a minute |
| `Room.PutsThatFitGoOn…` | The puts that must still be waiting at the end gave up after 30 s | They wait for 120 s |
| Five tests of short timeouts | Their first call had the same 0.3 to 1 s to connect in | It is repeated until it succeeds |

The same runs found [a bug in placement](bug-balance-takes-the-room-that-repair-needs.md).
