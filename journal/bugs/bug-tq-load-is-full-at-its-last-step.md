# A TransferQueue load that was refused at its last step stopped the job

**Found by** a model tester of the connectors.

**How it showed.** With room for a checkpoint's samples and 0.5 MiB more, the load raised `Full`. Every later call said that a load was under way, loading again was `Full` too,
and 24,007 kept keys outlasted the job.

**Cause.** The list of trusted rows, about 45 bytes for each, was stored after the controller had loaded. Nothing removed the copy if that failed.

**Fix.** The list is stored with the copy, before the job is stopped. If one of the two small writes that still follow the controller is refused, the copy is removed, so that the next load has its room.

**Test.** `transfer_queue/load_that_ends_in_full_stops_the_job`. **Cost.** None.

**Still open.** A refusal of those two writes, about 80 bytes each, leaves the job stopped until it is loaded again, since the controller has loaded by then.
Another model tester showed it: `transfer_queue/load_refused_for_its_owner_key_stops_the_job`.
