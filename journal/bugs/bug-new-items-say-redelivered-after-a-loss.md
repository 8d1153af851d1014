# New items said `redelivered` when their partition moved just after a loss

**Found by** the recorder.

**How it showed.** Four first deliveries had the flag. Their partitions had changed heads seconds after a loss or a restart of all nodes.

**Cause.** By reading: a head that is still waiting out unknown leases briefs no copy. Its successor then flagged every item that it took over,
also those that the old head had stored itself and knew all about.

**Fix.** A head that resigns as planned says from which version on it has told of every delivery. That passes on through further moves.

**Test.** `Handovers.AHeadThatWasNeverBriefedAnswersForItsOwnItems`. No case forces it on real processes.
