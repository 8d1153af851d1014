# A partner's restart cost a returning node the objects that only it had

**Found by** a model that read the manual, and then shown on real nodes.

**How it showed.** A node was down with plain objects that its partner had evicted. Another prefix was listed, and the partner restarted. The first node dropped them all as it returned.

**Cause.** The head's [notes of what it had called absent](../replication/notes-of-absence.md) were in its private memory. Without them it could vouch for no key.

**Fix.** Each note is also logged in the segment, in a part of the map's two places that was never used, so the format is the same. A partition's byte in the node state has a new value for "whole, given the log", which earlier releases take for broken.
Two more things would have ended the record, by reading.

- A merge brings the head its own pages back, and it took those for another head's. It now notes the terms in which it has sent any.
- A kill with any write in flight. A head that keeps tombstones has an entry for each such write, so that no longer counts.

**Tests.** `cluster/second_failure_drops_what_only_a_returning_node_has`, and the tests of `Continuity` that ask the next process.

**Cost.** Up to 24 MiB more of `/dev/shm`, taken as needed, and a lock for each new note.

## The partner is lost

The objects also went if the head's machine was lost, or another copy took over, since no other node had the notes. A stand-in had only the pages, and those drop whatever they leave out.

**Fix.** A miss and a listing already ask every copy, joiners too, so each now takes notes. A whole copy's record no longer ends at the head's page. A stand-in that began empty has a record of its own pages.
Before the head of a merge drops a plain value that a page leaves out, it asks the page's holder, and keeps the value if that has neither an entry nor a note for it.
A stand-in gives its record up if a fill or a merge brings a page that may have replaced other tombstones.

**Tests.** `cluster/lost_partner_costs_what_only_a_returning_node_has`, `cluster/replaced_partner_costs_what_only_a_returning_node_has` and `AnothersPage`.

**Cost.** Notes take memory on every copy, and a merge sends two small messages for each such value. No call takes a further message.

## The stand-in restarts

They went if the stand-in then restarted, since its record was only in memory: all 75 keys that nobody had called absent, in a model's case.

**Fix.** Its notes are logged too. The partition's byte has two more values for that lesser record, which earlier releases take for broken.

**Tests.** `cluster/restarted_stand_in_costs_what_only_a_returning_node_has`, and `AnothersPage.AStandInsRecordOutlastsItsProcessAndStaysALesserOne`.
A stand-in that was replaced by another, and came back, cost nothing in two runs by hand.

**Cost.** Stand-ins share the log, so it fills up to twice as fast.

## The stand-in's successor

On four nodes or more, the stand-in fills a second copy, and that took over while it restarted. Its pages had come by a fill, without the notes, so the objects still went, in 8 of 8 runs of a model's case.

**Fix.** A copy that begins empty above a layer remembers who fills it, for as long as it has no page from elsewhere and is never complete. It passes the head's question on to that copy.
The head cannot simply ask every holder. The same page may have replaced, on the restorer, tombstones from before the stand-in came, and the stand-in would vouch for those keys.

A head above a layer that is down now keeps its record through a kill with writes in flight, since each leaves an entry and no page can come. Alone, that changed nothing.

**Tests.** `cluster/stand_ins_successor_costs_what_only_a_returning_node_has`, which now also checks keys that were called absent, and five tests of `AnothersPage`.
The simulator passed 4,000 seeds of `--merges`, but they passed on only one question, so they say little about this.

**Cost.** One more message for each such value. If the filler is up but cut off from the restorer or the head, the merge waits for the cut to end.

## Still open

By reading, the objects still go if the successor has restarted too, or the stand-in is down when it is asked. They go at a restart once the log has passed its 1.5 million notes, or has found its file system full. A bounded record [must end somewhere](../replication/notes-of-absence.md#full-notes-during-a-repair).
One partition's go if the last copy with a record is killed in a merge, or as a stand-in or follower during a write there. They go if the stand-in has had its fill of earlier pages, but by then a repair has begun, and they count as evicted.
