# A batch of leases timed out while its grants still came

**Found by** a model tester.

**How it showed.** Of 100 leases on an object of 139,000 pieces, over 40 were `Unavailable`.

**Cause.** Each attempt got 2 MiB of grants, and the client did not count those as progress.

**Fix.** Each key that is found gives the rest their time again, as for writes. That holds only for a key's first lookup: a model tester showed that reads which kept failing otherwise never timed out (`clients/get_many_whose_reads_fail_never_times_out`).

**Test.** `store/batch_of_leases_on_a_scattered_object_times_out`.

**Cost.** None.
