# A queue filled its job's share of one node

**Found by** a model tester that ran a whole RL job.

**How it showed.** A job of 72 MiB on six nodes had a queue with a limit of 30 MiB. Its tiny weights were `Full`, at a third of the job's limit.

**Cause.** A limit under 32 MiB lay on one node, whose share of the job was 24 MiB.

**Fix.** In a small job, the limit is split so finely that each share is about a sixteenth of what the job has for a head, or else over all heads. A writer does not know the job's limit.
So its request says how small a job would need more holders, and the node of such a job answers with the limit. Puts that are larger than a share keep to fewer nodes, since an empty node admits any one put.

A model tester of the fix found that small shares wasted most of a large item each, so that a queue held 4 of its 7 items. Some holders now have room for one put more.

**Test.** The case `queue_fills_one_share_of_its_job_and_stops_the_trainer`, and the tester's.

**Cost.** One more round trip for each put, where the job has under 256 MiB for each head and the queue's limit is not on all heads already.
