# A TransferQueue read gave half of a put

**Found by** a model tester.

**How it showed.** Beside an overwrite, 8 of 4,918 reads had some samples from before it and some from after.

**Cause.** A read looked up again only the samples whose rows had gone.

**Fix.** It looks all of them up again, keeps the leases that it still needs, and releases the rest.

**Test.** `transfer_queue/tq_read_gives_half_of_a_put`.

**Cost.** A larger second lookup.
