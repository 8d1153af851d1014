# Objects that were read and never released stayed for ever after a restart or a pause

**Found by** a model tester of [the fix for unread objects](bug-unread-objects-evicted.md), which caused it.

**How it showed.** A client that never releases leased and read 300 objects, and died. A rolling restart within the TTL left all 300 kept, and a pause of 1.1 s left 108.

**Cause.** Such a client said that it had read only when its lease ended. Until then there was only an open claim, which a restart or any stall of a second voided.

**Fix.** It says so as soon as its caller has the whole value, and that count is stored and told to the other copies. A renewal carries it to the new token.
A stall of under 4 s voids only the claims that lapse within a second of it, since releases wait for a stalled node in its sockets.

**Tests.** `Claims.AWholeReadByAClientThatNeverReleasesOutlastsItsReaderAndItsNode` and `ReadCounts.AClaimCountsThoughTheNodePausesForAMomentUnderIt`.

**Cost.** In such a client, `release_unread` after a whole read does not take that read back, as in 0.2.0.

**What remains.** A client that does release, but dies with a lease whose node then restarts or is cut off within the TTL, leaves that object kept until it is read or removed.
The node cannot tell it from a living reader whose read has failed, or who gives the value back, and who is about to ask again. Counting such leases at a clean stop would lose that reader's object.
