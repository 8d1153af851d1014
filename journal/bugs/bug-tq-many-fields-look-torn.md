# With over 56 field names, a whole sample was taken for torn

**Found by** a model tester.

**How it showed.** In a job with 57 field names, a read through metadata from before an overwrite waited for `wait` and
10 s, and raised `Unavailable`. There was no fault.

**Cause.** A row's stamp had one bit for each field of its put, modulo 56. So a put of field 56 seemed to have written field 0 too.

**Fix.** The job numbers each set of fields that is put together, as it numbers the fields, and the stamp has that number.
A copy of the samples includes the sets.

**Cost.** One small kept key for each distinct set, which a process reads once.

**Test.** `test_a_sample_is_whole_however_many_fields_its_job_has`.
