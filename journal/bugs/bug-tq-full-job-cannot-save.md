# A TransferQueue job at its limit could neither save nor resume

**Found by** a model tester.

**How it showed.** `save_checkpoint` was `Full`. So was the load of a checkpoint without storage, which would have removed the later samples.

**Cause.** Both first put a few small records, and samples had taken the job's last bytes.

**Fix.** Those keys have `/.record/` in them, and a node lends a full job their room, [as for verdicts](bug-staying-alive-needed-room.md). They are empty, so that they fit a full node too: the owner is now named by a key. Checkpoints of earlier releases still keep their samples. The owners that those name are ignored, since no such job can still run.

**Rejected.** Spare keys that are removed to make room: a put that waits would get it first.

**Tests.** `transfer_queue/tq_full_job_can_neither_save_nor_resume` and `tq_job_on_a_full_node_cannot_resume`.

**Cost.** Such keys can take a job over its share by the cost of 16 values of 4 KiB. Two jobs that take the same samples over at the same instant may both lose them to the other, and one must load again.

**What stays.** The records need slots, so they do not fit a full table. The case is `transfer_queue/tq_job_in_a_full_table_can_neither_save_nor_resume`.
